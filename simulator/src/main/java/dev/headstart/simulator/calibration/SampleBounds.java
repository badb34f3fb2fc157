package dev.headstart.simulator.calibration;

import java.util.Arrays;
import java.util.stream.DoubleStream;

/**
 * Extrapolates from recorded values to a limit that later nights should not exceed.
 *
 * <p>The margin above the largest value follows the spread of the largest few (Hill's estimator of
 * a Pareto tail). A fixed margin would be too small where one value stands out, and a waste where
 * many reach the same limit.
 */
final class SampleBounds {
  static final int MIN_SAMPLE_COUNT = 8;

  private static final int TAIL_COUNT = 4;
  private static final double TAIL_MULTIPLIER = 2;

  private SampleBounds() {}

  /**
   * Returns an upper limit of positive {@code values}. It is below {@code configuredLimit} only
   * with {@link #MIN_SAMPLE_COUNT} values, and above it only if a value exceeds it by more than
   * {@code tolerance}.
   *
   * @param minMargin the least margin, as a fraction of the largest value
   * @param tolerance the measurement error, as a fraction of {@code configuredLimit}
   */
  static double estimateUpperLimit(
      DoubleStream values, double configuredLimit, double minMargin, double tolerance) {
    double[] sorted = values.sorted().toArray();
    if (sorted.length == 0) {
      return configuredLimit;
    }
    double largest = sorted[sorted.length - 1];
    int thresholdIndex = Math.max(0, sorted.length - 1 - TAIL_COUNT);
    double tailIndex =
        Arrays.stream(sorted, thresholdIndex + 1, sorted.length)
            .map(value -> StrictMath.log(value / sorted[thresholdIndex]))
            .average()
            .orElse(0);
    double limit = largest * Math.max(1 + minMargin, StrictMath.exp(TAIL_MULTIPLIER * tailIndex));
    if (largest > (1 + tolerance) * configuredLimit) {
      return limit;
    }
    boolean clearlyLower =
        sorted.length >= MIN_SAMPLE_COUNT && limit < (1 - tolerance) * configuredLimit;
    return clearlyLower ? limit : configuredLimit;
  }

  /** Applies {@link #estimateUpperLimit} to the reciprocals of positive {@code values}. */
  static double estimateLowerLimit(
      DoubleStream values, double configuredLimit, double minMargin, double tolerance) {
    return 1
        / estimateUpperLimit(
            values.map(value -> 1 / value), 1 / configuredLimit, minMargin, tolerance);
  }
}
