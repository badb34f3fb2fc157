package dev.headstart.autoscaler;

import dev.headstart.autoscaler.admission.CapacityOutlook;
import dev.headstart.autoscaler.feedback.LearnedValues;
import dev.headstart.autoscaler.pool.Fleet;
import dev.headstart.autoscaler.pool.PoolAction;
import dev.headstart.autoscaler.pool.PoolState;
import dev.headstart.autoscaler.pool.PoolTarget;
import dev.headstart.autoscaler.pool.PoolWorker;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * When the starting and resuming workers are expected to score.
 *
 * @param overdueCapacity capacity whose resume has taken so long that it is no longer counted
 * @param failedWorkerIds workers that are still resuming long after a later resume has completed
 */
record PendingCapacity(
    CapacityOutlook outlook, double overdueCapacity, List<String> failedWorkerIds) {
  private static final long FAILED_AFTER_MS = 10_000;
  private static final long ARRIVAL_RESOLUTION_MS = 50;
  private static final long ARRIVAL_TOLERANCE_MS = 750;
  private static final long OVERDUE_AFTER_MS = 2000;

  static PendingCapacity estimate(
      Fleet fleet, LearnedValues learned, long latestCompletedResumeStartMs, long nowMs) {
    List<String> failedWorkerIds = new ArrayList<>();
    Map<Long, Double> capacityByDelay = new TreeMap<>();
    double overdueCapacity = 0;
    for (PoolState state : List.of(PoolState.STARTING, PoolState.RESUMING)) {
      boolean resuming = state == PoolState.RESUMING;
      for (PoolWorker worker : fleet.getWorkers(state)) {
        long delayMs =
            worker.stateSinceMs() + (resuming ? learned.resumeMs() : learned.coldStartMs()) - nowMs;
        if (delayMs >= -ARRIVAL_TOLERANCE_MS) {
          capacityByDelay.merge(
              Math.max(0, delayMs) / ARRIVAL_RESOLUTION_MS * ARRIVAL_RESOLUTION_MS,
              fleet.getRate(worker) * (resuming ? 1 - learned.resumeFailureShare() : 1),
              Double::sum);
        } else if (resuming && -delayMs > OVERDUE_AFTER_MS + learned.resumeMs() / 2) {
          overdueCapacity += fleet.getRate(worker);
          if (-delayMs > FAILED_AFTER_MS + learned.resumeMs()
              && worker.stateSinceMs() <= latestCompletedResumeStartMs) {
            failedWorkerIds.add(worker.id());
          }
        }
      }
    }
    List<CapacityOutlook.Arrival> arrivals = new ArrayList<>();
    capacityByDelay.forEach(
        (delayMs, capacity) -> arrivals.add(new CapacityOutlook.Arrival(delayMs, capacity)));
    int hotCount = fleet.getCount(PoolState.HOT);
    double workerRate =
        hotCount == 0 ? learned.workerRate() : fleet.getCapacity(PoolState.HOT) / hotCount;
    return new PendingCapacity(
        new CapacityOutlook(workerRate, hotCount, arrivals), overdueCapacity, failedWorkerIds);
  }

  /**
   * Returns {@code actions} and the termination of the failed workers, which are billed in full.
   */
  List<PoolAction> appendTerminations(List<PoolAction> actions) {
    if (failedWorkerIds.isEmpty()) {
      return actions;
    }
    List<PoolAction> extended = new ArrayList<>(actions);
    extended.add(
        new PoolAction(
            PoolAction.Type.TERMINATE,
            failedWorkerIds.size(),
            failedWorkerIds,
            "the resume timed out"));
    return extended;
  }

  /** Raises {@code target} so that other workers replace the overdue ones. */
  PoolTarget compensateOverdue(PoolTarget target) {
    double hotCapacity =
        Math.min(
            target.hotCapacity() + overdueCapacity,
            Math.max(target.hotCapacity(), target.totalCapacity()));
    return new PoolTarget(
        hotCapacity,
        target.totalCapacity(),
        target.minHotWorkers(),
        target.shrinkAllowed(),
        target.reason());
  }
}
