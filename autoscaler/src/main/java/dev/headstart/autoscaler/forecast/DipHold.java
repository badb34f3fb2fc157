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
    boolean falling = rate < Math.min(DIP_RATIO * meanRate, meanRate - noiseMargin / 2);
    if (heldRate == 0 && falling && !wasFalling) {
      heldRate = meanRate;
      startMs = nowMs;
    } else if (Math.min(rate, meanRate) >= (1 + DIP_RATIO) / 2 * heldRate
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
