package dev.headstart.workload.replay;

/**
 * Measures how long one of the replayer's producers delays its batches. Not thread-safe.
 *
 * <p>A batch's own delay is the lag of the schedule's thread, the time until an idle producer takes
 * it, and its encoding. Its wait for a busy producer counts in the proportion in which that
 * producer was working, and not waiting for the cluster.
 */
final class ProducerMeter {
  /**
   * When one batch passed through a producer, by the trace's clock.
   *
   * @param encodingUs the part of the time from {@code takenUs} to {@code answeredUs} before
   *     sending
   */
  record Timing(long takenUs, long encodingUs, long answeredUs) {}

  private final OwnDelays delays;
  private long idleSinceUs = Long.MIN_VALUE / 2;
  private double workingShare;

  ProducerMeter(OwnDelays delays) {
    this.delays = delays;
  }

  void recordBatch(BatchQueue.Batch batch, Timing timing) {
    long startUs = Math.max(batch.releasedUs, idleSinceUs);
    long workingUs = Math.max(0, timing.takenUs() - startUs) + timing.encodingUs();
    long queuedUs = startUs - batch.releasedUs;
    delays.addDelay(
        batch.messageCount, batch.scheduleLagUs + workingUs + (long) (workingShare * queuedUs));
    workingShare = Math.min(1, (double) workingUs / Math.max(1, timing.answeredUs() - startUs));
    idleSinceUs = timing.answeredUs();
  }
}
