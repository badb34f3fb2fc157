package dev.headstart.autoscaler.signal;

/**
 * A CUSUM test for a rise in the share of flagged observations. Not thread-safe.
 *
 * <p>It sums the log-likelihood ratio of a raised share against the expected share. A fixed window
 * would be too slow for strong signals or too noisy for weak ones; the sum fires after as many
 * observations as the signal's strength requires.
 */
final class ShareCusum {
  private static final double MAX_STRENGTH = 1.5;

  private final double threshold;
  private double sum;

  ShareCusum(double threshold) {
    this.threshold = threshold;
  }

  void addInterval(
      double flaggedCount, double observationCount, double expectedShare, double raisedShare) {
    sum +=
        flaggedCount * Math.log(raisedShare / expectedShare)
            + (observationCount - flaggedCount) * Math.log((1 - raisedShare) / (1 - expectedShare));
    sum = Math.max(0, Math.min(sum, MAX_STRENGTH * threshold));
  }

  /** Subtracts {@code evidence} from the next interval's log-likelihood ratio. */
  void leakEvidence(double evidence) {
    sum -= evidence;
  }

  void resetSum() {
    sum = 0;
  }

  /** Returns the sum, normalized so that the test fires at 1. */
  double getStrength() {
    return sum / threshold;
  }
}
