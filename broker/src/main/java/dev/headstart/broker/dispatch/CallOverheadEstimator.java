package dev.headstart.broker.dispatch;

/**
 * Estimates the part of a task's busy time that does not depend on its size, such as the round trip
 * to a model server. It is the intercept of an exponentially weighted least-squares line. Not
 * thread-safe.
 */
final class CallOverheadEstimator {
  private static final int SAMPLE_COUNT = 2000;
  private static final int MIN_SAMPLE_COUNT = 50;

  /** Sizes that vary by less than this fraction of their mean determine no intercept. */
  private static final double MIN_RELATIVE_DEVIATION = 0.1;

  private int sampleCount;
  private double meanSize;
  private double meanBusyMs;
  private double sizeVariance;
  private double covariance;
  private double overheadMs = Double.POSITIVE_INFINITY;

  /** {@code size} is the message count over the worker's rate, so all workers share one line. */
  void recordTask(double size, double busyMs) {
    sampleCount = Math.min(sampleCount + 1, SAMPLE_COUNT);
    double sizeError = size - meanSize;
    meanSize += sizeError / sampleCount;
    meanBusyMs += (busyMs - meanBusyMs) / sampleCount;
    sizeVariance += (sizeError * (size - meanSize) - sizeVariance) / sampleCount;
    covariance += (sizeError * (busyMs - meanBusyMs) - covariance) / sampleCount;
    if (sampleCount >= MIN_SAMPLE_COUNT
        && Math.sqrt(sizeVariance) > MIN_RELATIVE_DEVIATION * meanSize) {
      overheadMs = Math.max(0, meanBusyMs - meanSize * covariance / sizeVariance);
    }
  }

  /** Returns the latest estimate, or infinity before the first. */
  double getOverheadMs() {
    return overheadMs;
  }
}
