package dev.headstart.autoscaler.admission;

import dev.headstart.autoscaler.signal.MovingAverage;
import dev.headstart.autoscaler.signal.TrafficDigest;
import dev.headstart.core.config.AdmissionConfig;
import dev.headstart.core.control.Refusal;
import java.util.List;

/**
 * The cluster's window: unscored messages may not exceed the capacity times the latency budget. Not
 * thread-safe.
 *
 * <p>The capacity is known in two ways, and a batch needs room by both. The fleet's capacity is a
 * prediction, which includes arriving workers and holds before any queue has formed. The drain rate
 * is a measurement, which includes whatever else is slow: disks, brokers' CPUs, or longer texts.
 *
 * <p>A batch's rank, from 0 to 1, closes the end of the window to it. That reserve is small until
 * an overload is certain, because the planner counts on the whole window.
 */
final class AdmissionWindow {
  /** The share of the fleet's budget for rank 0; rank 1 gets all of it, or the next share. */
  private static final double MAX_BUDGET_SHARE = 1.03;

  /** Under a lasting overload the window stays full, so it must leave room for a failover. */
  private static final double OVERLOAD_BUDGET_SHARE = 0.65;

  /** The latency that rank 1 may cause by the drain rate, outside an overload. */
  private static final double LATENCY_OF_DEADLINE = 0.875;

  /** Large batches fill at most this share of the window. */
  private static final double LARGE_BATCH_SHARE = 0.5;

  /** Workers that are busy for less than this share while a queue stands are not its cause. */
  private static final double MIN_SHORTAGE_UTILIZATION = 0.75;

  private static final double SATURATED_UTILIZATION = 0.9;

  private static final long UTILIZATION_WINDOW_MS = 1500;
  private static final long LOOKAHEAD_MS = 500;
  private static final long OVERFLOW_MARGIN_MS = 150;

  private final long deadlineMs;
  private final long allowanceMs;
  private final CapacityModel fleet;
  private final BacklogModel backlog;
  private final QueueBudget budget;
  private final ScoringFrontier frontier = new ScoringFrontier();
  private final LatencyTarget target;
  private final DrainMeter drain;
  private final MovingAverage utilization = new MovingAverage(UTILIZATION_WINDOW_MS);
  private final CountHistory admittedHistory;
  private final CountHistory finishedHistory;
  private double admittedCount;
  private double finishedCount;

  /** Admitted messages that the frontier has not passed, unsaved ones included. */
  private double undrainedCount;

  private long overloadMs;
  private long clusterTimeMs;

  /** Until then, arrivals include batches that were delayed, and predict nothing. */
  private long catchUpEndMs = Long.MIN_VALUE;

  private boolean isEmpty = true;
  private boolean hasHeardOfFleet;
  private boolean isFleetKnown;
  private boolean isOutputBlocked;

  AdmissionWindow(AdmissionConfig config, double workerRate, long nowMs) {
    deadlineMs = config.deadline().toMillis();
    allowanceMs = config.burstAllowance().toMillis();
    fleet = new CapacityModel(workerRate);
    backlog = new BacklogModel(nowMs);
    budget = new QueueBudget(deadlineMs);
    target = new LatencyTarget(deadlineMs, budget.getMaxLatencyMs());
    drain = new DrainMeter(deadlineMs, budget.getMaxLatencyMs(), target);
    admittedHistory = new CountHistory(0, nowMs);
    finishedHistory = new CountHistory(0, nowMs);
    utilization.addValue(1, UTILIZATION_WINDOW_MS);
  }

  /** Returns the room that the fleet's capacity leaves after a batch; negative if it has none. */
  double getFleetRoom(double messageCount, double rank, long waitedMs, long nowMs) {
    if (!isFleetKnown) {
      return Double.POSITIVE_INFINITY;
    }
    double overloadShare =
        Math.min(
            1, Math.max(OVERLOAD_BUDGET_SHARE, target.getTargetMs() / budget.getMaxLatencyMs()));
    double share = interpolate(MAX_BUDGET_SHARE, isOverloaded() ? overloadShare : 1, rank);
    long budgetMs = isOutputBlocked ? 0 : Math.round(share * budget.getMaxBacklogMs()) - waitedMs;
    return computeRoom(predictCount(budgetMs, nowMs), backlog.getMessageCount(nowMs), messageCount);
  }

  /** Like {@link #getFleetRoom}, for the measured drain rate. */
  double getDrainRoom(double messageCount, double rank, long waitedMs, long nowMs) {
    double heavyLatencyMs =
        isPathSuspect()
            ? target.getTargetMs(clusterTimeMs)
            : Math.max(target.getTargetMs(), isOverloaded() ? 0 : LATENCY_OF_DEADLINE * deadlineMs);
    double lightLatencyMs =
        Math.max((double) budget.getMaxLatencyMs(), MAX_BUDGET_SHARE * heavyLatencyMs);
    double latencyMs = interpolate(lightLatencyMs, heavyLatencyMs, rank);
    return computeRoom(
        predictDrainedCount(Math.round(latencyMs) - waitedMs, nowMs), undrainedCount, messageCount);
  }

