package dev.headstart.replication.ratis;

import static dev.headstart.replication.ratis.RaftRequests.createAppend;
import static dev.headstart.replication.ratis.RaftRequests.createConfiguration;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.ReplicationConfig;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.RaftGuard;
import dev.headstart.replication.RaftPromise;
import dev.headstart.replication.RecordFormat;
import dev.headstart.replication.ReplicaMessage;
import dev.headstart.replication.ReplicaTransport;
import dev.headstart.replication.ReplicatedStateMachine;
import dev.headstart.replication.StateSnapshot;
import dev.headstart.replication.snapshot.SnapshotStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.raftlog.RaftLog;
import org.slf4j.LoggerFactory;

/** The nodes of one group, on real files and an {@link InMemoryNetwork}, without a rejoin guard. */
public final class RaftTestGroup implements AutoCloseable {
  public static final GroupId GROUP = GroupId.ofShard(0);
  static final List<Integer> VOTER_IDS = List.of(0, 1, 2);
  static final Duration ELECTION_TIMEOUT = Duration.ofMillis(100);

  /** For a node whose peers are scripted, and which must not campaign. */
  static final Duration MAX_ELECTION_TIMEOUT = Duration.ofSeconds(10);

  private record OpenGuard(
      boolean hasRejoined, List<RaftPromise> promises, List<EntryPosition> commits)
      implements RaftGuard {
    @Override
    public void recordPromise(long term, EntryPosition entry) {
      promises.add(new RaftPromise(term, entry));
    }

    @Override
    public void recordCommit(EntryPosition entry) {
      commits.add(entry);
    }

    @Override
    public boolean acceptsLeader(long term) {
      return true;
    }

    @Override
    public boolean acceptsPreVote(EntryPosition candidateLastEntry) {
      return true;
    }

    @Override
    public boolean acceptsCandidate(long term, EntryPosition candidateLastEntry) {
      return true;
    }
  }

  private record ValueList(List<String> values) implements ReplicatedStateMachine {
    @Override
    public byte[] apply(long term, long index, ByteBuffer entry) {
      LoggerFactory.getLogger(ValueList.class).trace("apply");
      values.add(UTF_8.decode(entry).toString());
      return new byte[0];
    }

    @Override
    public CompletableFuture<StateSnapshot> takeSnapshot() {
      return CompletableFuture.completedFuture(new StateSnapshot(new byte[0], List.of()));
    }

    @Override
    public void close() {}
  }

  final InMemoryNetwork network = new InMemoryNetwork();
  final InjectionPoints points = new InjectionPoints();
  final Set<Integer> fullDiskIds = ConcurrentHashMap.newKeySet();
  private final Path directory;
  private final Map<Integer, OpenGuard> guards = new ConcurrentHashMap<>();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Map<Integer, RaftNode> nodes = new ConcurrentHashMap<>();
  private final Map<Integer, List<String>> appliedValues = new ConcurrentHashMap<>();

  RaftTestGroup(Path directory) {
    this.directory = directory;
  }

  /** Creates a log of {@code entryCount} entries of term 1, and returns its only segment. */
  public static Path createLog(Path replicaDirectory, int entryCount) throws Exception {
    try (RaftTestGroup group = new RaftTestGroup(replicaDirectory)) {
      RaftNode node = group.startNode(1, MAX_ELECTION_TIMEOUT);
      for (int index = 0; index < entryCount; index++) {
        group
            .sendAppend(1, RaftRequests.createAppend(0, 1, -1, RaftRequests.createEntry(1, index)))
            .exceptionally(failure -> null)
            .join();
      }
      node.close();
      RaftLogFiles files = new RaftLogFiles(replicaDirectory, GROUP);
      Files.move(group.getLogFiles(1).getStorageDirectory(), files.getStorageDirectory());
      return files.resolveSegment("log_inprogress_0");
    }
  }

