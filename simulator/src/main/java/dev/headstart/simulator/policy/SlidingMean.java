package dev.headstart.simulator.policy;

import dev.headstart.simulator.traffic.Interval;

/** The mean of the values of the latest control intervals. */
final class SlidingMean {
  private final double[] values;
  private long addedCount;
  private double sum;

  SlidingMean(long windowMs) {
    values = new double[(int) Math.max(1, windowMs / Interval.DURATION_MS)];
  }

  /** Adds one interval's value and returns the new mean. */
  double addValue(double value) {
    int index = (int) (addedCount++ % values.length);
    sum += value - values[index];
    values[index] = value;
    return sum / Math.min(addedCount, values.length);
  }
}
