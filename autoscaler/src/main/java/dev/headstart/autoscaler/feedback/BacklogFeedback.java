package dev.headstart.autoscaler.feedback;

/**
 * Corrects the forecast from the backlog, the latency and refusals. It needs no digest, so it also
 * works when every detector is dead. Not thread-safe.
 */
public final class BacklogFeedback {
  private static final double DRAIN_SECONDS = 5;
  private static final long STALE_AFTER_MS = 3000;
  private static final long REFUSAL_HOLD_MS = 1500;
  // Messages in replication and at workers are unscored without being queued.
  private static final double NORMAL_WAIT_OF_DEADLINE = 0.25;
  private static final double HIGH_WAIT_OF_DEADLINE = 0.5;

  private final long deadlineMs;
  private BacklogReading backlog = BacklogReading.UNKNOWN;
  private double hotCapacity;
  private long refusingUntilMs = Long.MIN_VALUE;

  public BacklogFeedback(long deadlineMs) {
    this.deadlineMs = deadlineMs;
  }

  public void addReading(
      BacklogReading backlog, double capacityRefusedCount, double hotCapacity, long nowMs) {
    this.backlog = backlog;
    this.hotCapacity = hotCapacity;
    if (capacityRefusedCount > 0) {
      refusingUntilMs = nowMs + REFUSAL_HOLD_MS;
    }
  }

  /** Returns whether refusals hide the demand, because each refused producer waits to retry. */
  public boolean isRefusing(long nowMs) {
    return nowMs < refusingUntilMs;
  }

  /**
   * Returns the capacity that scores {@code load} and drains the backlog, or 0 without a backlog.
   * The demand is known to be at most {@code maxDemand}.
   */
  public double getDrainCapacity(double load, double maxDemand) {
    double queuedCount = getQueuedCount();
    if (queuedCount <= 0) {
      return 0;
    }
    // A long wait shows that the hot pool is saturated, whatever the measured load and rates say.
    boolean saturated = backlog.oldestMessageAgeMs() > HIGH_WAIT_OF_DEADLINE * deadlineMs;
    return (saturated ? Math.max(load, Math.min(hotCapacity, maxDemand)) : load)
        + queuedCount / DRAIN_SECONDS;
  }

  /** Returns whether a current reading shows that no messages are queued. */
  public boolean allowsShrink() {
    return !isStale() && getQueuedCount() <= 0;
  }

  public boolean isStale() {
    return backlog.readingAgeMs() > STALE_AFTER_MS;
  }

  private double getQueuedCount() {
    return backlog.messageCount() - hotCapacity * NORMAL_WAIT_OF_DEADLINE * deadlineMs / 1000;
  }
}
