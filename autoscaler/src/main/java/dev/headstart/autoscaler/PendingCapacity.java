package dev.headstart.autoscaler;

import dev.headstart.autoscaler.admission.CapacityOutlook;
import dev.headstart.autoscaler.feedback.DelayEstimator;
import dev.headstart.autoscaler.feedback.LearnedValues;
import dev.headstart.autoscaler.function.FunctionDecision;
import dev.headstart.autoscaler.pool.Fleet;
import dev.headstart.autoscaler.pool.PoolState;
import dev.headstart.autoscaler.pool.PoolWorker;
import dev.headstart.core.config.WarmTier;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * When the starting and resuming workers are expected to score.
 *
 * @param overdueCapacity capacity whose resume has taken so long that it is no longer counted
 * @param failedWorkers workers whose resume has timed out, and is not merely as slow as the others
 */
record PendingCapacity(
    CapacityOutlook outlook, double overdueCapacity, List<PoolWorker> failedWorkers) {

  private static final long ARRIVAL_RESOLUTION_MS = 50;
  private static final long ARRIVAL_TOLERANCE_MS = 750;
  private static final long OVERDUE_AFTER_MS = 2000;

  /** Returns the outlook with the instances of {@code functions}. */
  CapacityOutlook addFunctions(FunctionDecision functions, double textSpeedup) {
    List<CapacityOutlook.Arrival> arrivals = new ArrayList<>(outlook.arrivals());
    for (CapacityOutlook.Arrival arrival : functions.arrivals()) {
      arrivals.add(
          new CapacityOutlook.Arrival(arrival.delayMs(), textSpeedup * arrival.capacity()));
    }
    arrivals.sort(Comparator.comparingLong(CapacityOutlook.Arrival::delayMs));
    return new CapacityOutlook(
        outlook.workerRate(),
        outlook.hotWorkerCount(),
        arrivals,
        textSpeedup * functions.status().capacity());
  }

  /** The outlook is for the current texts, which score {@code textSpeedup} times as fast. */
  static PendingCapacity estimate(
      Fleet fleet, LearnedValues learned, DelayEstimator delays, double textSpeedup, long nowMs) {
    List<PoolWorker> failedWorkers = new ArrayList<>();
    Map<Long, Double> capacityByDelay = new TreeMap<>();
    double overdueCapacity = 0;
    for (PoolState state : List.of(PoolState.STARTING, PoolState.RESUMING)) {
      boolean resuming = state == PoolState.RESUMING;
      for (PoolWorker worker : fleet.getWorkers(state)) {
        WarmTier tier = fleet.getTier(worker);
        boolean hanging = resuming && learned.isHanging(tier);
        long resumeMs = hanging ? tier.resume().toMillis() : learned.getResumeMs(tier);
        long ageMs = nowMs - delays.getResumeStartMs(worker);
        long delayMs = (resuming ? resumeMs : learned.coldStartMs()) - ageMs;
        if (!hanging && delayMs >= -ARRIVAL_TOLERANCE_MS) {
          capacityByDelay.merge(
              Math.max(0, delayMs) / ARRIVAL_RESOLUTION_MS * ARRIVAL_RESOLUTION_MS,
              fleet.getRate(worker) * (resuming ? 1 - learned.resumeFailureShare() : 1),
              Double::sum);
        } else if (hanging || (resuming && -delayMs > OVERDUE_AFTER_MS + resumeMs / 2)) {
          overdueCapacity += fleet.getRate(worker);
          if (ageMs > LearnedValues.computeTimeoutMs(resumeMs)
              && (hanging || delays.isOvertaken(worker) || ageMs > learned.coldStartMs())) {
            failedWorkers.add(worker);
          }
        }
      }
    }
    List<CapacityOutlook.Arrival> arrivals = new ArrayList<>();
    capacityByDelay.forEach(
        (delayMs, capacity) ->
            arrivals.add(new CapacityOutlook.Arrival(delayMs, textSpeedup * capacity)));
    int hotCount = fleet.getCount(PoolState.HOT);
    double workerRate =
        hotCount == 0 ? learned.workerRate() : fleet.getCapacity(PoolState.HOT) / hotCount;
    return new PendingCapacity(
        new CapacityOutlook(textSpeedup * workerRate, hotCount, arrivals),
        overdueCapacity,
        failedWorkers);
  }
}
