package dev.headstart.replication.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.headstart.core.io.CorruptDataException;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.StateMachineFactory;
import dev.headstart.replication.guard.LogState;
import dev.headstart.replication.guard.RejoinGuard;
import dev.headstart.replication.ratis.DurableState;
import dev.headstart.replication.ratis.RaftNode;
import dev.headstart.replication.ratis.RaftNodeContext;
import dev.headstart.replication.snapshot.SnapshotManifest;
import dev.headstart.replication.snapshot.SnapshotStore;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one local replica running. Its thread does all blocking work: it starts the node, passes
 * the rejoin guard, saves and installs snapshots, repairs files, and restarts the node after a
 * failure such as a full disk. Public methods are thread-safe.
 */
public final class Replica implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
  private static final long STEP_INTERVAL_MS = 50;
  private static final long RETRY_DELAY_MS = 1000;

  private final ReplicaContext context;
  private final GroupId group;
  private final StateMachineFactory factory;
  private final ReplicaStorage storage;
  private final LogCopySchedule logCopies;
  private final FileRepairs repairs;
  private final Thread thread;
  private final CountDownLatch closing = new CountDownLatch(1);
  private final AtomicLong requiredSnapshotIndex = new AtomicLong(-1);
  private final AtomicReference<Recovery> requestedRecovery = new AtomicReference<>();
  private volatile RejoinGuard guard;
  private volatile @Nullable RaftNode node;
  private volatile String stoppedReason = "starting";
  private @Nullable SnapshotSchedule schedule;
  private @Nullable DurableState stateAtFailure;
  private long guardedSinceNs = System.nanoTime();
  private boolean verifyFilesAtStart;

  private Replica(ReplicaContext context, GroupId group, StateMachineFactory factory) {
    this.context = context;
    this.group = group;
    this.factory = factory;
    this.storage = new ReplicaStorage(context, group, () -> closing.getCount() == 0);
    this.logCopies = new LogCopySchedule(context, group);
    this.repairs = new FileRepairs(storage);
    this.guard = new RejoinGuard(context.brokerId());
    this.thread = new DefaultThreadFactory(group + "-replica", true).newThread(this::runSteps);
  }

  public static Replica start(ReplicaContext context, GroupId group, StateMachineFactory factory) {
    Replica replica = new Replica(context, group, factory);
    replica.thread.start();
    return replica;
  }

  public Optional<RaftNode> findNode() {
    return Optional.ofNullable(node);
  }

  public SnapshotStore getSnapshots() {
    return storage.getSnapshots();
  }

  public LogTransfer getLogTransfer() {
    return storage.getLogTransfer();
  }

  /** Makes the replica install a snapshot unless it has applied {@code minIndex}. */
  public void requireSnapshot(long minIndex) {
    requiredSnapshotIndex.set(minIndex);
  }

  /** Makes the replica stop waiting for lost members, and continue at the recovery's term. */
  public void requestRecovery(Recovery recovery) {
    requestedRecovery.set(recovery);
  }

  /** Describes the replica as it is now. Can wait for the log's lock. */
  public ReplicaReport createReport(@Nullable Integer incomingId) {
    RaftNode running = node;
    long snapshotIndex = getSnapshots().getPosition().index();
    if (running == null || running.getFailure().isPresent()) {
      return new ReplicaReport(group, null, -1, snapshotIndex, false, 0, null, stoppedReason);
    }
    boolean wasLeader = running.isLeader();
    LogState log = running.readLogState(storage.isBlank());
    String problem =
        !guard.hasRejoined()
            ? guard.getWaitReason()
            : running.isCaughtUp() ? null : "lagging or without a leader";
    return new ReplicaReport(
        group,
        log,
        running.getAppliedPosition().index(),
        snapshotIndex,
        wasLeader && running.isLeaderOfTerm(log.term()),
        running.getLeaderAge().toMillis(),
        incomingId,
        problem);
  }

  @Override
  public void close() {
    closing.countDown();
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void runSteps() {
    try {
      long delayMs = 0;
      while (!closing.await(delayMs, MILLISECONDS)) {
        try {
          delayMs = runStep() ? STEP_INTERVAL_MS : RETRY_DELAY_MS;
        } catch (IOException | RuntimeException | Error e) {
          handleFailure(e);
          delayMs = RETRY_DELAY_MS;
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      stopNode("stopped");
    }
  }

  /** Returns false if a needed snapshot could not be fetched. */
  private boolean runStep() throws IOException {
    Recovery recovery = requestedRecovery.get();
    if (recovery != null) {
      applyRecovery(recovery);
    }
    RaftNode current = node;
    RaftNode running = current != null ? current : startNode();
    Optional<Throwable> failure = running.getFailure();
    if (failure.isPresent()) {
      throw new IOException(failure.get().toString(), failure.get());
    }
    if (!checkHistory(running)) {
      return true;
    }
    long minIndex = requiredSnapshotIndex.getAndSet(-1);
    Set<String> damagedNames = repairs.repairRequestedFiles();
    if (!damagedNames.isEmpty() || minIndex > running.getAppliedPosition().index()) {
      // No local snapshot is saved meanwhile, or it could stay ahead of every source.
      return installSnapshot(minIndex, damagedNames);
    }
    Objects.requireNonNull(schedule).saveSnapshotIfDue();
    Optional<LogCopySchedule.Source> source = logCopies.pollSource(running);
    if (source.isPresent() && guard.hasFloor()) {
      copyLog(source.get());
    }
    return true;
  }

  private RaftNode startNode() throws IOException {
    storage.load();
    Set<String> damagedNames = storage.repairFiles(verifyFilesAtStart);
    if (!damagedNames.isEmpty()) {
      if (!installSnapshot(0, damagedNames)) {
        throw new IOException("no reachable replica can replace the damaged files " + damagedNames);
      }
      storage.load();
    }
    RaftNode opened = openLog();
    try {
      opened.openStateMachine(factory);
      verifyFilesAtStart = false;
    } catch (IOException | RuntimeException e) {
      verifyFilesAtStart = true;
      opened.close();
      throw e;
    }
    schedule = new SnapshotSchedule(context.config(), context.groups(), opened, getSnapshots());
    stateAtFailure = null;
    node = opened;
    return opened;
  }

  private RaftNode openLog() throws IOException {
    List<Integer> placedIds = context.groups().getReplicaIds(group);
    RaftNode opened;
    try {
      opened = RaftNode.openLog(createNodeContext(), placedIds);
    } catch (CorruptDataException e) {
      LOG.warn("Verifying the log of {}: {}", group, e.getMessage());
      if (stateAtFailure == null) {
        resetGuard();
      }
      storage.getLogFiles().truncateAtDamage(getSnapshots().getPosition());
      opened = RaftNode.openLog(createNodeContext(), placedIds);
    }
    if (stateAtFailure == null || opened.getDurableState().includesState(stateAtFailure)) {
      return opened;
    }
    opened.close();
    resetGuard();
    return openLog();
  }

  private RaftNodeContext createNodeContext() {
    return new RaftNodeContext(
        group,
        context.brokerId(),
        context.config(),
        context.transport(),
        guard,
        storage.getLogFiles(),
        getSnapshots(),
        context.timer(),
        repairs::requestRepair,
        context.leadershipListener());
  }

  /** Advances the rejoin guard. Returns false if a recovery has abandoned this replica's log. */
  private boolean checkHistory(RaftNode running) throws IOException {
    Map<Integer, ReplicaReport> reports =
        guard.hasRejoined() ? Map.of() : context.groups().getPeerReports(group, guardedSinceNs);
    Recovery recovery = context.groups().getRecovery(group);
    LogState own = running.readLogState(storage.isBlank());
    if (recovery.abandons(context.brokerId(), own.lastEntry())) {
      stopNode("discarding entries that a recovery gave up");
      resetGuard();
      LOG.warn(
          "{} was recovered without this replica, whose data is now in {}",
          group,
          storage.moveAside("abandoned-" + UUID.randomUUID()));
      return false;
    }
    if (!guard.hasRejoined()) {
      context.groups().updateGuardReports(group, guardedSinceNs, guard);
      List<Integer> placedIds = context.groups().getReplicaIds(group);
      guard.discardStoppedReports(reports.keySet(), placedIds);
      if (guard.updateFloor(own, placedIds, running.getAppliedPosition())) {
        storage.markCaughtUp();
        guard.markRejoined();
      } else if (guard.isOutsideGroup()) {
        storage.markCaughtUp();
      }
    }
    return true;
  }

  /** The node keeps voting during the transfer. The next start installs the staged files. */
  private boolean installSnapshot(long minIndex, Set<String> damagedNames) throws IOException {
    Optional<SnapshotManifest> staged = storage.stageSnapshot(minIndex, damagedNames);
    if (staged.isPresent()) {
      stopNode("installing a snapshot");
      getSnapshots().commitStaged(staged.get());
      damagedNames.forEach(repairs::completeRepair);
    }
    return staged.isPresent();
  }

  /** A failure leaves either the old log or the complete copy. */
  private void copyLog(LogCopySchedule.Source source) throws IOException {
    if (source.snapshotIndex() > getSnapshots().getPosition().index()) {
      // The source may have purged the entries between the two snapshots.
      installSnapshot(source.snapshotIndex(), Set.of());
      return;
    }
    try {
      getLogTransfer().downloadLog(source.brokerId());
      stopNode("copying the log of broker " + source.brokerId());
      // A leader may have sent entries during the download. This node receives no message.
      try (RaftNode reopened = openLog()) {
        if (reopened.readLogState(false).lastEntry().isAtLeast(source.lastEntry())) {
          return;
        }
      }
      getLogTransfer().commitDownload(getSnapshots().getPosition(), source.lastEntry());
      LOG.warn("Copied the log of {} from broker {} to complete a move", group, source.brokerId());
    } catch (IOException e) {
      LOG.warn(
          "Cannot copy the log of {} from broker {}: {}", group, source.brokerId(), e.getMessage());
    } finally {
      getLogTransfer().deleteDownload();
    }
  }

  private void applyRecovery(Recovery recovery) throws IOException {
    LOG.warn(
        "Recovering {} at term {} from log index {}",
        group,
        recovery.term(),
        recovery.lastEntry().index());
    stopNode("recovering");
    storage.getLogFiles().raiseTerm(recovery.term());
    storage.markCaughtUp();
    guard.acceptFloor(recovery.term(), recovery.lastEntry());
    requestedRecovery.compareAndSet(recovery, null);
  }

  private void handleFailure(Throwable failure) {
    String reason = "failed: " + failure.getMessage();
    if (!reason.equals(stoppedReason)
        && context.groups().getReplicaIds(group).contains(context.brokerId())) {
      LOG.error("The replica of {} failed and will restart", group, failure);
    }
    context.getCounter("failures", group).increment();
    RaftNode failed = node;
    stopNode(reason);
    // A new guard waits for every other member, so it is used only if the disk may have lost data.
    if (failed != null) {
      stateAtFailure = failed.getDurableState();
    } else if (stateAtFailure == null) {
      resetGuard();
    }
  }

  private void resetGuard() {
    stateAtFailure = null;
    guard = new RejoinGuard(context.brokerId());
    guardedSinceNs = System.nanoTime();
  }

  private void stopNode(String reason) {
    RaftNode running = node;
    stoppedReason = reason;
    node = null;
    if (running != null) {
      running.close();
    }
  }
}
