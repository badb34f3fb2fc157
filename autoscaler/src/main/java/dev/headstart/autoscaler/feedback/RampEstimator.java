package dev.headstart.autoscaler.feedback;

/**
 * Learns the shortest ramp to the ceiling. A burst steeper than {@code min_ramp} shortens the
 * estimate at once; each shallower burst moves it a fifth of the way back, never beyond {@code
 * min_ramp}. Not thread-safe.
 */
public final class RampEstimator {
  private static final int RECOVERY_BURST_COUNT = 5;

  private final long configuredRampMs;
  private long rampMs;

  public RampEstimator(long configuredRampMs) {
    this.configuredRampMs = configuredRampMs;
    this.rampMs = configuredRampMs;
  }

  public void restoreRamp(long savedRampMs) {
    rampMs = savedRampMs > 0 ? Math.min(configuredRampMs, savedRampMs) : configuredRampMs;
  }

  /**
   * Records that a burst rose by {@code ceilingFraction} of the ceiling within {@code durationMs}.
   */
  public void recordRise(double ceilingFraction, long durationMs) {
    // Inverts the design ramp of the hedge: fraction = 1 - (1 - duration / ramp)^2.
    double observedRampMs = durationMs / (1 - Math.sqrt(1 - Math.min(1, ceilingFraction)));
    long recoveredRampMs = rampMs + (configuredRampMs - rampMs) / RECOVERY_BURST_COUNT;
    rampMs = Math.min(Math.round(observedRampMs), recoveredRampMs);
  }

  /** Returns the estimate, or 0 if it is only {@code min_ramp}, which a restart may change. */
  public long getObservedRampMs() {
    return rampMs + RECOVERY_BURST_COUNT < configuredRampMs ? rampMs : 0;
  }

  public long getRampMs() {
    return rampMs;
  }
}
