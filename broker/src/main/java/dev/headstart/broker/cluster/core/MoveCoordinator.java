package dev.headstart.broker.cluster.core;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.core.config.ReplicationConfig;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.replica.ReplicaCommand;
import dev.headstart.replication.replica.ReplicaReport;
import java.io.IOException;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts the moves of the groups that this broker leads, one per group at a time. */
final class MoveCoordinator {
  private static final Logger LOG = LoggerFactory.getLogger(MoveCoordinator.class);

  /** Lets every broker's reports show the last move before the next is planned. */
  private static final long DELAY_AFTER_SUCCESS_NS = MILLISECONDS.toNanos(300);

  /** A failed transfer pauses the group, so it is not repeated at once. */
  private static final long DELAY_AFTER_FAILURE_NS = SECONDS.toNanos(5);

  /** Covers the age of the reports, in which a new worker reaches one broker before another. */
  private static final long UNFIT_DELAY_NS = MILLISECONDS.toNanos(400);

  /** Some faults show only on a leader, so a broker that has just handed over may look fit. */
  private static final long RESIGNATION_PERIOD_NS = SECONDS.toNanos(30);

  /** How long a new voter must have been caught up before it leads, to keep the pause short. */
  private static final long FOLLOW_UP_DELAY_NS = SECONDS.toNanos(1);

  /** A move is abandoned if its target fetches, appends and applies nothing for this long. */
  private static final long STALL_TIMEOUT_NS = SECONDS.toNanos(30);

  /** How long other brokers are then preferred as targets. */
  private static final long STALL_PENALTY_NS = SECONDS.toNanos(600);

  /**
   * Lets a command mark all the brokers that it drains, so that none of them receives a replica.
   */
  private static final long DELAY_AFTER_DRAIN_NS = SECONDS.toNanos(2);

  /** The highest counters that a move's target has reported, and when one last rose. */
  private record Progress(long lastIndex, long appliedIndex, long fetchedBytes, long risenAtNs) {}

  /** {@code reply} is null unless an operator asked for the move. */
  private record RunningMove(Move move, @Nullable CompletableFuture<Boolean> reply) {}

  private final ReplicationConfig config;
  private final Consumer<ClusterAction> actions;
  private final Map<GroupId, RunningMove> runningMoves = new LinkedHashMap<>();
  private final Map<Move, Long> followUpTimesNs = new LinkedHashMap<>();
  private final Map<GroupId.Kind, Long> resignationTimesNs = new EnumMap<>(GroupId.Kind.class);
  private final Map<GroupId, Map<Integer, Progress>> progressByGroup = new HashMap<>();
  private final Map<Integer, Long> stallTimesNs = new HashMap<>();
  private Map<GroupId, Long> handoverTimesNs = Map.of();
  private final BurstDeferral deferral;
  private Set<Integer> drainingIds = Set.of();
  private long idleAtNs;

  MoveCoordinator(ReplicationConfig config, Consumer<ClusterAction> actions, long nowNs) {
    this.config = config;
    this.actions = actions;
    deferral = new BurstDeferral(config.maxMoveDelay());
    idleAtNs = nowNs;
  }

  List<Move> listMoves() {
    return runningMoves.values().stream().map(RunningMove::move).toList();
  }

  Set<GroupId.Kind> getResignedKinds() {
    return Set.copyOf(resignationTimesNs.keySet());
  }

  Set<Integer> getStalledIds() {
    return Set.copyOf(stallTimesNs.keySet());
  }

  /** Runs at each tick. {@code own} is this broker's latest sample. */
  void advanceMoves(ClusterView view, BrokerSample own) {
    resignationTimesNs.values().removeIf(timeNs -> view.nowNs - timeNs > RESIGNATION_PERIOD_NS);
    stallTimesNs.values().removeIf(timeNs -> view.nowNs - timeNs > STALL_PENALTY_NS);
    for (Move move : List.copyOf(followUpTimesNs.keySet())) {
      if (view.findReplica(move.toId(), move.group())
          .filter(target -> !target.isCaughtUp())
          .isPresent()) {
        followUpTimesNs.put(move, view.nowNs + FOLLOW_UP_DELAY_NS);
      } else if (view.nowNs - requireNonNull(followUpTimesNs.get(move)) >= 0) {
        followUpTimesNs.remove(move);
        startMove(view, move, null);
      }
    }
    delayAfterDrain(view);
    boolean burstExpected = own.health().burstExpected();
    // A broker that leads nothing also counts the delay, because a drain may give it a group.
    boolean isOverdue = burstExpected && deferral.recordTick(hasRequestedMove(view), view.nowNs);
    if (own.replicas().stream().noneMatch(ReplicaReport::leader)) {
      handoverTimesNs = Map.of();
      return;
    }
    MovePlanner planner = new MovePlanner(view, config);
    startHandovers(view, planner.planUnfitHandovers());
    if (runningMoves.isEmpty() && !isFollowUpDue(view) && view.nowNs - idleAtNs >= 0) {
      planner
          .planMove(burstExpected)
          .or(() -> isOverdue ? planner.planRequestedMove() : Optional.empty())
          .ifPresent(move -> startMove(view, move, null));
    }
    // Ratis gives up on a silent incoming replica only while the group is idle, or with its
    // leadership.
    for (Move move : listMoves()) {
      if (move.changesVoters()
          && (detectStall(view, move) || planner.isTargetUnavailable(move))
          && (!burstExpected || isOverdue)) {
        actions.accept(new ClusterAction.CommandReplica(move.group(), new ReplicaCommand.Resign()));
      }
    }
  }

