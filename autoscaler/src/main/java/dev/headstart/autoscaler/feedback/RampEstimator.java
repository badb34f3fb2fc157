package dev.headstart.autoscaler.feedback;

/**
 * Learns the shortest ramp to the ceiling. A burst steeper than {@code min_ramp} shortens the
 * estimate, and only time moves it back: a small burst says nothing about the next large one. Not
 * thread-safe.
 */
public final class RampEstimator {
  private final long configuredRampMs;
  private double rampMs;

  public RampEstimator(long configuredRampMs) {
    this.configuredRampMs = configuredRampMs;
    this.rampMs = (double) configuredRampMs;
  }

  public void restoreRamp(long savedRampMs) {
    rampMs =
        (double) (savedRampMs > 0 ? Math.min(configuredRampMs, savedRampMs) : configuredRampMs);
  }

  /** Records that a burst rose by {@code ceilingFraction} of the ceiling in {@code durationMs}. */
  public void recordRise(double ceilingFraction, long durationMs) {
    // Inverts the design ramp of the hedge: fraction = 1 - (1 - duration / ramp)^2.
    rampMs = Math.min(rampMs, durationMs / (1 - Math.sqrt(1 - Math.min(1, ceilingFraction))));
  }

  public void advanceTime(long elapsedMs) {
    rampMs = HalfLife.SEASON.decayValue(rampMs, (double) configuredRampMs, elapsedMs);
  }

  /** Returns the estimate, or 0 if it is only {@code min_ramp}, which a restart may change. */
  public long getObservedRampMs() {
    return getRampMs() < configuredRampMs ? getRampMs() : 0;
  }

  /** Rounds to 100 ms, so that ageing does not invalidate the cached plans. */
  public long getRampMs() {
    return 100 * Math.round(rampMs / 100);
  }
}
