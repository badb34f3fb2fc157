package dev.headstart.autoscaler.signal;

/**
 * A weighted mean that is exact until its window is full and exponential afterwards, so it has no
 * bias towards an initial value. Not thread-safe.
 */
public final class MovingAverage {
  private final double windowWeight;
  private double totalWeight;
  private double mean;

  public MovingAverage(double windowWeight) {
    this.windowWeight = windowWeight;
  }

  public void addValue(double value) {
    addValue(value, 1);
  }

  public void addValue(double value, double weight) {
    if (weight > 0) {
      totalWeight = Math.min(windowWeight, totalWeight + weight);
      mean += (value - mean) * Math.min(1, weight / totalWeight);
    }
  }

  /** Returns the mean, or 0 before the first value. */
  public double getMean() {
    return mean;
  }

  /** Returns the weight added so far, up to the window's. */
  public double getWeight() {
    return totalWeight;
  }
}