  /** Returns the size above which a batch would delay all others too much. */
  double getLargeBatchLimit() {
    return isFleetKnown
        ? getLargeBatchWindow(Math.max(fleet.getCapacity(), fleet.getWorkerRate()))
        : Double.POSITIVE_INFINITY;
  }

  /** Returns the room in {@code share} of the part of the window that large batches may fill. */
  double getLargeBatchRoom(double share, long nowMs) {
    if (!isFleetKnown) {
      return Double.POSITIVE_INFINITY;
    }
    return Math.min(
        share * getLargeBatchWindow(fleet.getCapacity()) - backlog.getMessageCount(nowMs),
        share * LARGE_BATCH_SHARE * predictDrainedCount(budget.getMaxLatencyMs(), nowMs)
            - undrainedCount);
  }

  void addMessages(double messageCount, long nowMs) {
    backlog.addMessages(messageCount, nowMs);
    admittedCount += messageCount;
    undrainedCount += messageCount;
    isEmpty &= messageCount == 0;
  }

  void finishMessages(double messageCount) {
    finishedCount += messageCount;
  }

  /** Records a refusal because of the drain rate, which is certain to be an overload. */
  void recordDrainRefusal(long nowMs) {
    drain.recordShortage(!isOverloaded(), nowMs);
    // The overload's own target must not prolong it.
    overloadMs = isOverloaded() ? overloadMs : 2 * allowanceMs;
  }

  /** The end of the window is worth its risk only while it can avoid refusals altogether. */
  void advanceTime(long clusterTimeMs, long nowMs) {
    this.clusterTimeMs = clusterTimeMs;
    long budgetMs = budget.getMaxBacklogMs();
    double count = backlog.getMessageCount(nowMs);
    if (isFleetKnown
        && nowMs >= catchUpEndMs
        && count > predictCount(Math.round(OVERLOAD_BUDGET_SHARE * budgetMs), nowMs)
        && count + backlog.countArrivals(LOOKAHEAD_MS, nowMs)
            > predictCount(LOOKAHEAD_MS + budgetMs + OVERFLOW_MARGIN_MS, nowMs)) {
      overloadMs = 2 * allowanceMs;
    }
  }

  /** Measures the drain rate. The parameters cover all gates. */
  void addProgress(
      List<ShardProgress> shards, double unsavedCount, boolean hasWaitingBatch, long nowMs) {
    // A shard without a leader must not stop the others' traffic for as long as it has none.
    ScoringFrontier.Reading reading =
        frontier.readProgress(
            shards.stream().filter(shard -> shard.ageMs() <= deadlineMs).toList(), nowMs);
    admittedHistory.addSample(admittedCount, nowMs);
    long unsavedSinceMs = admittedHistory.findTimeMs(admittedCount - unsavedCount);
    if (hasWaitingBatch || nowMs - unsavedSinceMs > DrainMeter.PERIOD_MS) {
      catchUpEndMs = nowMs + 4 * LOOKAHEAD_MS;
    }
    // What was saved since the shards were read is in neither count, and as much may have drained.
    long ageMs = Math.min(reading.ageMs(), DrainMeter.PERIOD_MS);
    finishedHistory.addSample(finishedCount, nowMs);
    finishedHistory.discardBefore(nowMs - DrainMeter.PERIOD_MS);
    double savedCount = finishedCount - finishedHistory.getCountAt(nowMs - ageMs);
    isEmpty = unsavedCount + reading.pendingCount() + savedCount <= 0;
    double drainedCount = hasDrainRate() ? drain.getRate() * ageMs / 1000 : savedCount;
    undrainedCount = unsavedCount + Math.max(0, reading.pendingCount() + savedCount - drainedCount);
    // Messages drain in about the order of their admission, so one stuck save is no queue.
    double count = unsavedCount + reading.pendingCount() + savedCount;
    // The peers' counts lag, so the very oldest message could seem to precede a pause.
    double errorCount = Math.min(count / 20, 3 * AdmissionGate.NOTICE_SECONDS * getCapacity());
    long oldestMs = admittedHistory.findTimeMs(admittedCount - count + errorCount);
    admittedHistory.discardBefore(oldestMs);
    drain.addReading(
        reading,
        reading.pendingCount() + unsavedCount,
        Math.max(reading.lagMs(), nowMs - ageMs - oldestMs),
        hasWaitingBatch || overloadMs > 0,
        isPathSuspect(),
        fleet.getCapacity(),
        nowMs);
  }

