package dev.headstart.worker.process;

/**
 * A moving average of messages per second of busy time. A sample's weight follows its duration, so
 * one task that takes 20 times too long shrinks the next task at once, while a short one barely
 * moves the estimate. One thread records; any thread may read.
 */
final class RateEstimator {
  private static final double TIME_CONSTANT_NS = 0.5e9;

  /**
   * Lets the estimate recover from a pause, after which tasks hold a single message. It applies
   * only up to the initial rate, because a very short task can have an arbitrarily high one.
   */
  private static final double RECOVERY_WEIGHT = 0.02;

  /** The initial rate comes from other texts, so it counts as only this much busy time. */
  private static final double INITIAL_BUSY_NS = 5e6;

  private final double initialRatePerSecond;
  private volatile double ratePerSecond;
  private double totalBusyNs = INITIAL_BUSY_NS;

  RateEstimator(double initialRatePerSecond) {
    this.initialRatePerSecond = initialRatePerSecond;
    ratePerSecond = initialRatePerSecond;
  }

  static double computeRate(int messageCount, long busyNs) {
    return messageCount * 1e9 / Math.max(1, busyNs);
  }

  void recordTask(int messageCount, long busyNs) {
    if (messageCount > 0) {
      totalBusyNs += busyNs;
      double weight = Math.max(busyNs / totalBusyNs, 1 - Math.exp(-busyNs / TIME_CONSTANT_NS));
      double previous = ratePerSecond;
      double sample = computeRate(messageCount, busyNs);
      double change = weight * (sample - previous);
      double recovery = RECOVERY_WEIGHT * (Math.min(sample, initialRatePerSecond) - previous);
      ratePerSecond = previous + (recovery > 0 ? Math.max(change, recovery) : change);
    }
  }

  double getRatePerSecond() {
    return ratePerSecond;
  }
}
