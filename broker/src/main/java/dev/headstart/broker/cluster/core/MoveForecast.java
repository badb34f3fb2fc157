package dev.headstart.broker.cluster.core;

import static java.util.Objects.requireNonNull;

import dev.headstart.core.config.ReplicationConfig;
import dev.headstart.core.membership.ClusterLayout;
import dev.headstart.core.membership.ClusterLayout.BrokerView;
import dev.headstart.core.membership.ClusterLayout.GroupView;
import dev.headstart.core.membership.ClusterLayout.ReplicaView;
import dev.headstart.core.membership.MoveProgress;
import dev.headstart.replication.GroupId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/** Runs the {@link MovePlanner} to its end, to tell what remains and how long it takes. Pure. */
public final class MoveForecast {
  /** Measured without data; see journal/zones-and-growth.md. */
  private static final long REPLICA_MOVE_MS = 1200;

  private static final long LEADER_MOVE_MS = 500;
  private static final long LANE_CHANGE_MS = 400;
  private static final long COPIED_BYTES_PER_MS = 100_000;
  private static final int MAX_MOVES_PER_GROUP = 16;

  private final ClusterView view;
  private final ClusterLayout layout;
  private final ReplicationConfig config;

  public MoveForecast(ClusterView view, ReplicationConfig config) {
    this.view = view;
    this.config = config;
    layout = view.describeLayout();
  }

  /** {@code replicaBytes} returns the size of a group's directory on a broker, or 0. */
  public MoveProgress computeProgress(ToLongBiFunction<GroupId, Integer> replicaBytes) {
    List<Move> moves = listMoves();
    int replicaMoveCount = (int) moves.stream().filter(Move::changesVoters).count();
    long bytes = 0;
    for (Move move : moves.stream().filter(Move::changesVoters).toList()) {
      long groupBytes =
          view.getReplicaIds(move.group()).stream()
              .mapToLong(id -> replicaBytes.applyAsLong(move.group(), id))
              .max()
              .orElse(0);
      for (int toId : move.toIds()) {
        bytes += Math.max(0, groupBytes - replicaBytes.applyAsLong(move.group(), toId));
      }
    }
    int laneChange = LanePlanner.countPendingLanes(view);
    boolean isBlocked = listRunningMoves().isEmpty();
    return new MoveProgress(
        replicaMoveCount,
        bytes,
        moves.size() - replicaMoveCount,
        Math.max(0, laneChange),
        Math.max(0, -laneChange),
        (int) layout.groups().stream().filter(this::isUnsettled).count(),
        computeStableWaitMs(moves, laneChange)
            + replicaMoveCount * REPLICA_MOVE_MS
            + (moves.size() - replicaMoveCount) * LEADER_MOVE_MS
            + Math.abs(laneChange) * LANE_CHANGE_MS
            + bytes / COPIED_BYTES_PER_MS,
        isBlocked
            && isBurstExpected()
            && laneChange <= 0
            && (laneChange < 0
                ? view.countBrokers() > requireNonNull(view.topology).getReplicaCount()
                : new MovePlanner(view, config).planRequestedMove().isPresent()));
  }

  /**
   * Returns the running moves and those that follow, without the balancing that a burst delays
   * indefinitely.
   */
  List<Move> listMoves() {
    List<Move> moves = new ArrayList<>(listRunningMoves());
    List<BrokerView> brokers =
        layout.brokers().stream()
            .map(broker -> broker.reachable() ? broker.withStableMs(Long.MAX_VALUE) : broker)
            .toList();
    Map<String, GroupView> groups = new LinkedHashMap<>();
    layout
        .groups()
        .forEach(
            group ->
                groups.put(
                    group.name(),
                    createStableGroup(group, group.leaderId(), group.getReplicaIds())));
    moves.forEach(
        move ->
            groups.computeIfPresent(
                move.group().toString(), (name, group) -> applyMove(group, move)));
    while (moves.size() < MAX_MOVES_PER_GROUP * groups.size()) {
      MovePlanner planner =
          new MovePlanner(view, new ClusterLayout(brokers, List.copyOf(groups.values())), config);
      Move move =
          (isBurstExpected()
                  ? planner.planMove(true).or(planner::planRequestedMove)
                  : planner.planMove(false))
              .orElse(null);
      if (move == null) {
        break;
      }
      moves.add(move);
      groups.computeIfPresent(move.group().toString(), (name, group) -> applyMove(group, move));
    }
    return moves;
  }

  private boolean isBurstExpected() {
    return view.findSample(view.getSelfId())
        .filter(own -> own.health().burstExpected())
        .isPresent();
  }

  private List<Move> listRunningMoves() {
    return view.listReachableIds().stream()
        .flatMap(id -> requireNonNull(view.peers.get(id)).response().moves().stream())
        .toList();
  }

  /** Lanes wait for stable brokers, and balancing also for stable leaders. */
  private long computeStableWaitMs(List<Move> moves, int laneChange) {
    long stableMs = config.rebalanceAfter().toMillis();
    long brokerWaitMs =
        layout.brokers().stream()
            .filter(BrokerView::reachable)
            .mapToLong(broker -> stableMs - broker.stableMs())
            .max()
            .orElse(0);
    if (laneChange != 0) {
      return Math.max(0, brokerWaitMs);
    }
    if (moves.isEmpty()
        || !listRunningMoves().isEmpty()
        || new MovePlanner(view, config).planMove(false).isPresent()) {
      return 0;
    }
    long leaderAgeMs =
        layout.findGroup(moves.get(0).group().toString()).map(GroupView::leaderAgeMs).orElse(0L);
    return Math.max(0, Math.max(brokerWaitMs, stableMs - leaderAgeMs));
  }

  private boolean isUnsettled(GroupView group) {
    return group.leaderId() == null
        || group.replicas().stream()
            .anyMatch(replica -> replica.problem() != null && view.isReachable(replica.brokerId()));
  }

  private static GroupView applyMove(GroupView group, Move move) {
    return move.changesVoters()
        ? createStableGroup(
            group,
            group.leaderId(),
            move.applyTo(group.getReplicaIds()).orElse(group.getReplicaIds()))
        : createStableGroup(group, move.toId(), group.getReplicaIds());
  }

  private static GroupView createStableGroup(
      GroupView group, @Nullable Integer leaderId, List<Integer> replicaIds) {
    List<ReplicaView> replicas =
        replicaIds.stream()
            .sorted()
            .map(
                id ->
                    group.replicas().stream()
                        .filter(replica -> replica.brokerId() == id)
                        .findAny()
                        .orElse(new ReplicaView(id, 0, null)))
            .toList();
    return new GroupView(
        group.name(), leaderId, group.term(), Long.MAX_VALUE, null, replicas, group.sealed());
  }
}
