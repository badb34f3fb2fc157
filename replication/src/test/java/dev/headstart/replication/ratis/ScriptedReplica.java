package dev.headstart.replication.ratis;

import static dev.headstart.replication.ratis.RaftTestGroup.GROUP;
import static dev.headstart.replication.ratis.RaftTestGroup.VOTER_IDS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.ReplicationConfig;
import dev.headstart.core.io.ResourceStack;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.RaftGuard;
import dev.headstart.replication.ReplicaMessage;
import dev.headstart.replication.ReplicatedStateMachine;
import dev.headstart.replication.StateSnapshot;
import dev.headstart.replication.replica.GroupDirectory;
import dev.headstart.replication.replica.Replica;
import dev.headstart.replication.replica.ReplicaContext;
import dev.headstart.replication.replica.ReplicaHandlers;
import dev.headstart.replication.replica.ReplicaReport;
import dev.headstart.replication.snapshot.SpaceReservations;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * A production {@link Replica} on broker 1 that never campaigns. The test acts as its leader, so no
 * other replica hides a loss by sending an acknowledged entry again.
 */
final class ScriptedReplica implements GroupDirectory, RaftGuard, AutoCloseable {
  /** Five entries fill a log segment. */
  private static final String PADDING = " ".repeat(3000);

  private static final int VALUES_PER_FILE = 8;
  private static final int VALUE_BYTES = 8;

  private final InMemoryNetwork network = new InMemoryNetwork();
  private final SimpleMeterRegistry meters = new SimpleMeterRegistry();
  private final ResourceStack resources = new ResourceStack();
  private final @Nullable ScriptedReplica source;
  private final List<Integer> sourceIds;
  private final Replica replica;
  private volatile List<String> values = List.of();

  /** {@code source} is the replica on broker 2, from which this one can copy files. */
  private volatile boolean isDiskFull;

  ScriptedReplica(Path directory, boolean savesSnapshots, @Nullable ScriptedReplica source) {
    this(directory, savesSnapshots, source, List.of(2), new SpaceReservations());
  }

  /** {@code source} acts as the replica of each broker in {@code sourceIds}. */
  ScriptedReplica(
      Path directory,
      boolean savesSnapshots,
      @Nullable ScriptedReplica source,
      List<Integer> sourceIds,
      SpaceReservations reservations) {
    this.source = source;
    this.sourceIds = sourceIds;
    ReplicationConfig config =
        HeadstartConfig.DEFAULTS
            .with("replication.election_timeout", "10s")
            .with("replication.snapshot_interval", savesSnapshots ? "100ms" : "1h")
            .with("replication.snapshot_log_size", "64KiB")
            .replication();
    ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    resources.add(timer::shutdownNow);
    if (source != null) {
      for (int id : sourceIds) {
        resources.add(new ReplicaHandlers(network.createTransport(id), group -> source.replica));
      }
    }
    ReplicaContext context =
        new ReplicaContext(
            1,
            config,
            directory,
            reservations,
            network.createTransport(1),
            this,
            timer,
            meters,
            () -> {});
    replica =
        resources.add(
            Replica.start(
                context,
                GROUP,
                (group, stateDirectory, snapshot) -> new ValueFiles(stateDirectory, snapshot),
                1,
                this,
                false));
    resources.add(new ReplicaHandlers(context.transport(), group -> replica));
  }

  /** Entry 0 is the configuration. */
  static LogEntryProto createEntry(long term, long index) {
    if (index == 0) {
      return RaftRequests.createConfiguration(term, 0, VOTER_IDS, List.of());
    }
    LogEntryProto.Builder entry = RaftRequests.createEntry(term, index).toBuilder();
    entry
        .getStateMachineLogEntryBuilder()
        .setLogData(ByteString.copyFromUtf8(formatValue(term, index) + PADDING));
    return entry.build();
  }

  static String formatValue(long term, long index) {
    return "%03d/%03d,".formatted(term, index);
  }

  Replica getReplica() {
    return replica;
  }

  double getRepairCount() {
    return meters.counter("headstart.shard.file.repairs").count();
  }

  List<String> getValues() {
    return List.copyOf(values);
  }

  /** Sends one entry of {@code term} until it is acknowledged. Commits nothing. */
  void appendEntry(long term, long index, long previousTerm) {
    AppendEntriesRequestProto.Builder request =
        RaftRequests.createAppend(0, term, -1, createEntry(term, index)).toBuilder();
    if (index > 0) {
      request.setPreviousLog(TermIndex.valueOf(previousTerm, index - 1).toProto());
    }
    waitUntil(
        "entry " + index + " is acknowledged",
        () -> sendAppend(ReplicaMessage.APPEND_SHARD, request.build()));
  }

