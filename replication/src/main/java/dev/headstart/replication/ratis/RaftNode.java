package dev.headstart.replication.ratis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.headstart.core.io.ResourceStack;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.GroupMembers;
import dev.headstart.replication.LogState;
import dev.headstart.replication.NotLeaderException;
import dev.headstart.replication.ReplicatedGroup;
import dev.headstart.replication.StateMachineFactory;
import dev.headstart.replication.StateSnapshot;
import dev.headstart.replication.snapshot.CapturedState;
import dev.headstart.replication.snapshot.SnapshotManifest;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.LifeCycle;

/**
 * One run of a replica: a Ratis server with a single group, and the state machine restored for it.
 * After a failure the node closes itself, and its owner starts another. Thread-safe.
 */
public final class RaftNode implements ReplicatedGroup, AutoCloseable {
  private static final long HEALTH_CHECK_INTERVAL_MS = 40;
  private static final long APPLY_TIMEOUT_AT_CLOSE_MS = 1000;
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  private final RaftNodeContext context;
  private final ResourceStack resources;
  private final ClientId clientId = ClientId.randomId();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private final NodeThreadGroup threads;
  private final HealthMonitor health;
  private final StateMachineAdapter adapter;
  private final OutboundRpc outboundRpc;
  private final RaftServer.Division division;
  private final SerialExecutor submitExecutor;
  private final InboundRpc inboundRpc;
  private final ReadBarrier readBarrier;
  private final LeaderOperations leaderOperations;
  private volatile long purgedStartIndex;

  private RaftNode(RaftNodeContext context, List<Integer> initialMemberIds, ResourceStack resources)
      throws IOException {
    this.context = context;
    this.resources = resources;
    threads = new NodeThreadGroup(context.group().toString(), failure);
    QuorumTracker quorum = new QuorumTracker(context.brokerId());
    adapter = resources.add(new StateMachineAdapter(context, threads, failure));
    outboundRpc = new OutboundRpc(context, quorum, failure::complete);
    RaftGroupId groupId = RatisTypes.toRaftGroupId(context.group());
    RaftServer server =
        resources.add(
            RaftServer.newBuilder()
                .setServerId(RatisTypes.toPeerId(context.brokerId()))
                .setGroup(RaftGroup.valueOf(groupId, RatisTypes.toPeers(initialMemberIds)))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setStateMachine(adapter)
                .setThreadGroup(threads)
                .setProperties(
                    RatisSettings.createProperties(
                        context.config(), context.logFiles().getStorageDirectory()))
                .setParameters(RatisRpcType.createParameters(outboundRpc))
                .build());
    division = server.getDivision(groupId);
    try {
      server.start();
    } catch (IOException | RuntimeException | Error e) {
      RatisInternals.stopOrphanedCacheEviction(division.getMemberId());
      throw e;
    }
    submitExecutor = resources.add(new SerialExecutor(context.group() + "-submit", threads));
    readBarrier = new ReadBarrier(context, division, adapter, quorum);
    leaderOperations = new LeaderOperations(context, division, quorum, outboundRpc, submitExecutor);
    health = new HealthMonitor(context, division, adapter, quorum, leaderOperations);
    inboundRpc =
        resources.add(
            new InboundRpc(context, division, outboundRpc, threads, health::recordMajorityIndex));
  }

  /**
   * Repairs and loads the log. The node takes no part in its group until {@link #openStateMachine}.
   *
   * @param placedIds the voters to assume while neither the snapshot nor the log names any
   */
  public static RaftNode openLog(RaftNodeContext context, List<Integer> placedIds)
      throws IOException {
    DurableState stored = context.logFiles().prepareLog(context.snapshots());
    StagedLog backup = context.logFiles().getStagedLog();
    backup.stageBackup();
    ResourceStack resources = new ResourceStack();
    try {
      boolean usesPlacement =
          context.snapshots().getLatest().isEmpty() && placedIds.contains(context.brokerId());
      RaftNode node = new RaftNode(context, usesPlacement ? placedIds : List.of(), resources);
      node.checkLoadedState(stored);
      backup.deleteBackup();
      return node;
    } catch (IOException | RuntimeException | Error e) {
      resources.close();
      throw e;
    }
  }

