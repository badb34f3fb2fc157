package dev.headstart.autoscaler.forecast;

/**
 * Keeps a match's load at its earlier value while the rate dips faster than a burst decays. Rates
 * are in messages per second. Not thread-safe.
 *
 * <p>It covers the gradual and partial pauses that {@link GapFilter} must not fill: noise can look
 * the same, and a filled rate would delay the detection of an onset.
 */
final class DipHold {
  // A decay with a half-life of 5 s falls to this share of its 2 s mean.
  private static final double DIP_RATIO = 0.85;
  private static final double RECOVERY_RATIO = (1 + DIP_RATIO) / 2;
  // Frequent flushes have a noise margin above their rate, which would hide a complete pause.
  private static final double MAX_MARGIN_OF_RATE = 0.9;

  private double heldRate;
  private long startMs;
  private boolean wasFalling;

  /**
   * Adds one interval's {@code rate}.
   *
   * @param meanRate the mean of the last 2 s, without a rise that may be a brief spike
   * @param noiseMargin the largest fall that noise explains
   */
  void addRate(double rate, double meanRate, double noiseMargin, long nowMs) {
    // A needless hold costs little, so half of the margin is enough.
    double margin = Math.min(noiseMargin / 2, MAX_MARGIN_OF_RATE * meanRate);
    boolean falling = rate < Math.min(DIP_RATIO * meanRate, meanRate - margin);
    // A hold that began with noise is renewed, or else it could expire during a pause.
    if (falling && !wasFalling && meanRate >= RECOVERY_RATIO * heldRate) {
      heldRate = Math.max(heldRate, meanRate);
      startMs = nowMs;
    } else if (Math.min(rate, meanRate) >= RECOVERY_RATIO * heldRate
        || nowMs - startMs > GapFilter.MAX_GAP_MS) {
      heldRate = 0;
    }
    wasFalling = falling;
  }

  /** Returns the rate before the current dip, or 0 without one. */
  double getHeldRate() {
    return heldRate;
  }
}
