package dev.headstart.replication.ratis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.headstart.core.io.CorruptDataException;
import dev.headstart.core.io.ResourceStack;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.GroupMembers;
import dev.headstart.replication.NotLeaderException;
import dev.headstart.replication.ReplicatedGroup;
import dev.headstart.replication.StateFiles;
import dev.headstart.replication.StateMachineFactory;
import dev.headstart.replication.StateSnapshot;
import dev.headstart.replication.guard.LogState;
import dev.headstart.replication.snapshot.CapturedState;
import dev.headstart.replication.snapshot.SnapshotManifest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.LifeCycle;

/**
 * One run of a replica: a Ratis server with a single group, and the state machine restored for it.
 * A node never recovers from a failure; its owner closes it and starts another. Thread-safe.
 */
public final class RaftNode implements ReplicatedGroup, AutoCloseable {
  private static final long HEALTH_CHECK_INTERVAL_MS = 40;
  private static final int MAX_STALENESS_IN_ELECTION_TIMEOUTS = 6;

  private final RaftNodeContext context;
  private final ResourceStack resources;
  private final ClientId clientId = ClientId.randomId();
  private final AtomicReference<Throwable> failure = new AtomicReference<>();
  private final Freshness freshness;
  private final StateMachineAdapter adapter;
  private final OutboundRpc outboundRpc;
  private final RaftServer.Division division;
  private final SerialExecutor submitExecutor;
  private final InboundRpc inboundRpc;
  private final ReadBarrier readBarrier;
  private final LeaderOperations leaderOperations;

  private RaftNode(RaftNodeContext context, List<Integer> initialMemberIds, ResourceStack resources)
      throws IOException {
    this.context = context;
    this.resources = resources;
    freshness = new Freshness(MAX_STALENESS_IN_ELECTION_TIMEOUTS * context.getElectionTimeoutNs());
    Consumer<Throwable> failureHandler = cause -> failure.compareAndSet(null, cause);
    QuorumTracker quorum = new QuorumTracker(context.brokerId());
    adapter = resources.add(new StateMachineAdapter(context, failureHandler));
    outboundRpc = new OutboundRpc(context, quorum, failureHandler);
    outboundRpc.suspendCampaigns(Duration.ofDays(1));
    RaftGroupId groupId = RatisTypes.toRaftGroupId(context.group());
    RaftServer server =
        resources.add(
            RaftServer.newBuilder()
                .setServerId(RatisTypes.toPeerId(context.brokerId()))
                .setGroup(RaftGroup.valueOf(groupId, RatisTypes.toPeers(initialMemberIds)))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setStateMachine(adapter)
                .setThreadGroup(Thread.currentThread().getThreadGroup())
                .setProperties(
                    RatisSettings.createProperties(
                        context.config(), context.logFiles().getStorageDirectory()))
                .setParameters(RatisRpcType.createParameters(outboundRpc))
                .build());
    server.start();
    division = server.getDivision(groupId);
    submitExecutor = resources.add(new SerialExecutor(context.group() + "-submit"));
    readBarrier = new ReadBarrier(context, division, adapter, quorum);
    leaderOperations = new LeaderOperations(context, division, quorum, outboundRpc, submitExecutor);
    inboundRpc = resources.add(new InboundRpc(context, division, this::recordLeaderCommit));
  }

