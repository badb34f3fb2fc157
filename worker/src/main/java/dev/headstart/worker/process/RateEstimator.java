package dev.headstart.worker.process;

/**
 * A moving average of messages per second of busy time. A sample's weight follows its duration, so
 * one task that takes 20 times too long shrinks the next task at once, while a short one barely
 * moves the estimate. One thread records; any thread may read.
 */
final class RateEstimator {
  private static final double TIME_CONSTANT_NS = 0.5e9;

  /** Lets the estimate recover from a pause, after which tasks hold a single message. */
  private static final double MIN_WEIGHT = 0.02;

  private volatile double ratePerSecond;

  RateEstimator(double initialRatePerSecond) {
    ratePerSecond = initialRatePerSecond;
  }

  static double computeRate(int messageCount, long busyNs) {
    return messageCount * 1e9 / Math.max(1, busyNs);
  }

  void recordTask(int messageCount, long busyNs) {
    if (messageCount > 0) {
      double weight = Math.max(MIN_WEIGHT, 1 - Math.exp(-busyNs / TIME_CONSTANT_NS));
      double previous = ratePerSecond;
      ratePerSecond = previous + weight * (computeRate(messageCount, busyNs) - previous);
    }
  }

  double getRatePerSecond() {
    return ratePerSecond;
  }
}