  void requestMove(ClusterView view, Move move, CompletableFuture<Boolean> reply) {
    if (!startMove(view, move, reply)) {
      rejectRequest(reply, move.group() + " is already moving or has changed its leader");
    } else if (move.kind() == Move.Kind.REPLICA) {
      actions.accept(new ClusterAction.Reply<>(reply, true));
    }
  }

  void completeMove(Move move, @Nullable String failure, int selfId, long nowNs) {
    CompletableFuture<Boolean> reply = requireNonNull(runningMoves.remove(move.group())).reply();
    progressByGroup.remove(move.group());
    idleAtNs = nowNs + (failure == null ? DELAY_AFTER_SUCCESS_NS : DELAY_AFTER_FAILURE_NS);
    if (failure != null) {
      LOG.warn("Cannot move {}: {}", move, failure);
    }
    if (reply == null) {
      return;
    }
    if (failure != null) {
      rejectRequest(reply, failure);
    } else if (move.kind() == Move.Kind.LEADERSHIP) {
      actions.accept(new ClusterAction.Reply<>(reply, true));
    } else {
      followUpTimesNs.put(
          new Move(
              move.group(), move.term(), Move.Kind.LEADERSHIP, selfId, move.toId(), move.reason()),
          nowNs + FOLLOW_UP_DELAY_NS);
    }
  }

  private boolean hasRequestedMove(ClusterView view) {
    MovePlanner planner = new MovePlanner(view, config);
    return planner.isCopying() || planner.planRequestedMove().isPresent();
  }

  private void delayAfterDrain(ClusterView view) {
    Set<Integer> previousIds = drainingIds;
    drainingIds =
        view.findTopology().stream()
            .flatMap(topology -> topology.members().stream())
            .filter(member -> member.state() == Topology.MemberState.DRAINING)
            .map(member -> member.address().id())
            .collect(Collectors.toSet());
    if (!previousIds.containsAll(drainingIds)) {
      idleAtNs = view.nowNs + Math.max(idleAtNs - view.nowNs, DELAY_AFTER_DRAIN_NS);
    }
  }

  /** Rebalancing would take the replica away from a broker that is about to lead it. */
  private boolean isFollowUpDue(ClusterView view) {
    return followUpTimesNs.keySet().stream()
        .anyMatch(
            move ->
                view.findReplica(move.toId(), move.group())
                    .filter(target -> !target.failed())
                    .isPresent());
  }

  private boolean detectStall(ClusterView view, Move move) {
    return move.toIds().stream().anyMatch(toId -> detectStall(view, move.group(), toId));
  }

  private boolean detectStall(ClusterView view, GroupId group, int toId) {
    Map<Integer, Progress> progressById =
        progressByGroup.computeIfAbsent(group, unused -> new HashMap<>());
    Progress progress =
        progressById.computeIfAbsent(toId, unused -> new Progress(-1, -1, 0, view.nowNs));
    ReplicaReport target = view.findReplica(toId, group).orElse(null);
    if (target != null) {
      Progress next =
          new Progress(
              Math.max(progress.lastIndex(), target.getLastEntry().index()),
              Math.max(progress.appliedIndex(), target.applied().index()),
              Math.max(progress.fetchedBytes(), target.fetchedBytes()),
              progress.risenAtNs());
      if (!next.equals(progress)) {
        progress =
            new Progress(next.lastIndex(), next.appliedIndex(), next.fetchedBytes(), view.nowNs);
        progressById.put(toId, progress);
      }
    }
    boolean isStalled = view.nowNs - progress.risenAtNs() > STALL_TIMEOUT_NS;
    if (isStalled && stallTimesNs.put(toId, view.nowNs) == null) {
      LOG.warn("Abandoning the move of {}: broker {} makes no progress", group, toId);
    }
    return isStalled;
  }

  /** An unfit leader stalls its group, so these wait neither for a burst nor for other moves. */
  private void startHandovers(ClusterView view, List<Move> handovers) {
    Map<GroupId, Long> previousTimesNs = handoverTimesNs;
    handoverTimesNs = new HashMap<>();
    for (Move move : handovers) {
      long dueAtNs = previousTimesNs.getOrDefault(move.group(), view.nowNs + UNFIT_DELAY_NS);
      RunningMove running = runningMoves.get(move.group());
      if (view.nowNs - dueAtNs < 0) {
        handoverTimesNs.put(move.group(), dueAtNs);
      } else if (running != null && running.move().changesVoters()) {
        actions.accept(new ClusterAction.CommandReplica(move.group(), new ReplicaCommand.Resign()));
      } else if (startMove(view, move, null)) {
        resignationTimesNs.put(move.group().kind(), view.nowNs);
      }
    }
  }

  /** Returns false if this broker does not lead the group in the move's term, or is moving it. */
  private boolean startMove(
      ClusterView view, Move move, @Nullable CompletableFuture<Boolean> reply) {
    if (view.findReplica(view.getSelfId(), move.group())
            .filter(replica -> replica.leader() && replica.getTerm() == move.term())
            .isEmpty()
        || runningMoves.putIfAbsent(move.group(), new RunningMove(move, reply)) != null) {
      return false;
    }
    LOG.info("Moving {}: {}", move, move.reason());
    actions.accept(new ClusterAction.StartMove(move));
    return true;
  }

  private void rejectRequest(CompletableFuture<Boolean> reply, String reason) {
    actions.accept(new ClusterAction.Reject(reply, new IOException(reason)));
  }
}
