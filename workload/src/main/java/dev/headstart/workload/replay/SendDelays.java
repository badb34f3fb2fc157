package dev.headstart.workload.replay;

/**
 * Measures how long the replayer itself delays messages, so that a slow load generator is not taken
 * for a slow cluster. Thread-safe.
 *
 * <p>A batch's own delay is the lag of the schedule's thread, the time until an idle producer takes
 * it, and its encoding. Its wait for a busy producer counts in the proportion in which that
 * producer was working, and not waiting for the cluster.
 */
final class SendDelays {
  /** A delay is reported if it takes more than this fraction of the deadline. */
  private static final int DEADLINE_DIVISOR = 10;

  /**
   * When one batch passed through a producer, by the trace's clock.
   *
   * @param encodingUs the part of the time from {@code takenUs} to {@code answeredUs} before
   *     sending
   */
  record Timing(long takenUs, long encodingUs, long answeredUs) {}

  /** The state of one producer. Not thread-safe. */
  final class ProducerMeter {
    private long idleSinceUs = Long.MIN_VALUE / 2;
    private double workingShare;

    void recordBatch(BatchQueue.Batch batch, Timing timing) {
      long startUs = Math.max(batch.releasedUs, idleSinceUs);
      long workingUs = Math.max(0, timing.takenUs() - startUs) + timing.encodingUs();
      long queuedUs = startUs - batch.releasedUs;
      addDelay(
          batch.messageCount, batch.scheduleLagUs + workingUs + (long) (workingShare * queuedUs));
      workingShare = Math.min(1, (double) workingUs / Math.max(1, timing.answeredUs() - startUs));
      idleSinceUs = timing.answeredUs();
    }
  }

  private final long thresholdUs;
  private long delayedCount;
  private long maxDelayUs;
  private long recentMaxDelayUs;

  SendDelays(long deadlineMs) {
    thresholdUs = deadlineMs * 1000 / DEADLINE_DIVISOR;
  }

  ProducerMeter createMeter() {
    return new ProducerMeter();
  }

  private synchronized void addDelay(int messageCount, long delayUs) {
    maxDelayUs = Math.max(maxDelayUs, delayUs);
    if (delayUs > thresholdUs) {
      delayedCount += messageCount;
      recentMaxDelayUs = Math.max(recentMaxDelayUs, delayUs);
    }
  }

  /** Returns the end of a progress line, which is empty if sending has kept up since the last. */
  synchronized String takeProgressNote() {
    long delayMs = recentMaxDelayUs / 1000;
    recentMaxDelayUs = 0;
    return delayMs == 0 ? "" : "  the replayer's producers are " + delayMs + " ms behind";
  }

  synchronized Measurement.ProducerDelays getTotals() {
    return new Measurement.ProducerDelays(delayedCount, maxDelayUs / 1000);
  }
}
