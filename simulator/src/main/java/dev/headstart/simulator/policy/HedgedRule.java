package dev.headstart.simulator.policy;

import dev.headstart.autoscaler.feedback.BacklogFeedback;
import dev.headstart.core.config.AdmissionConfig;
import dev.headstart.simulator.cluster.ClusterMetrics;
import dev.headstart.simulator.traffic.Interval;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The {@code feedback} policy of release 0.1, kept as a fixed baseline. It holds a share of the
 * {@link RampHedge} above the load at all times, and requests the peak fleet at each onset. With
 * {@code standing_hedge} 0 it extrapolates the onset's slope instead.
 */
final class HedgedRule implements ReplicaRule {
  private static final Parameter STANDING_HEDGE =
      Parameter.ofValues(
          "standing_hedge", 0, 0.01, 0.05, 0.1, 0.15, 0.2, 0.25, 0.35, 0.5, 0.6, 0.7, 0.8, 0.9, 1);
  private static final Parameter HEADROOM =
      Parameter.ofValues("headroom", 0.02, 0.1, 0.25, 0.5, 1, 2);
  static final List<Parameter> PARAMETERS = List.of(STANDING_HEDGE, HEADROOM);

  private static final long RAMP_MS = 10_000;
  private static final long REACTION_MS = 1000;
  private static final double MAX_WAIT_OF_DEADLINE = 0.8;
  private static final double DRIFT_DEVIATIONS = 3;
  private static final double SHRINK_TOLERANCE = 0.03;

  private final Map<String, OnsetTracker> trackersByMatch = new LinkedHashMap<>();
  private final BacklogFeedback feedback;
  private final double workerRate;
  private final double openingRate;
  private final double ceiling;
  private final double peakCapacity;
  private final double standingHedge;
  private final double headroom;
  private final long resumeMs;
  private final long maxWaitMs;
  private double targetCapacity;

  HedgedRule(PolicyContext context) {
    AdmissionConfig admission = context.config().admission();
    feedback = new BacklogFeedback(admission.deadline().toMillis());
    workerRate = context.getMachines().workerRate();
    openingRate = context.workload().getOpeningRate();
    ceiling = admission.ceiling().perSecond();
    peakCapacity =
        context.countPeakWorkers()
            * workerRate
            * Math.max(1, context.getValue(ReplicaPolicy.FLEET_CAP, 1));
    standingHedge = context.getValue(STANDING_HEDGE, 0.25);
    headroom = context.getValue(HEADROOM, 0.1);
    resumeMs = context.getResumeDelayMs();
    maxWaitMs = Math.round(MAX_WAIT_OF_DEADLINE * admission.deadline().toMillis());
  }

  @Override
  public double getOpeningReplicas() {
    double margin = Math.max(headroom * openingRate, computeHedge(openingRate, openingRate));
    return Math.min(peakCapacity, openingRate + margin) / workerRate;
  }

  @Override
  public void observeInterval(Interval interval) {
    for (String match : interval.countsByMatch().keySet()) {
      trackersByMatch.computeIfAbsent(
          match, unused -> new OnsetTracker(ceiling, standingHedge > 0));
    }
    trackersByMatch.forEach(
        (match, tracker) ->
            tracker.addRate(
                1000.0 * interval.countMessages(match) / Interval.DURATION_MS,
                interval.startMs() + Interval.DURATION_MS));
    trackersByMatch
        .values()
        .removeIf(tracker -> tracker.rates.getBaselineRate() < 1 && tracker.getLoad() == 0);
  }

  @Override
  public double chooseReplicas(ClusterMetrics metrics, Replicas replicas, long nowMs) {
    double load = 0;
    double baseline = 0;
    double forecast = 0;
    double driftVariance = 0;
    boolean rising = false;
    for (OnsetTracker tracker : trackersByMatch.values()) {
      load += tracker.getLoad();
      baseline += tracker.rates.getBaselineRate();
      forecast += tracker.forecastRate(resumeMs + REACTION_MS, nowMs);
      driftVariance += Math.pow(tracker.rates.getDriftDeviation(), 2);
      rising |= tracker.isRising();
    }
    double hotCapacity = replicas.readyCount() * workerRate;
    double overdueCount = metrics.backlog().messageCount() - hotCapacity * maxWaitMs / 1000;
    feedback.addReading(metrics.backlog(), overdueCount, hotCapacity, nowMs);

    double margin = Math.max(headroom * load, DRIFT_DEVIATIONS * Math.sqrt(driftVariance));
    double capacity = load + Math.max(margin, computeHedge(baseline, load));
    capacity = Math.max(capacity, rising ? forecast * peakCapacity / ceiling + margin : forecast);
    capacity = Math.max(capacity, feedback.getDrainCapacity(load, Double.POSITIVE_INFINITY));
    capacity = feedback.isRefusing(nowMs) ? peakCapacity : Math.min(peakCapacity, capacity);
    targetCapacity =
        Math.max(capacity, Math.min(targetCapacity, capacity + SHRINK_TOLERANCE * load));
    boolean shrinkAllowed = !rising && feedback.allowsShrink();
    return Math.max(targetCapacity / workerRate, shrinkAllowed ? 0 : replicas.requestedCount());
  }

  private double computeHedge(double baseline, double load) {
    return standingHedge == 0
        ? 0
        : standingHedge
            * RampHedge.computeCapacity(
                new RampHedge.Levels(baseline, load, ceiling), RAMP_MS, resumeMs, maxWaitMs);
  }
}
