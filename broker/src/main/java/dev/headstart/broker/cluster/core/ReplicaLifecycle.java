package dev.headstart.broker.cluster.core;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.headstart.broker.cluster.disk.DiskReport;
import dev.headstart.broker.cluster.disk.DiskStatus;
import dev.headstart.broker.cluster.topology.Recovery;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.core.config.ClusterConfig;
import dev.headstart.core.config.ReplicationConfig;
import dev.headstart.core.net.Incarnation;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.LogState;
import dev.headstart.replication.RaftPromise;
import dev.headstart.replication.replica.ReplicaCommand;
import dev.headstart.replication.replica.ReplicaReport;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ReplicaState} of this broker's replica of one group. Each start is a run with a new
 * random id and a new {@link RejoinGuard}, so nothing that an earlier run reports can open it.
 */
final class ReplicaLifecycle {
  private static final long RESTART_DELAY_NS = SECONDS.toNanos(1);
  private static final long RECOVERY_TIMEOUT_NS = SECONDS.toNanos(5);

  private final int selfId;
  private final GroupId group;
  private final ReplicationConfig.Rejoin rejoinMode;
  private final DiskTracker disks;
  private final RandomGenerator random;
  private final Consumer<ClusterAction> actions;
  private final LogCopySchedule logCopies;

  private ReplicaState state = ReplicaState.STOPPED;

  /** When the state began, or when a recovery was last requested. */
  private long sinceNs;

  private ReplicaReport report;
  private RejoinGuard guard;
  private RejoinGuard.@Nullable Floor floor;
  private long maxLeaderTerm;

  /** The highest term that this run has started with, or has been told to store. */
  private long storedTerm;

  /**
   * The latest log before its term jumped to a recovery's, which another replica's vote reply can
   * cause before this broker knows that recovery.
   */
  private @Nullable LogState logBeforeTermJump;

  /** Null until this process has opened the log. */
  private @Nullable LogState latestLog;

  /** The log with which this process began. Null after its first run, so a proof is used once. */
  private @Nullable LogState firstLog;

  private long provenTerm;

  private List<Recovery> knownRecoveries = List.of();
  private final Set<ReplicaCommand> sentCommands = new HashSet<>();

  ReplicaLifecycle(
      int selfId,
      GroupId group,
      ReplicationConfig config,
      DiskTracker disks,
      RandomGenerator random,
      Consumer<ClusterAction> actions,
      long nowNs) {
    this.selfId = selfId;
    this.group = group;
    rejoinMode = config.rejoin();
    this.disks = disks;
    this.random = random;
    this.actions = actions;
    logCopies = new LogCopySchedule(group, config);
    sinceNs = nowNs;
    report = ReplicaReport.ofClosedLog(group, 0, -1, false, "starting");
    guard = new RejoinGuard(selfId, rejoinMode);
  }

  ReplicaRun getRun() {
    long guardedTerm = Math.max(storedTerm, floor == null ? 0 : floor.term());
    long maxElectionTerm = Math.max(maxLeaderTerm, guardedTerm + Recovery.MAX_ELECTION_GAP);
    return new ReplicaRun(report.runId(), state, floor, maxLeaderTerm, provenTerm, maxElectionTerm);
  }

  boolean isRejoining() {
    return state.isRunning() && state != ReplicaState.ACTIVE;
  }

  boolean mustStartRecovery() {
    return state == ReplicaState.WAITING && guard.mustStartRecovery();
  }

  /** Returns empty unless the replica is rejoining. */
  Optional<DiskReport.ReplicaDisk> describeDisk(Incarnation claim, Topology topology) {
    if (!isRejoining()) {
      return Optional.empty();
    }
    LogState log = report.log();
    DiskStatus status = DiskStatus.UNPROVEN;
    if (log != null) {
      status =
          findProof(claim).isPresent() ? DiskStatus.PROVEN : disks.judgeOwnDisk(group, claim, log);
    }
    return Optional.of(
        new DiskReport.ReplicaDisk(
            group, status, disks.getCommits().findLatest(topology.getPlacement(group))));
  }

