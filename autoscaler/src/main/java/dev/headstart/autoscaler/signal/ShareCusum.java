package dev.headstart.autoscaler.signal;

/**
 * A CUSUM test for a rise in the share of flagged observations. Not thread-safe.
 *
 * <p>It sums the log-likelihood ratio of "the share rose by twice {@code minShare}" against "the
 * share is at its baseline". A fixed window would be too slow for strong signals or too noisy for
 * weak ones; the sum fires after as many observations as the signal's strength requires.
 */
final class ShareCusum {
  private static final double THRESHOLD = 10;
  private static final double MAX_STRENGTH = 1.6;

  private final double minShare;
  private final MovingAverage baselineShare = new MovingAverage(5000);
  private double sum;

  ShareCusum(double minShare) {
    this.minShare = minShare;
  }

  void addObservations(double flaggedCount, double observationCount) {
    // The floor keeps a few flagged observations from firing when the baseline has none.
    double nullShare = Math.min(0.5, 1.25 * baselineShare.getMean() + minShare / 3);
    double raisedShare = Math.min(0.95, 1.5 * nullShare + 2 * minShare);
    sum +=
        flaggedCount * Math.log(raisedShare / nullShare)
            + (observationCount - flaggedCount) * Math.log((1 - raisedShare) / (1 - nullShare));
    sum = Math.max(0, Math.min(sum, MAX_STRENGTH * THRESHOLD));
  }

  void learnBaseline(double flaggedCount, double observationCount) {
    if (observationCount > 0) {
      baselineShare.addValue(flaggedCount / observationCount, observationCount);
    }
  }

  /** Returns the part of {@code share} that the baseline does not explain. */
  double getExcessShare(double share) {
    return Math.max(0, share - baselineShare.getMean())
        / Math.max(0.5, 1 - baselineShare.getMean());
  }

  double getStrength() {
    return sum / THRESHOLD;
  }
}