  /**
   * Loads the log. The node takes no part in its group until {@link #openStateMachine}.
   *
   * @param placedIds the voters to assume while neither the snapshot nor the log names any
   */
  public static RaftNode openLog(RaftNodeContext context, List<Integer> placedIds)
      throws IOException {
    Optional<GroupMembers> members = context.snapshots().getLatest().map(SnapshotManifest::members);
    context.logFiles().resetMembers(members);
    ResourceStack resources = new ResourceStack();
    try {
      boolean usesPlacement = members.isEmpty() && placedIds.contains(context.brokerId());
      RaftNode node = new RaftNode(context, usesPlacement ? placedIds : List.of(), resources);
      node.checkLogContinuesSnapshot();
      return node;
    } catch (IOException | RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  /** Restores the state machine from the latest snapshot. */
  public void openStateMachine(StateMachineFactory factory) throws IOException {
    Optional<StateSnapshot> snapshot =
        context.snapshots().getLatest().map(SnapshotManifest::toStateSnapshot);
    Path directory = context.snapshots().getStateDirectory();
    StateFiles.truncateTo(directory, snapshot.map(StateSnapshot::files).orElse(List.of()));
    adapter.attach(factory.open(this, directory, snapshot), division.getInfo());
    Future<?> healthChecks =
        context
            .timer()
            .scheduleWithFixedDelay(this::checkHealth, 0, HEALTH_CHECK_INTERVAL_MS, MILLISECONDS);
    resources.add(() -> healthChecks.cancel(false));
    outboundRpc.suspendCampaigns(Duration.ZERO);
  }

  @Override
  public GroupId getId() {
    return context.group();
  }

  @Override
  public CompletableFuture<byte[]> append(byte[] entry, Duration timeout) {
    if (entry.length == 0 || entry.length > MAX_ENTRY_BYTES) {
      return CompletableFuture.failedFuture(
          new IllegalArgumentException(
              "entry has " + entry.length + " bytes, expected 1 to " + MAX_ENTRY_BYTES));
    }
    long term = adapter.getLeaderTerm();
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    var unused =
        submitExecutor
            .submitAsync(() -> submitEntry(term, entry))
            .whenComplete(
                (reply, cause) -> {
                  if (cause == null && reply.isSuccess()) {
                    result.complete(reply.getMessage().getContent().toByteArray());
                  } else {
                    result.completeExceptionally(new NotLeaderException(getId()));
                  }
                });
    return result.orTimeout(timeout.toNanos(), NANOSECONDS);
  }

  @Override
  public CompletableFuture<Void> awaitReadBarrier(Duration timeout) {
    return readBarrier.awaitBarrier(timeout);
  }

  @Override
  public boolean isLeader() {
    return adapter.getLeaderTerm() != StateMachineAdapter.NOT_LEADER;
  }

  @Override
  public long getTerm() {
    return division.getInfo().getCurrentTerm();
  }

  @Override
  public boolean isCaughtUp() {
    return freshness.isFresh(System.nanoTime())
        && division.getInfo().getLifeCycleState() == LifeCycle.State.RUNNING
        && context.guard().hasRejoined();
  }

  @Override
  public CompletableFuture<Void> repairFile(String name) {
    return context.fileRepairer().apply(name);
  }

  public boolean isLeaderOfTerm(long term) {
    return adapter.getLeaderTerm() == term && division.getInfo().isLeader();
  }

  public LeaderOperations getLeaderOperations() {
    return leaderOperations;
  }

  /** Returns how long this node has led in its current term; zero on a follower. */
  public Duration getLeaderAge() {
    return leaderOperations.getLeaderAge();
  }

  /** True if this node resigned because it was slow within the last {@code period}. */
  public boolean wasSlowWithin(Duration period) {
    return leaderOperations.wasSlowWithin(period);
  }

  /** Returns why the node must be restarted, or empty while it works. */
  public Optional<Throwable> getFailure() {
    if (!division.getInfo().isAlive() || !division.getRaftLog().isOpened()) {
      failure.compareAndSet(null, new IOException("the Raft server has stopped"));
    }
    return Optional.ofNullable(failure.get());
  }

  /** Describes the log. Can wait for the log's lock. */
  public LogState readLogState(boolean blank) {
    EntryPosition lastEntry =
        Collections.max(
            List.of(
                RatisTypes.toPosition(division.getRaftLog().getLastEntryTermIndex()),
                context.snapshots().getPosition()));
    return new LogState(
        Math.max(getTerm(), lastEntry.term()),
        lastEntry,
        RatisTypes.toBrokerIds(division.getRaftConf().getAllPeers()),
        blank);
  }

  /** Also works after {@link #close}, when the result is final. */
  public DurableState getDurableState() {
    try {
      RaftStorageMetadata metadata = division.getRaftStorage().getMetadataFile().getMetadata();
      return new DurableState(
          metadata.getTerm(),
          Objects.toString(metadata.getVotedFor(), ""),
          division.getRaftLog().getFlushIndex());
    } catch (IOException e) {
      throw new UncheckedIOException("Ratis has not cached the term file of " + getId(), e);
    }
  }

  public EntryPosition getAppliedPosition() {
    return adapter.getAppliedPosition();
  }

  /** Returns the total size of the entries that this node has applied. */
  public long getAppliedBytes() {
    return adapter.getAppliedBytes();
  }

  public Optional<GroupMembers> getCommittedMembers() {
    return adapter.getCommittedMembers();
  }

  public CompletableFuture<CapturedState> captureState() {
    return adapter.captureState();
  }

  /**
   * Deletes the log segments that end at or before {@code purgeIndex}, which a snapshot must cover.
   */
  public void purgeLog(long purgeIndex) {
    var unused = division.getRaftLog().purge(purgeIndex);
  }

  @Override
  public void close() {
    resources.close();
  }

  InboundRpc getInboundRpc() {
    return inboundRpc;
  }

  ReadBarrier getReadBarrier() {
    return readBarrier;
  }

  private CompletableFuture<RaftClientReply> submitEntry(long term, byte[] entry)
      throws IOException {
    if (term != getTerm()) {
      throw new NotLeaderException(getId());
    }
    // The server's own method would hand each entry to another thread and wait for it.
    return ((RaftClientAsynchronousProtocol) division)
        .submitClientRequestAsync(
            RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(division.getId())
                .setGroupId(division.getMemberId().getGroupId())
                .setCallId(CallId.getAndIncrement())
                .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
                .setType(RaftClientRequest.writeRequestType())
                .build());
  }

  private void checkHealth() {
    try {
      if (leaderOperations.checkHealth(adapter.getLeaderTerm(), System.nanoTime())) {
        recordLeaderCommit(division.getRaftLog().getLastCommittedIndex());
      }
    } catch (RuntimeException e) {
      failure.compareAndSet(null, e);
    }
  }

  private void recordLeaderCommit(long commitIndex) {
    EntryPosition applied = adapter.getAppliedPosition();
    // A new leader's commit index is too low until an entry of its own term has committed.
    if (applied.term() == getTerm()) {
      freshness.recordCommit(commitIndex, applied.index(), System.nanoTime());
    }
  }

  private void checkLogContinuesSnapshot() {
    RaftLog log = division.getRaftLog();
    long firstNeededIndex = context.snapshots().getPosition().index() + 1;
    if (log.getStartIndex() > firstNeededIndex || log.getNextIndex() < firstNeededIndex) {
      throw new CorruptDataException(
          "the log of " + getId() + " does not continue at index " + firstNeededIndex);
    }
  }
}