  /** Sends heartbeats until the replica has applied {@code last}. */
  void commitEntries(EntryPosition last) {
    AppendEntriesRequestProto heartbeat =
        RaftRequests.createAppend(0, last.term(), last.index()).toBuilder()
            .setPreviousLog(TermIndex.valueOf(last.term(), last.index()).toProto())
            .build();
    waitUntil(
        last + " is applied",
        () ->
            sendAppend(ReplicaMessage.HEARTBEAT, heartbeat)
                && replica.createReport().applied().equals(last));
  }

  /** Asks each new node once, so that no retry hides what a failed write has left on disk. */
  void obtainVote(int candidateId, long term) {
    Set<RaftNode> askedNodes = new HashSet<>();
    waitUntil(
        "it votes in term " + term,
        () ->
            replica.findNode().filter(askedNodes::add).isPresent()
                && requestVote(candidateId, term));
  }

  private boolean requestVote(int candidateId, long term) {
    byte[] request =
        RaftRequests.createVote(candidateId, term, createEntry(term, 999)).toByteArray();
    return network
        .callHandler(1, ReplicaMessage.REQUEST_VOTE, request)
        .thenApply(reply -> RatisTypes.parseMessage(RequestVoteReplyProto.parser(), reply))
        .thenApply(reply -> reply.getServerReply().getSuccess())
        .exceptionally(failure -> false)
        .join();
  }

  /** Fails at once if the replica reports that its disk has lost data. */
  void waitUntil(String description, BooleanSupplier condition) {
    RaftTestGroup.waitUntil(
        description,
        () -> {
          ReplicaReport report = replica.createReport();
          assertThat(report.failed()).as(report.problem()).isFalse();
          if (condition.getAsBoolean()) {
            return true;
          }
          LockSupport.parkNanos(MILLISECONDS.toNanos(10));
          return false;
        });
  }

  @Override
  public List<Integer> getReplicaIds(GroupId group) {
    return VOTER_IDS;
  }

  @Override
  public Map<Integer, ReplicaReport> getPeerReports(GroupId group) {
    if (source == null) {
      return Map.of();
    }
    ReplicaReport report = source.replica.createReport();
    return sourceIds.stream().collect(Collectors.toMap(id -> id, id -> report));
  }

  @Override
  public boolean isFitToLead(GroupId group, int brokerId) {
    return false;
  }

  /** Simulates a disk that only a snapshot transfer frees. */
  void fillDiskUntilTransfer() {
    isDiskFull = true;
  }

  @Override
  public long getDiskReserveBytes(GroupId group) {
    return isDiskFull && !Files.isDirectory(getReplica().getSnapshots().getStagingDirectory())
        ? Long.MAX_VALUE
        : 0;
  }

  @Override
  public boolean keepsDiskReserve(GroupId group) {
    return false;
  }

  @Override
  public boolean acceptsLeader(long term) {
    return true;
  }

  @Override
  public boolean acceptsPreVote(EntryPosition candidateLastEntry) {
    return false;
  }

  @Override
  public boolean acceptsCandidate(long term, EntryPosition candidateLastEntry) {
    return true;
  }

  @Override
  public boolean hasRejoined() {
    return true;
  }

  @Override
  public void close() {
    resources.close();
  }

  private boolean sendAppend(ReplicaMessage type, AppendEntriesRequestProto request) {
    return RaftTestBase.isAcknowledged(
        network
            .callHandler(1, type, request.toByteArray())
            .thenApply(reply -> RatisTypes.parseMessage(AppendEntriesReplyProto.parser(), reply))
            .orTimeout(1, SECONDS));
  }

  /** Keeps its state only in files, and restores whatever they hold. */
  private final class ValueFiles implements ReplicatedStateMachine {
    private final List<String> ownValues = new CopyOnWriteArrayList<>();
    private final Path directory;

    ValueFiles(Path directory, Optional<StateSnapshot> snapshot) throws IOException {
      this.directory = directory;
      for (StateSnapshot.FilePrefix file : snapshot.map(StateSnapshot::files).orElse(List.of())) {
        String content = new String(Files.readAllBytes(directory.resolve(file.name())), UTF_8);
        ownValues.addAll(List.of(content.split("(?<=,)")));
      }
      values = ownValues;
    }

    @Override
    public byte[] apply(long term, long index, ByteBuffer entry) throws IOException {
      String value = UTF_8.decode(entry).toString().strip();
      Files.writeString(
          directory.resolve("values-" + ownValues.size() / VALUES_PER_FILE),
          value,
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
      ownValues.add(value);
      return new byte[0];
    }

    @Override
    public CompletableFuture<StateSnapshot> takeSnapshot() {
      List<StateSnapshot.FilePrefix> files = new ArrayList<>();
      for (int first = 0; first < ownValues.size(); first += VALUES_PER_FILE) {
        long count = Math.min(VALUES_PER_FILE, ownValues.size() - first);
        files.add(new StateSnapshot.FilePrefix("values-" + files.size(), count * VALUE_BYTES));
      }
      return CompletableFuture.completedFuture(new StateSnapshot(new byte[0], files));
    }

    @Override
    public void close() {}
  }
}