  /** Restores the state machine from the latest snapshot. */
  public void openStateMachine(StateMachineFactory factory) throws IOException {
    Optional<StateSnapshot> snapshot =
        context.snapshots().getLatest().map(SnapshotManifest::toStateSnapshot);
    Path directory = context.snapshots().getStateDirectory();
    context.snapshots().truncateStateFiles();
    adapter.attach(factory.open(this, directory, snapshot), division);
    Future<?> healthChecks =
        context
            .timer()
            .scheduleWithFixedDelay(this::checkHealth, 0, HEALTH_CHECK_INTERVAL_MS, MILLISECONDS);
    resources.add(() -> healthChecks.cancel(false));
    // The owner's thread can be busy with a snapshot transfer for minutes.
    ThreadFactory closers = new DefaultThreadFactory(context.group() + "-close", true);
    var unused = failure.thenRunAsync(this::close, task -> closers.newThread(task).start());
    outboundRpc.attach(division);
  }

  @Override
  public GroupId getId() {
    return context.group();
  }

  @Override
  public CompletableFuture<byte[]> append(byte[] entry, Duration timeout) {
    return appendEntry(entry, timeout, /* usesCallerThread= */ false);
  }

  @Override
  public CompletableFuture<byte[]> appendOnCallerThread(byte[] entry, Duration timeout) {
    return appendEntry(entry, timeout, /* usesCallerThread= */ true);
  }

