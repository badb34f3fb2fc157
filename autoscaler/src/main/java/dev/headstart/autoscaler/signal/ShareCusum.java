package dev.headstart.autoscaler.signal;

/**
 * A CUSUM test for a rise in the share of flagged observations. Not thread-safe.
 *
 * <p>It sums the log-likelihood ratio of a raised share against the expected share. A fixed window
 * would be too slow for strong signals or too noisy for weak ones; the sum fires after as many
 * observations as the signal's strength requires. It also loses {@code leakPerSecond}, because
 * evidence that takes minutes to accumulate is no warning.
 */
final class ShareCusum {
  private static final double MAX_STRENGTH = 1.5;

  private final double threshold;
  private final double leakPerInterval;
  private double sum;

  ShareCusum(double threshold, double leakPerSecond) {
    this.threshold = threshold;
    this.leakPerInterval = leakPerSecond * TrafficDigest.INTERVAL_MS / 1000;
  }

  void addInterval(
      double flaggedCount, double observationCount, double expectedShare, double raisedShare) {
    sum +=
        flaggedCount * Math.log(raisedShare / expectedShare)
            + (observationCount - flaggedCount) * Math.log((1 - raisedShare) / (1 - expectedShare));
    sum = Math.max(0, Math.min(sum - leakPerInterval, MAX_STRENGTH * threshold));
  }

  /** Returns the sum, normalized so that the test fires at 1. */
  double getStrength() {
    return sum / threshold;
  }
}
