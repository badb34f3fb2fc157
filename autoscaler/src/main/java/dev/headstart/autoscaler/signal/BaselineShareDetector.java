package dev.headstart.autoscaler.signal;

/** Detects a share of flagged observations above its long-term baseline. Not thread-safe. */
final class BaselineShareDetector {
  private final MovingAverage baselineShare = new MovingAverage(5000);
  private final ShareCusum cusum = new ShareCusum();

  /** Adds one interval, and tests for a rise of the share by at least {@code minRise}. */
  void addObservations(double flaggedCount, double observationCount, double minRise) {
    // The floor keeps a few flagged observations from firing when the baseline has none.
    double expectedShare = Math.min(0.5, 1.25 * baselineShare.getMean() + minRise / 3);
    cusum.addObservations(
        flaggedCount,
        observationCount,
        expectedShare,
        Math.min(0.95, 1.5 * expectedShare + 2 * minRise));
  }

  void learnBaseline(double flaggedCount, double observationCount) {
    if (observationCount > 0) {
      baselineShare.addValue(flaggedCount / observationCount, observationCount);
    }
  }

  double getBaselineShare() {
    return baselineShare.getMean();
  }

  double getStrength() {
    return cusum.getStrength();
  }
}
