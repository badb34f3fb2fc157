package dev.headstart.autoscaler;

import dev.headstart.autoscaler.admission.AdmissionGate;
import dev.headstart.autoscaler.feedback.LearnedValues;
import dev.headstart.autoscaler.forecast.Hedge;
import dev.headstart.core.config.AdmissionConfig;
import dev.headstart.core.config.AutoscalerConfig;

/** Decides which ramp the hedge has to cover, and when. Capacities are in addition to the load. */
final class HedgePolicy {
  private static final long WARNING_DETECTION_MS = 2400;
  // A ramp takes about this long to outgrow its hedge.
  private static final long HEDGE_SATURATION_MS = 3400;
  private static final double FIRST_STAGE_RAMP_MULTIPLIER = 1.8;

  private final AutoscalerConfig config;
  private final long maxWaitMs;

  HedgePolicy(AutoscalerConfig config, AdmissionConfig admission) {
    this.config = config;
    this.maxWaitMs = AdmissionGate.getMaxWaitMs(admission);
  }

  /** Returns the hedge against the steepest ramp. */
  double computeFullHedge(Hedge.Levels levels, LearnedValues learned) {
    return computeHedge(levels, learned.rampMs(), learned.resumeMs(), learned);
  }

  /**
   * Returns the hedge to resume {@code alertAgeMs} into an alert. It grows in stages: a burst peaks
   * at least {@code min_lead} after its warning, so one that begins early ramps slowly.
   */
  double computeAlertHedge(Hedge.Levels levels, long alertAgeMs, LearnedValues learned) {
    long onsetMs = WARNING_DETECTION_MS + alertAgeMs + learned.resumeMs() - HEDGE_SATURATION_MS;
    long rampMs =
        Math.min(
            Math.max(learned.rampMs(), config.minLead().toMillis() - onsetMs),
            Math.round(FIRST_STAGE_RAMP_MULTIPLIER * learned.rampMs()));
    return config.alertHedge() * computeHedge(levels, rampMs, learned.resumeMs(), learned);
  }

  /**
   * Returns the hedge to hold without an alert: {@code standing_hedge}, or what bridges a resume
   * that ends too long after the earliest onset. The latter is 0 at the reference parameters.
   */
  double computeStandingHedge(Hedge.Levels levels, LearnedValues learned) {
    double configured = config.standingHedge() * computeFullHedge(levels, learned);
    if (config.policy() != AutoscalerConfig.Policy.SIGNAL) {
      return configured;
    }
    long slowRampMs = Math.min(2 * config.minRamp().toMillis(), config.minLead().toMillis());
    long earliestOnsetMs = config.minLead().toMillis() - slowRampMs;
    return Math.max(
        configured,
        computeHedge(
            levels,
            slowRampMs,
            WARNING_DETECTION_MS + learned.resumeMs() - earliestOnsetMs,
            learned));
  }

  private double computeHedge(
      Hedge.Levels levels, long rampMs, long bridgeMs, LearnedValues learned) {
    return Hedge.computeCapacity(levels, rampMs, bridgeMs, maxWaitMs)
        / (1 - learned.resumeFailureShare());
  }
}