  private CompletableFuture<byte[]> appendEntry(
      byte[] entry, Duration timeout, boolean usesCallerThread) {
    if (entry.length == 0 || entry.length > MAX_ENTRY_BYTES) {
      return CompletableFuture.failedFuture(
          new IllegalArgumentException(
              "entry has " + entry.length + " bytes, expected 1 to " + MAX_ENTRY_BYTES));
    }
    long term = adapter.getLeaderTerm();
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    var unused =
        submitExecutor
            .startAsync(() -> submitEntry(term, entry), usesCallerThread)
            .whenComplete(
                (reply, cause) -> {
                  if (cause == null && reply.isSuccess() && !failure.isDone()) {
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
  public CompletableFuture<Void> awaitMajorityContact() {
    return readBarrier.awaitMajorityContact();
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
    return !failure.isDone()
        && health.isCaughtUp()
        && division.getInfo().getLifeCycleState() == LifeCycle.State.RUNNING
        && context.guard().hasRejoined();
  }

  @Override
  public CompletableFuture<Void> repairFile(String name) {
    return context.fileRepairer().apply(name);
  }

  /** True from winning an election until {@link #isLeader} is true. */
  public boolean isAssumingLeadership() {
    return division.getInfo().isLeader() && !isLeader();
  }

  public boolean isLeaderOfTerm(long term) {
    return adapter.getLeaderTerm() == term && division.getInfo().isLeader();
  }

  public LeaderOperations getLeaderOperations() {
    return leaderOperations;
  }

  /** Returns how long this node has led in its current term; zero on a follower. */
  public Duration getLeaderAge() {
    return health.getLeaderAge();
  }

  /** True if this node resigned because it was slow within the last {@code period}. */
  public boolean wasSlowWithin(Duration period) {
    return health.wasSlowWithin(period);
  }

  /** Returns why the node must be restarted, or empty while it works. */
  public Optional<Throwable> getFailure() {
    if (!division.getInfo().isAlive() || !division.getRaftLog().isOpened()) {
      failure.complete(new IOException("the Raft server has stopped"));
    }
    return Optional.ofNullable(failure.getNow(null));
  }

  /** Describes the log. Can wait for the log's lock. */
  public LogState readLogState(boolean initialized) {
    EntryPosition lastEntry =
        Collections.max(
            List.of(
                RatisTypes.toPosition(division.getRaftLog().getLastEntryTermIndex()),
                context.snapshots().getPosition()));
    RaftConfiguration configuration = division.getRaftConf();
    return new LogState(
        Math.max(getTerm(), lastEntry.term()),
        lastEntry,
        RatisTypes.toBrokerIds(configuration.getAllPeers()),
        initialized,
        JointConsensus.listVoterSets(configuration, division.getRaftLog()));
  }

  /** Also works after {@link #close}, when the result is final. */
  public DurableState getDurableState() {
    // Ratis raises its term in memory before it writes the term file.
    RaftStorageMetadata vote = getSyncedVote();
    return new DurableState(
        vote.getTerm(),
        Objects.toString(vote.getVotedFor(), ""),
        Math.min(division.getRaftLog().getFlushIndex(), adapter.getTruncationIndex() - 1));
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

  /** The pause ends by itself after {@code timeout}, and fails unless this node leads. */
  public ApplyPause pauseAndCapture(Duration timeout) {
    return adapter.pauseAndCapture(timeout);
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

  /** Lets a later purge delete the current entries. Returns false if it must be repeated. */
  public boolean closeOpenSegment() {
    return RatisInternals.closeOpenSegment(division.getRaftLog());
  }

  /** Deletes the segments of earlier purges, whose failure Ratis ignores. */
  public void deletePurgedSegments() throws IOException {
    context.logFiles().deleteSegmentsBefore(purgedStartIndex, context.snapshots());
    // Ratis may still be deleting the segments of the latest purge.
    purgedStartIndex = division.getRaftLog().getStartIndex();
  }

  @Override
  public void close() {
    CompletableFuture.delayedExecutor(APPLY_TIMEOUT_AT_CLOSE_MS, MILLISECONDS, Runnable::run)
        .execute(() -> RatisInternals.stopApplying(division));
    resources.close();
    // Ratis returns at once if one of its own threads is already closing the division.
    long deadlineNs = System.nanoTime() + CLOSE_TIMEOUT.toNanos();
    while (division.getInfo().getLifeCycleState() == LifeCycle.State.CLOSING
        && System.nanoTime() - deadlineNs < 0) {
      LockSupport.parkNanos(MILLISECONDS.toNanos(10));
    }
    // A file operation that completes late would modify the next node's log.
    while (RatisInternals.isLogWriterStopping(division.getRaftLog())) {
      LockSupport.parkNanos(MILLISECONDS.toNanos(10));
    }
    if (!Thread.holdsLock(division)) {
      awaitTermWrite();
    }
  }

  /**
   * An election or a vote writes the term under the division's monitor, which Ratis does not take
   * to close. A write that completes late would replace the next node's term.
   */
  private void awaitTermWrite() {
    CompletableFuture.supplyAsync(
            () -> {
              synchronized (division) {
                return true;
              }
            },
            task -> new DefaultThreadFactory("raft-close", true).newThread(task).start())
        .completeOnTimeout(false, CLOSE_TIMEOUT.toNanos(), NANOSECONDS)
        .join();
  }

  RaftServer.Division getDivision() {
    return division;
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
    if (!context.hasLogSpace().getAsBoolean()) {
      throw new IOException("the disk has no space for an entry of " + getId());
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
      if (getFailure().isEmpty()) {
        health.checkLeader(System.nanoTime());
        if (needsElectionThread()) {
          var unused = submitExecutor.submit(Executors.callable(this::checkElectionThread));
        }
      }
    } catch (RuntimeException | Error e) {
      failure.complete(e);
    }
  }

  /** Ratis only logs a failed election or a failed write of the term file (RATIS-2645). */
  private void checkElectionThread() {
    // Every other thread changes the term, or starts an election, under this monitor.
    synchronized (division) {
      if (!threads.hasElectionThread() && needsElectionThread()) {
        failure.complete(
            new IOException("the election or the write of term " + getTerm() + " has failed"));
      }
    }
  }

  private boolean needsElectionThread() {
    return division.getInfo().isCandidate() || getSyncedVote().getTerm() != getTerm();
  }

  private RaftStorageMetadata getSyncedVote() {
    try {
      return division.getRaftLog().loadMetadata();
    } catch (IOException e) {
      throw new UncheckedIOException("Ratis has not cached the term file of " + getId(), e);
    }
  }

  /** Ratis takes a file whose {@code stat} fails for a missing or empty one. */
  private void checkLoadedState(DurableState stored) throws IOException {
    if (!getDurableState().equals(stored)) {
      throw new IOException(
          "Ratis loaded " + getDurableState() + " for " + getId() + ", expected " + stored);
    }
    if (context.snapshots().getLatest().isPresent()
        && division.getRaftConf().getAllPeers().isEmpty()) {
      throw new IOException("Ratis did not load the members of " + getId());
    }
  }
}
