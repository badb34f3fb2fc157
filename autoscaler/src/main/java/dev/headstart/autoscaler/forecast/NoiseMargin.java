package dev.headstart.autoscaler.forecast;

import java.util.Arrays;

/**
 * The largest fall of a match's unfiltered rate that noise explains, in messages per second. Not
 * thread-safe.
 *
 * <p>It is a multiple of a low quantile of the recent changes between intervals, which pauses and
 * regular flushes do not move.
 */
final class NoiseMargin {
  // The lower tercile of a normal variable's magnitude is 0.43 standard deviations.
  private static final double MARGIN_OF_TERCILE = 10;

  private final double[] changes = new double[60];
  private long intervalCount;
  private double previousRate;

  /** Adds one interval's {@code rate}, and returns the margin. */
  double updateMargin(double rate) {
    changes[(int) (intervalCount++ % changes.length)] = Math.abs(rate - previousRate);
    previousRate = rate;
    double[] sorted = Arrays.copyOf(changes, (int) Math.min(intervalCount, changes.length));
    Arrays.sort(sorted);
    return MARGIN_OF_TERCILE * sorted[sorted.length / 3];
  }
}