  /** Returns what the other brokers are told about the replica; empty unless it runs. */
  Optional<ReplicaReport> acceptSample(BrokerSample sample, long nowNs) {
    if (!state.isRunning()) {
      return Optional.empty();
    }
    report = sample.findReplica(group).filter(own -> own.runId() == report.runId()).orElse(report);
    LogState log = report.log();
    if (log != null) {
      if (latestLog != null && log.term() - latestLog.term() > Recovery.MAX_ELECTION_GAP) {
        logBeforeTermJump = latestLog;
      }
      firstLog = latestLog == null && state == ReplicaState.STARTING ? log : firstLog;
      latestLog = log;
    }
    if (log != null && state == ReplicaState.STARTING) {
      enterState(ReplicaState.WAITING, nowNs);
      storedTerm = log.term();
      if (knownRecoveries.stream().anyMatch(recovery -> isAbandoned(log, recovery))) {
        // No operator has accepted the loss of what such a recovery excludes.
        abandonLog(
            knownRecoveries.stream()
                .anyMatch(
                    recovery ->
                        recovery.origin() == Recovery.Origin.COPIED_DISKS
                            && recovery.excludes(log.lastEntry())));
      }
    } else if (report.failed() && state != ReplicaState.FAILED) {
      enterState(ReplicaState.FAILED, nowNs);
    }
    return Optional.of(
        state.isGuarded() && log != null ? report.withProblem(guard.getWaitReason()) : report);
  }

  /** Acts on the latest knowledge. {@code saved} is the group's placement on this broker's disk. */
  void reconcileReplica(ClusterView view, Topology.Placement saved) {
    Topology.Placement placement = requireNonNull(view.topology).getPlacement(group);
    Map<Integer, ReplicaReport> peers = view.collectReplicas(group);
    peers.remove(selfId);
    learnRecoveries(placement.recoveries());
    applyAssignment(view, placement, saved, peers);
    advanceRecovery(view, saved);
    long highestTerm = Math.max(placement.getHighestTerm(), report.getLastEntry().term());
    for (ReplicaReport peer : peers.values()) {
      highestTerm = Math.max(highestTerm, peer.getLastEntry().term());
    }
    maxLeaderTerm = highestTerm + Recovery.MAX_ELECTION_GAP;
    if (floor != null && report.getTerm() > getRun().maxElectionTerm()) {
      // A new guard hears from every other replica, and so of any recovery.
      startRun(random.nextLong(), false);
    }
    if (state == ReplicaState.WAITING
        && disks.getCommits().contradictsEntry(placement, report.applied())) {
      abandonLog(true);
    }
    LogState log = report.log();
    if (log != null && state.isGuarded()) {
      updateGuard(view, log, placement, saved);
      if (floor == null && report.leader()) {
        // The guard stops no append that a leader sends, and no recovery can plan on a growing log.
        startRun(random.nextLong(), false);
      }
    }
    if (log != null && floor != null) {
      logCopies.pollCopy(view, log).ifPresent(this::sendCommand);
    }
  }

  void stopReplica(long nowNs) {
    if (state.isRunning()) {
      enterState(ReplicaState.STOPPING, nowNs);
      actions.accept(new ClusterAction.StopReplica(group));
    }
  }

  /** Stops the replica of a retired lane, and then deletes it. */
  void retireReplica(long nowNs) {
    stopReplica(nowNs);
    if (state == ReplicaState.STOPPED) {
      enterState(ReplicaState.ABSENT, nowNs);
      actions.accept(new ClusterAction.DeleteReplica(group));
    }
  }

  void completeStop(long nowNs) {
    enterState(ReplicaState.STOPPED, nowNs);
  }

  private Optional<RaftPromise> findProof(Incarnation claim) {
    return firstLog == null ? Optional.empty() : disks.findProof(group, claim, firstLog);
  }

  private void abandonLog(boolean holdsLostData) {
    if (holdsLostData) {
      actions.accept(new ClusterAction.MarkDataLost(group));
    }
    startRun(random.nextLong(), true);
  }

  private boolean isAbandoned(LogState log, Recovery recovery) {
    return recovery.abandons(log)
        || (logBeforeTermJump != null
            && logBeforeTermJump.lastEntry().equals(log.lastEntry())
            && recovery.abandons(logBeforeTermJump));
  }