  /** Ends a report interval of {@code durationMs}. */
  void finishInterval(GateTable gates, boolean isAboveCeiling, long durationMs, long nowMs) {
    List<AdmissionReport> reports = gates.listReports();
    // A broker that is cut off from the workers still forwards batches to leaders that are not.
    int workerCount =
        reports.stream().mapToInt(AdmissionReport::connectedWorkerCount).max().orElseThrow();
    fleet.setConnectedWorkerCount(workerCount);
    // A broker that has just started has heard of no worker, which does not mean that none runs.
    hasHeardOfFleet |= reports.size() > 1 || workerCount > 0;
    isFleetKnown = hasHeardOfFleet;
    backlog.setCapacity(fleet.getCapacity(), nowMs);
    gates.correctBacklog(backlog, nowMs);
    List<PipelineReading> readings = reports.stream().map(AdmissionReport::pipeline).toList();
    isOutputBlocked = readings.stream().anyMatch(PipelineReading::outputBlocked);
    // A slowdown's queue is no overhead of the path.
    boolean isSlowdown =
        getShortResource() == Refusal.Resource.BROKERS
            || (drain.hasShortage(nowMs) && overloadMs > 0);
    if (isSlowdown && drain.isQueueStanding()) {
      budget.skipReadings();
    } else {
      budget.addReadings(readings, gates.getBacklogCount(), fleet.getCapacity());
    }
    long stepMs = Math.min(durationMs, TrafficDigest.INTERVAL_MS);
    if ((drain.isQueueStanding() || isOverloaded()) && workerCount > 0) {
      utilization.addValue(
          gates.sumRates(report -> report.pipeline().workerBusyMs()) / 1000 / workerCount,
          (double) stepMs);
    } else if (!hasDrainRate() || workerCount == 0) {
      utilization.addValue(1, UTILIZATION_WINDOW_MS);
    }
    boolean isRefusing =
        isAboveCeiling
            || gates.sumRates(report -> report.getRefusedCount(Refusal.Reason.CAPACITY)) > 0;
    overloadMs =
        Math.max(0, Math.min(overloadMs + (isRefusing ? stepMs : -stepMs), 2 * allowanceMs));
  }

  void correctBacklog(GateTable gates, long nowMs) {
    gates.correctBacklog(backlog, nowMs);
  }

  void setOutlook(CapacityOutlook outlook, long nowMs) {
    fleet.setOutlook(outlook, nowMs);
    hasHeardOfFleet = true;
  }

  Refusal.Resource getShortResource() {
    return utilization.getMean() < MIN_SHORTAGE_UTILIZATION && !isOutputBlocked
        ? Refusal.Resource.BROKERS
        : Refusal.Resource.WORKERS;
  }

  /** Returns whether refusals have outlasted the burst allowance, or are certain to come. */
  boolean isOverloaded() {
    return overloadMs > allowanceMs;
  }

  boolean isEmpty() {
    return isEmpty;
  }

  boolean hasRefusedRecently() {
    return overloadMs > 0;
  }

  boolean isOutputBlocked() {
    return isOutputBlocked;
  }

  boolean hasDrainRate() {
    return Double.isFinite(drain.getRate());
  }

  double getFleetCapacity() {
    return fleet.getCapacity();
  }

  /** Returns messages per second. */
  double getCapacity() {
    return Math.min(fleet.getCapacity(), drain.getRate());
  }

  long getMaxWaitMs() {
    return budget.getMaxWaitMs();
  }

  /** Describes the limit that leaves less room. */
  WindowStatus getStatus(double waitingCount, long nowMs) {
    boolean isDrainLimited = getDrainRoom(0, 1, 0, nowMs) < getFleetRoom(0, 1, 0, nowMs);
    double count = isDrainLimited ? undrainedCount : backlog.getMessageCount(nowMs);
    double room = Math.min(getDrainRoom(0, 1, 0, nowMs), getFleetRoom(0, 1, 0, nowMs));
    return new WindowStatus(
        Double.isFinite(room) ? Math.max(0, count + room) : 0, count, getCapacity(), waitingCount);
  }

  /** Busy workers prove that the window is large enough for the path. */
  private boolean isPathSuspect() {
    return isOverloaded() && utilization.getMean() < SATURATED_UTILIZATION;
  }

  private double getLargeBatchWindow(double messagesPerSecond) {
    return LARGE_BATCH_SHARE * messagesPerSecond * budget.getMaxBacklogMs() / 1000;
  }

  private double predictCount(long durationMs, long nowMs) {
    return durationMs <= 0 ? 0 : fleet.predictScoredCount(nowMs, nowMs + durationMs);
  }

  /** The drain rate grows with the fleet, unless the brokers have proved to be its limit. */
  private double predictDrainedCount(long durationMs, long nowMs) {
    if (isFleetKnown && drain.isStalled()) {
      return 0;
    }
    if (!hasDrainRate()) {
      // A stall gives no rate, but no path is faster than its fleet.
      return drain.isQueueStanding() && isFleetKnown
          ? predictCount(durationMs, nowMs)
          : Double.POSITIVE_INFINITY;
    }
    return drain.getFleetCapacity() == 0
            || (drain.hasShortage(nowMs) && getShortResource() == Refusal.Resource.BROKERS)
        ? drain.getRate() * Math.max(0, durationMs) / 1000
        : drain.getRate() * predictCount(durationMs, nowMs) / drain.getFleetCapacity();
  }

  /** A batch counts for at most half of the window, or a larger one could never be admitted. */
  private static double computeRoom(double size, double unscoredCount, double messageCount) {
    return size <= 0
        ? Double.NEGATIVE_INFINITY
        : size - unscoredCount - Math.min(messageCount, size / 2);
  }

  private static double interpolate(double first, double last, double fraction) {
    return first + (last - first) * fraction;
  }
}
