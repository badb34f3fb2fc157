package dev.headstart.autoscaler.forecast;

import dev.headstart.autoscaler.signal.TrafficDigest;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;

/**
 * Detects a pause of some or all producers from one-second means, in which frequent flushes cancel
 * out. Their noise hides it from {@link GapFilter} and {@link DipHold}, which test single
 * intervals. Rates are in messages per second. Not thread-safe.
 */
final class ProducerPauseDetector {
  private static final int INTERVALS_PER_SECOND = (int) (1000 / TrafficDigest.INTERVAL_MS);
  private static final int REFERENCE_INTERVALS = 3 * INTERVALS_PER_SECOND;
  // A decay with a half-life of 5 s keeps 87% of its rate in a second.
  private static final double FALL_RATIO = 0.85;
  private static final double MARGIN_OF_SPREAD = 0.75;
  private static final double RECOVERY_RATIO = 0.9;

  // Newest first. The reference begins a second ago, so that it has none of the fall.
  private final double[] means = new double[INTERVALS_PER_SECOND + REFERENCE_INTERVALS];
  private double pausedRate;
  private long startMs;

  /**
   * Adds one interval.
   *
   * @param meanRate the mean of the last second
   * @param maxLastingRate an upper bound that excludes a rise that may be a brief spike
   */
  void addRate(double meanRate, double maxLastingRate, long nowMs) {
    System.arraycopy(means, 0, means, 1, means.length - 1);
    means[0] = meanRate;
    DoubleSummaryStatistics reference =
        Arrays.stream(means, INTERVALS_PER_SECOND, means.length).summaryStatistics();
    if (pausedRate == 0) {
      // The margin grows with the noise that the means still have.
      double noiseMargin = MARGIN_OF_SPREAD * (reference.getAverage() - reference.getMin());
      if (meanRate < FALL_RATIO * Math.min(reference.getMin() - noiseMargin, maxLastingRate)) {
        pausedRate = Math.min(reference.getAverage(), maxLastingRate);
        startMs = nowMs;
      }
    } else if (nowMs - startMs > GapFilter.MAX_GAP_MS || hasRecovered(nowMs)) {
      pausedRate = 0;
    }
  }

  private boolean hasRecovered(long nowMs) {
    int intervalCount = 2 * INTERVALS_PER_SECOND;
    return nowMs - startMs >= intervalCount * TrafficDigest.INTERVAL_MS
        && Arrays.stream(means, 0, intervalCount).average().orElseThrow()
            >= RECOVERY_RATIO * pausedRate;
  }

  /** Returns the rate before the current pause, or 0 without one. */
  double getPausedRate() {
    return pausedRate;
  }
}