  /** The log may have grown since the last sample, so only a new run's can be judged. */
  private void learnRecoveries(List<Recovery> recoveries) {
    for (Recovery recovery : recoveries) {
      if (!knownRecoveries.contains(recovery)
          && state.isRunning()
          && recovery.id() != report.runId()
          && recovery.term() > report.getLastEntry().term()) {
        startRun(random.nextLong(), false);
      }
    }
    knownRecoveries = recoveries;
  }

  private void advanceRecovery(ClusterView view, Topology.Placement saved) {
    for (PeerState peer : view.peers.values()) {
      for (RecoveryStep step : peer.response().recoverySteps()) {
        // A run ends when its claim is superseded. One without a claim would keep the waiver of
        // missing reports until it claims the id, although another process has voted meanwhile.
        if (step.group().equals(group)
            && peer.isReachable(view.nowNs)
            && view.incarnation.isClaimed()) {
          prepareRecovery(step, view.nowNs);
        }
      }
    }
    if (state == ReplicaState.RECOVERING && findOwnRecovery(saved) != null) {
      enterState(ReplicaState.WAITING, view.nowNs);
    } else if (state == ReplicaState.RECOVERING && view.nowNs - sinceNs > RECOVERY_TIMEOUT_NS) {
      startRun(random.nextLong(), false);
    }
  }

  /** Stores the step's term, unless the replica has changed since the plan. */
  private void prepareRecovery(RecoveryStep step, long nowNs) {
    Recovery recovery = step.recovery();
    LogState log = report.log();
    if (state == ReplicaState.RECOVERING && recovery.id() == report.runId()) {
      sinceNs = nowNs;
    }
    if (!state.isRunning()
        || log == null
        || !Objects.equals(step.runIds().get(selfId), report.runId())) {
      return;
    }
    if (step.missingIds().isEmpty()) {
      storedTerm = Math.max(storedTerm, recovery.term());
      sendCommandOnce(new ReplicaCommand.RaiseTerm(recovery.term()));
    } else if (recovery.lastEntry().isAtLeast(log.lastEntry())) {
      startRun(recovery.id(), recovery.abandons(log));
      enterState(ReplicaState.RECOVERING, nowNs);
      sendCommand(new ReplicaCommand.RaiseTerm(recovery.term()));
    }
  }

  /** A run that takes part in a recovery has the recovery's id. */
  private @Nullable Recovery findOwnRecovery(Topology.Placement saved) {
    return saved.recoveries().stream()
        .filter(known -> known.id() == report.runId())
        .findFirst()
        .orElse(null);
  }

  private void applyAssignment(
      ClusterView view,
      Topology.Placement placement,
      Topology.Placement saved,
      Map<Integer, ReplicaReport> peers) {
    Optional<Integer> leaderId = view.findLeaderId(group).filter(peers::containsKey);
    // A group that stopped in the middle of a move needs its incoming replica in order to rejoin.
    if (saved.replicaIds().contains(selfId)
        || leaderId.map(Set::of).orElse(peers.keySet()).stream()
            .anyMatch(id -> view.isNamedBy(id, group, selfId))) {
      if (state == ReplicaState.ABSENT
          || state == ReplicaState.STOPPED
          || (state == ReplicaState.FAILED && view.nowNs - sinceNs >= RESTART_DELAY_NS)) {
        startRun(random.nextLong(), false);
      }
      return;
    }
    // A deposed leader proves nothing.
    if (leaderId.map(peers::get).map(ReplicaReport::getTerm).orElse(-1L)
            < placement.getHighestTerm()
        || placement.replicaIds().contains(selfId)) {
      return;
    }
    // A log that a recovery has abandoned is kept, and only a run can judge that.
    if (!placement.recoveries().isEmpty()
        && (latestLog == null || state == ReplicaState.STARTING)) {
      if (state == ReplicaState.STOPPED) {
        startRun(random.nextLong(), false);
      }
      return;
    }
    stopReplica(view.nowNs);
    // A leader may have added the running replica again since its report, and counted on its log.
    // Only a report that was requested after the replica stopped rules that out.
    if (state == ReplicaState.STOPPED
        && leaderId.map(view.peers::get).orElseThrow().requestedAtNs() - sinceNs > 0) {
      enterState(ReplicaState.ABSENT, view.nowNs);
      actions.accept(new ClusterAction.DeleteReplica(group));
    }
  }

