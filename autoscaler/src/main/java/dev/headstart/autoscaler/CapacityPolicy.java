package dev.headstart.autoscaler;

import dev.headstart.autoscaler.feedback.BacklogFeedback;
import dev.headstart.autoscaler.feedback.LearnedValues;
import dev.headstart.autoscaler.forecast.ClusterForecast;
import dev.headstart.autoscaler.forecast.Hedge;
import dev.headstart.autoscaler.forecast.MatchForecast;
import dev.headstart.autoscaler.forecast.Phase;
import dev.headstart.autoscaler.pool.Fleet;
import dev.headstart.autoscaler.pool.PoolState;
import dev.headstart.autoscaler.pool.PoolTarget;
import dev.headstart.autoscaler.pool.ReserveHolds;
import dev.headstart.autoscaler.signal.SignalReading;
import dev.headstart.core.config.AdmissionConfig;
import dev.headstart.core.config.AutoscalerConfig;

/**
 * Chooses the hot and total capacity: hedge on a warning, commit on the onset, follow the load
 * down. The hot target is the largest of several demands, and that demand names the reason. Not
 * thread-safe.
 */
final class CapacityPolicy {
  private static final double DRIFT_DEVIATIONS = 3;
  private static final double SHRINK_TOLERANCE = 0.03;
  // Below this multiple of its baseline rate, the detectors still see a match's warnings.
  private static final double MASKING_RATE_RATIO = 4;

  // A new controller has no rate history, so it cannot see a ramp that is in progress.
  private static final long START_UP_HOLD_MS = 15_000;

  private record Demand(double capacity, String reason) {
    Demand raiseTo(double otherCapacity, String otherReason) {
      return otherCapacity > capacity ? new Demand(otherCapacity, otherReason) : this;
    }
  }

  private final AutoscalerConfig config;
  private final AdmissionConfig admission;
  private final BacklogFeedback feedback;
  private final HedgePolicy hedge;
  private final ReserveHolds holds;
  private double hotTarget;
  private long uptimeMs;
  private long maskedUntilMs = Long.MIN_VALUE;

  CapacityPolicy(AutoscalerConfig config, AdmissionConfig admission, ReserveHolds holds) {
    this.config = config;
    this.admission = admission;
    this.feedback = new BacklogFeedback(admission.deadline().toMillis());
    this.hedge = new HedgePolicy(config, admission);
    this.holds = holds;
  }

  PoolTarget chooseTarget(
      Observation observation,
      ClusterForecast forecast,
      LearnedValues learned,
      Fleet fleet,
      long elapsedMs,
      long nowMs) {
    uptimeMs += elapsedMs;
    RuntimeSettings settings = observation.settings();
    double ceiling = settings.resolveCeiling(admission);
    feedback.addReading(
        observation.backlog(),
        observation.capacityRefusedCount(),
        fleet.getCapacity(PoolState.HOT),
        nowMs);
    holds.advanceTime(
        elapsedMs,
        isMatchLive(observation, forecast, learned),
        forecast.alertAgeMs().isPresent() || feedback.isRefusing(nowMs));

    if (config.hedgeAfterBurst() && forecast.matches().stream().anyMatch(this::isTextMasked)) {
      maskedUntilMs = nowMs + config.maxLead().minus(config.minRamp()).toMillis();
    }

    double peakCapacity =
        FleetSizing.getPeakCapacity(config, ceiling) / (1 - learned.resumeFailureShare());
    Demand demand = findLargestDemand(forecast, learned, ceiling, peakCapacity, nowMs);
    double capacity = Math.min(demand.capacity(), peakCapacity);
    // A resume is billed without scoring, so following every fluctuation costs more than it saves.
    double tolerance = SHRINK_TOLERANCE * Math.min(capacity, forecast.load());
    hotTarget =
        Math.min(peakCapacity, Math.max(capacity, Math.min(hotTarget, capacity + tolerance)));

    int pinnedCount =
        Math.min(config.maxWorkers(), settings.getPinnedWorkerCount(observation.wallClockMs()));
    String reason =
        pinnedCount * learned.workerRate() > hotTarget ? "pinned minimum fleet" : demand.reason();
    boolean shrinkAllowed =
        uptimeMs >= START_UP_HOLD_MS
            && forecast.phase() != Phase.BURST
            && forecast.complete()
            && feedback.allowsShrink();
    return new PoolTarget(
        hotTarget,
        holds.isReserveNeeded() ? peakCapacity : 0,
        Math.max(config.minWorkers(), pinnedCount),
        shrinkAllowed,
        forecast.describePhase() + ": " + reason);
  }

  private Demand findLargestDemand(
      ClusterForecast forecast,
      LearnedValues learned,
      double ceiling,
      double peakCapacity,
      long nowMs) {
    double load = forecast.load();
    double margin =
        Math.max(config.headroom() * load, DRIFT_DEVIATIONS * forecast.driftDeviation());
    Demand demand =
        new Demand(load + margin, "load plus headroom")
            .raiseTo(forecast.forecastRate(), "sustained rise");
    if (forecast.phase() == Phase.BURST) {
      demand =
          demand.raiseTo(
              forecast.forecastRate() * peakCapacity / ceiling + margin,
              "rate forecast one resume delay ahead");
    }
    double baseline =
        forecast.matches().stream().mapToDouble(match -> match.signals().baselineRate()).sum();
    Hedge.Levels levels = new Hedge.Levels(baseline, load, ceiling);
    if (holds.isReserveNeeded()) {
      demand = demand.raiseTo(load + hedge.computeStandingHedge(levels, learned), "standing hedge");
    }
    if (forecast.alertAgeMs().isPresent()) {
      demand =
          demand.raiseTo(
              load + hedge.computeAlertHedge(levels, forecast.alertAgeMs().getAsLong(), learned),
              "hedge against the steepest ramp");
    }
    if (nowMs < maskedUntilMs) {
      demand =
          demand.raiseTo(load + hedge.computeFullHedge(levels, learned), "hedge after a burst");
    }
    if (holds.getCoverHoldMs() > 0 && holds.isReserveNeeded()) {
      demand =
          demand.raiseTo(
              peakCapacity - config.maxWarmWorkers() * learned.workerRate(),
              "cover beyond max_warm_workers");
    }
    demand = demand.raiseTo(feedback.getDrainCapacity(load), "backlog drain");
    return feedback.isRefusing(nowMs)
        ? demand.raiseTo(peakCapacity, "capacity refusals hide the demand")
        : demand;
  }

  private boolean isTextMasked(MatchForecast match) {
    SignalReading reading = match.signals();
    return config.policy() == AutoscalerConfig.Policy.SIGNAL
        && match.phase() == Phase.DECAY
        && reading.rate() > MASKING_RATE_RATIO * reading.baselineRate();
  }

  /**
   * Unknown traffic counts as live, and no event ends a match: a wrong one must not remove cover.
   */
  private static boolean isMatchLive(
      Observation observation, ClusterForecast forecast, LearnedValues learned) {
    long reserveLeadMs = 2 * learned.coldStartMs() + 60_000;
    return forecast.load() > 0
        || !forecast.complete()
        || !observation.events().isEmpty()
        || observation.settings().hasFixtureWithin(reserveLeadMs, observation.wallClockMs());
  }
}
