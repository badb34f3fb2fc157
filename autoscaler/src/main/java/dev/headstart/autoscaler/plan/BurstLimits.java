package dev.headstart.autoscaler.plan;

import dev.headstart.autoscaler.feedback.LearnedValues;
import dev.headstart.autoscaler.feedback.TrafficProfile;
import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.Rate;

/**
 * The bursts that the planner considers possible now. Rates are in messages per second.
 *
 * @param headroom hot capacity to hold above {@code load} in any case
 * @param baseline the part of {@code load} that belongs to no burst
 * @param peakRate the highest total rate of a burst after a warning
 * @param rampMs shortest time in which a burst rises from {@code baseline} to {@code ceiling}
 * @param unwarnedRise the largest rise within 10 s without a warning
 * @param audienceRise the most that the alerted audiences can add in {@code rampMs}
 */
public record BurstLimits(
    double load,
    double headroom,
    double baseline,
    double ceiling,
    double peakRate,
    long rampMs,
    double unwarnedRise,
    double audienceRise) {
  private static final long UNWARNED_RAMP_MS = 20_000;
  private static final double FIRST_HALF_OF_RAMP_HEIGHT = 0.75;
  private static final int RATE_STEP_COUNT = 300;

  /** Returns the configured limits at a steady {@code load}, before anything is measured. */
  public static BurstLimits createExpected(HeadstartConfig headstart, double load) {
    AutoscalerConfig config = headstart.autoscaler();
    double ceiling = headstart.admission().ceiling().perSecond();
    double peakRate = config.maxPeak().map(Rate::perSecond).orElse(ceiling);
    return create(config, LearnedValues.fromConfig(headstart), load, load, load, ceiling, peakRate);
  }

  /** Returns the configured limits, widened by the bursts that have been observed. */
  public static BurstLimits create(
      AutoscalerConfig config,
      LearnedValues learned,
      double load,
      double lastingLoad,
      double baseline,
      double ceiling,
      double peakRate) {
    TrafficProfile traffic = learned.getTrafficOrEmpty();
    return new BurstLimits(
        load,
        config.headroom() * Math.min(load, lastingLoad),
        baseline,
        ceiling,
        Math.min(ceiling, Math.max(peakRate, traffic.peakRate())),
        learned.rampMs() > 0 ? learned.rampMs() : config.minRamp().toMillis(),
        Math.min(ceiling, traffic.estimateUnwarnedRise(config.unwarnedRise() * ceiling)),
        ceiling);
  }

  /**
   * Returns these limits for warned bursts that rise by {@code audienceRate}, of which at most
   * {@code admittedRate} adds to the load. A smaller audience reacts in the same time, and so less
   * steeply, whereas a tenant's ceiling only cuts a ramp off.
   */
  public BurstLimits limitRise(double audienceRate, double admittedRate) {
    return new BurstLimits(
        load,
        headroom,
        baseline,
        ceiling,
        Math.min(peakRate, load + admittedRate),
        rampMs,
        unwarnedRise,
        Math.min(ceiling, audienceRate + Math.max(0, load - baseline)));
  }

  public double getMinHotCapacity() {
    return load + headroom;
  }

  /** The burst adds to any earlier one that is still decaying. */
  DesignBurst createWarnedBurst(long burstRampMs) {
    return new DesignBurst(
        load,
        Math.min(audienceRise, Math.max(0, ceiling - Math.min(load, baseline))),
        peakRate,
        burstRampMs);
  }

  DesignBurst createUnwarnedBurst() {
    return new DesignBurst(
        load, unwarnedRise / FIRST_HALF_OF_RAMP_HEIGHT, ceiling, UNWARNED_RAMP_MS);
  }

  /** Rounds the rates that change with every decision, so that a plan can be reused. */
  BurstLimits roundRates() {
    return new BurstLimits(
        roundRate(Math.min(load, ceiling)),
        roundRate(headroom),
        roundRate(baseline),
        ceiling,
        roundRate(peakRate),
        rampMs,
        roundRate(unwarnedRise),
        roundRate(audienceRise));
  }

  private double roundRate(double rate) {
    return ceiling * Math.rint(rate / ceiling * RATE_STEP_COUNT) / RATE_STEP_COUNT;
  }
}