  private void updateGuard(
      ClusterView view, LogState log, Topology.Placement placement, Topology.Placement saved) {
    guard.requireClaims(
        placement.replicaIds().size() > ClusterConfig.REPLICA_COUNT
            ? placement.replicaIds().stream()
                .map(requireNonNull(view.topology)::getIncarnation)
                .filter(Incarnation::isClaimed)
                .toList()
            : List.of());
    view.peers.forEach(
        (brokerId, peer) -> {
          if (brokerId != selfId && peer.requestedAtNs() - sinceNs > 0) {
            recordGuardReport(view, peer, placement.replicaIds());
          }
        });
    // A replaced process lacks the promises that were made to its replacement.
    guard.discardReports(sender -> !requireNonNull(view.topology).incarnations().contains(sender));

    describeDisk(view.incarnation, requireNonNull(view.topology)).ifPresent(guard::recordOwnDisk);
    findProof(view.incarnation).ifPresent(proof -> provenTerm = proof.term());
    applyFloor(view.incarnation, log, guard.computeFloor(log, placement, findOwnRecovery(saved)));
  }

  private void applyFloor(Incarnation claim, LogState log, RejoinGuard.@Nullable Floor next) {
    if (next != null && guard.isOutsideGroup() && !log.initialized()) {
      // An incoming replica must not count as a lost disk, and can become a voter once it follows.
      floor = null;
      state = ReplicaState.WAITING;
      sendCommandOnce(new ReplicaCommand.MarkInitialized());
    } else if (next == null
        || log.term() < next.term()
        || !report.applied().isAtLeast(next.entry())) {
      floor = next;
      state = next == null ? ReplicaState.WAITING : ReplicaState.CATCHING_UP;
    } else if (log.initialized()) {
      floor = new RejoinGuard.Floor(next.term(), EntryPosition.NONE, false, next.recovery());
      state = ReplicaState.ACTIVE;
      disks.recordRejoin(group, claim, new RaftPromise(next.term(), next.entry()));
    } else {
      sendCommandOnce(new ReplicaCommand.MarkInitialized());
    }
  }

  private void recordGuardReport(ClusterView view, PeerState peer, List<Integer> placedIds) {
    Incarnation sender = peer.response().incarnation();
    boolean isPlaced = placedIds.contains(sender.brokerId());
    Optional<ReplicaReport> replica = peer.response().sample().findReplica(group);
    Topology savedByPeer = peer.savedTopology();
    if (replica.isEmpty() && !isPlaced) {
      // An incoming replica does not restart if only its own log names it, and nobody could reach
      // the floor that it had reported.
      guard.discardReports(sender::equals);
    } else if (savedByPeer != null
        && savedByPeer.incarnations().contains(view.incarnation)
        && guard.hasRequiredClaims(savedByPeer)) {
      // The peer refuses this process's predecessors for good, so the report covers all they did.
      replica
          .map(ReplicaReport::log)
          .ifPresent(
              log -> guard.recordReport(sender, log, disks.judgePeerDisk(group, peer.response())));
      if (isPlaced && floor == null && placedIds.size() > ClusterConfig.REPLICA_COUNT) {
        replica
            .filter(running -> running.log() != null)
            .ifPresent(
                running ->
                    guard.getObserver().recordReport(peer, running, placedIds.size(), view.nowNs));
      }
    }
  }

  private void startRun(long runId, boolean abandonsLog) {
    state = ReplicaState.STARTING;
    firstLog = null;
    if (abandonsLog) {
      logBeforeTermJump = null;
    }
    floor = null;
    guard = new RejoinGuard(selfId, rejoinMode);
    report = ReplicaReport.ofClosedLog(group, runId, -1, false, "starting");
    sentCommands.clear();
    actions.accept(new ClusterAction.StartReplica(group, runId, abandonsLog));
  }

  private void enterState(ReplicaState newState, long nowNs) {
    state = newState;
    floor = null;
    sinceNs = nowNs;
  }

  private void sendCommandOnce(ReplicaCommand command) {
    if (sentCommands.add(command)) {
      sendCommand(command);
    }
  }

  private void sendCommand(ReplicaCommand command) {
    actions.accept(new ClusterAction.CommandReplica(group, command));
  }
}
