package dev.headstart.broker.control.controller;

import dev.headstart.autoscaler.Decision;
import dev.headstart.autoscaler.pool.PoolState;
import dev.headstart.autoscaler.pool.PoolWorker;
import dev.headstart.core.control.AgentReport;
import java.util.Comparator;
import java.util.List;

/**
 * Selects the workers to release in one decision.
 *
 * <p>The autoscaler launches the shortfall, because it does not count missing workers. A worker
 * that has certainly failed is released at once. Any other may be healthy behind a network failure,
 * so it is released only as a surplus: once the fleet is complete without it, or if its replacement
 * needs its slot.
 */
final class ReleasePlanner {
  private final Decision decision;
  private final FleetView fleet;
  private final int maxWorkers;
  private final boolean hasObservedExpiryPeriod;

  /**
   * {@code hasObservedExpiryPeriod} is true after listening to agents for {@link
   * AgentTable#EXPIRY_MS}.
   */
  ReleasePlanner(
      Decision decision, FleetView fleet, int maxWorkers, boolean hasObservedExpiryPeriod) {
    this.decision = decision;
    this.fleet = fleet;
    this.maxWorkers = maxWorkers;
    this.hasObservedExpiryPeriod = hasObservedExpiryPeriod;
  }

  /** Returns the ids of the workers in {@code condition} that are to be released now. */
  List<String> selectReleases(WorkerCondition condition) {
    List<String> ids = fleet.listWorkerIds(condition);
    if (ids.isEmpty()) {
      return ids;
    }
    return switch (condition) {
      case AVAILABLE, UNAVAILABLE -> List.of();
      case EXITED, UNHEALTHY -> ids;
      // They occupy no usable slot. At most maxWorkers of them are kept.
      case AGENT_EXPIRED ->
          selectSurplus(ids, isFleetComplete() ? ids.size() : ids.size() - maxWorkers);
      case SILENT ->
          selectSurplus(ids, areLostWorkersReplaced() ? ids.size() : countMissingSlots());
      case CALL_FAILING ->
          selectSurplus(listSingledOutIds(), areLostWorkersReplaced() ? ids.size() : 0);
    };
  }

  /**
   * Returns the available workers above {@code max_workers}, which remain after replaced workers
   * have returned. The newest idle ones go first.
   */
  List<String> selectExcess() {
    if (fleet.workers().size() <= maxWorkers) {
      return List.of();
    }
    return fleet.workers().stream()
        .sorted(
            Comparator.comparing(
                worker -> worker.state() == PoolState.STARTING || worker.state() == PoolState.WARM))
        .skip(maxWorkers)
        .map(PoolWorker::id)
        .toList();
  }

  private List<String> selectSurplus(List<String> ids, long count) {
    return hasObservedExpiryPeriod ? ids.stream().limit(Math.max(0, count)).toList() : List.of();
  }

  /** A failing call counts against a worker only if another one has become hot since. */
  private List<String> listSingledOutIds() {
    long lastActivationMs =
        fleet.workers().stream()
            .filter(worker -> worker.state() == PoolState.HOT)
            .mapToLong(PoolWorker::stateSinceMs)
            .max()
            .orElse(Long.MIN_VALUE);
    return fleet.intendedWorkers().stream()
        .filter(worker -> worker.condition() == WorkerCondition.CALL_FAILING)
        .filter(worker -> worker.unavailableSinceMs() < lastActivationMs)
        .map(FleetView.IntendedWorker::id)
        .toList();
  }

  /** Returns how many slots of lost workers the target needs, beyond those already released. */
  private long countMissingSlots() {
    if (fleet.countFreeSlots() > 0 || !FleetView.isLaunchLimited(decision)) {
      return 0;
    }
    // The workers' rates differ, so the planner may need more than the mean rate suggests.
    int neededCount = Math.max(FleetView.countTargetWorkers(decision), fleet.workers().size() + 1);
    int targetCount = Math.min(maxWorkers, Math.max(decision.minHotWorkers(), neededCount));
    long slotCount = fleet.agents().stream().mapToLong(AgentReport::slots).sum();
    long lostCount =
        fleet.intendedWorkers().stream().filter(worker -> worker.condition().isLost()).count();
    // Without a hot worker, the silence may be a network failure that ends before any cold start.
    long retainedCount =
        fleet.countWorkers(PoolState.HOT) == 0 ? Math.min(targetCount, slotCount) / 2 : 0;
    return lostCount - Math.max(retainedCount, slotCount - targetCount);
  }

  private boolean areLostWorkersReplaced() {
    return isFleetComplete() && fleet.uncertainCount() == 0;
  }

  private boolean isFleetComplete() {
    return !fleet.isGrowing(decision)
        && (fleet.countFreeSlots() > 0 || fleet.existingCount() >= maxWorkers);
  }
}