  static void waitUntil(String description, BooleanSupplier condition) {
    long deadlineNs = System.nanoTime() + SECONDS.toNanos(30);
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadlineNs).as("timeout until " + description).isNegative();
      LockSupport.parkNanos(MILLISECONDS.toNanos(2));
    }
  }

  RaftNode startNode(int brokerId, Duration electionTimeout) throws Exception {
    ReplicationConfig defaults = ReplicationConfig.DEFAULTS;
    ReplicaTransport transport = network.createTransport(brokerId);
    RaftNode node =
        RaftNode.openLog(
            new RaftNodeContext(
                GROUP,
                brokerId,
                new ReplicationConfig(
                    electionTimeout,
                    defaults.snapshotInterval(),
                    defaults.snapshotLogSize(),
                    defaults.segmentInterval(),
                    defaults.replaceAfter(),
                    defaults.rebalanceAfter(),
                    defaults.maxMoveDelay(),
                    defaults.rejoin()),
                transport,
                getGuard(brokerId),
                getLogFiles(brokerId),
                getSnapshots(brokerId),
                timer,
                name -> CompletableFuture.allOf(),
                () -> !fullDiskIds.contains(brokerId),
                id -> true,
                () -> {}),
            VOTER_IDS);
    nodes.put(brokerId, node);
    points.instrumentLock(node.getDivision().getRaftLog());
    List<String> values = new CopyOnWriteArrayList<>();
    appliedValues.put(brokerId, values);
    node.openStateMachine((group, stateDirectory, snapshot) -> new ValueList(values));
    InboundRpc.registerHandlers(transport, group -> node);
    return node;
  }

  /** Returns the first leader's id. */
  int startVoters() throws Exception {
    for (int brokerId : VOTER_IDS) {
      startNode(brokerId, ELECTION_TIMEOUT);
    }
    return awaitLeader();
  }

  /** Starts the voters with timeouts that make broker 0 the leader, also on a loaded machine. */
  RaftNode startWithStableLeader() throws Exception {
    startNode(1, MAX_ELECTION_TIMEOUT);
    startNode(2, MAX_ELECTION_TIMEOUT);
    RaftNode leader = startNode(0, Duration.ofSeconds(2));
    LogEntryProto first = createConfiguration(1, 0, VOTER_IDS, List.of());
    sendAppend(0, createAppend(1, 1, -1, first)).join();
    forceElection(0, 1);
    waitUntil("broker 0 leads", leader::isLeader);
    return leader;
  }

  /** Runs on the caller's thread. */
  void forceElection(int brokerId, int leaderId) throws IOException {
    getNode(brokerId)
        .getDivision()
        .getRaftServer()
        .startLeaderElection(
            RaftRequests.createStartElection(leaderId, getLog(brokerId).getLastEntryTermIndex()));
  }

  List<RaftPromise> getPromises(int brokerId) {
    return List.copyOf(getGuard(brokerId).promises());
  }

  List<EntryPosition> getCommits(int brokerId) {
    return List.copyOf(getGuard(brokerId).commits());
  }

  private OpenGuard getGuard(int brokerId) {
    return guards.computeIfAbsent(
        brokerId,
        id ->
            new OpenGuard(
                true,
                Collections.synchronizedList(new ArrayList<>()),
                Collections.synchronizedList(new ArrayList<>())));
  }

  RaftNode getNode(int brokerId) {
    return nodes.get(brokerId);
  }

  RaftLog getLog(int brokerId) {
    return getNode(brokerId).getDivision().getRaftLog();
  }

  RaftLogFiles getLogFiles(int brokerId) {
    return new RaftLogFiles(directory.resolve("broker-" + brokerId), GROUP);
  }

  SnapshotStore getSnapshots(int brokerId) throws IOException {
    SnapshotStore snapshots =
        new SnapshotStore(directory.resolve("broker-" + brokerId), RecordFormat.UNCHECKED);
    snapshots.load();
    return snapshots;
  }

  Path getLogDirectory(int brokerId) throws IOException {
    return getLogFiles(brokerId).resolveSegment("log_0-0").getParent();
  }

  List<String> getAppliedValues(int brokerId) {
    return List.copyOf(appliedValues.get(brokerId));
  }

  int awaitLeader() {
    List<Integer> leaderIds = new ArrayList<>();
    waitUntil(
        "a node leads",
        () ->
            leaderIds.addAll(
                nodes.keySet().stream().filter(id -> getNode(id).isLeader()).toList()));
    return leaderIds.get(0);
  }

  /** The result says whether the node acknowledged {@code value}. */
  CompletableFuture<Boolean> appendValue(int brokerId, String value) {
    return getNode(brokerId)
        .append(value.getBytes(UTF_8), Duration.ofSeconds(10))
        .handle((result, failure) -> failure == null);
  }

  /** Retries until a node acknowledges {@code value}. */
  void commitValue(String value) {
    waitUntil(
        "a value commits",
        () -> nodes.keySet().stream().anyMatch(id -> appendValue(id, value).join()));
  }

  CompletableFuture<AppendEntriesReplyProto> sendAppend(
      int brokerId, AppendEntriesRequestProto request) {
    ReplicaMessage type =
        request.getEntriesCount() == 0 ? ReplicaMessage.HEARTBEAT : ReplicaMessage.APPEND_SHARD;
    return network
        .callHandler(brokerId, type, request.toByteArray())
        .thenApply(reply -> RatisTypes.parseMessage(AppendEntriesReplyProto.parser(), reply));
  }

  /** The result says whether the node granted the vote. */
  CompletableFuture<Boolean> requestVote(int brokerId, RequestVoteRequestProto request) {
    return network
        .callHandler(brokerId, ReplicaMessage.REQUEST_VOTE, request.toByteArray())
        .thenApply(
            reply ->
                RatisTypes.parseMessage(RequestVoteReplyProto.parser(), reply)
                    .getServerReply()
                    .getSuccess());
  }

  /** Waits until the running nodes are caught up with equal logs, and returns their values. */
  List<String> awaitConvergence() {
    commitValue("last");
    List<List<String>> distinctValues = new ArrayList<>();
    waitUntil(
        "the replicas have applied the same values",
        () -> {
          List<Integer> runningIds =
              nodes.keySet().stream().filter(id -> getNode(id).getFailure().isEmpty()).toList();
          distinctValues.clear();
          runningIds.stream().map(this::getAppliedValues).distinct().forEach(distinctValues::add);
          return distinctValues.size() == 1
              && runningIds.stream().allMatch(id -> getNode(id).isCaughtUp());
        });
    return distinctValues.get(0);
  }

  @Override
  public void close() {
    points.close();
    nodes.values().forEach(RaftNode::close);
    timer.shutdownNow();
  }
}
