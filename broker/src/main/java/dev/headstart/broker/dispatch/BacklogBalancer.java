package dev.headstart.broker.dispatch;

/**
 * Makes the dispatchers of a saturated fleet behave like one first-in, first-out queue.
 *
 * <p>A worker alternates between brokers, so a lightly loaded broker would keep an empty queue
 * while the whole backlog collects on the hot one. Admission allows a backlog of a fixed time at
 * the fleet's full rate, and a broker with half the traffic would then take twice that time. So
 * each result tells how long other brokers' messages have waited, and a dispatcher defers messages
 * that are younger. Only tasks that are queued on a worker count, so a broker that is frozen or
 * leaves workers idle defers nothing.
 */
final class BacklogBalancer {
  private static final long TOLERANCE_MS = 50;

  /** One shard's long backlog does not make the messages of every other shard late. */
  private static final long MAX_COMPETING_AGE_MS = 1600;

  private static final long ESTIMATE_TIMEOUT_MS = 500;

  /** One task for this many workers is never deferred, so that results keep the estimate fresh. */
  private static final int WORKERS_PER_SAMPLING_TASK = 32;

  private double competingAgeMs;
  private long lastResultMs;

  void recordResult(long reportedAgeMs, int workerCount, long nowMs) {
    double previousMs = getCompetingAgeMs(nowMs);
    double weight = 1.0 / (1 + getSamplingTaskCount(workerCount));
    competingAgeMs =
        previousMs + weight * (Math.min(reportedAgeMs, MAX_COMPETING_AGE_MS) - previousMs);
    lastResultMs = nowMs;
  }

  /** Returns whether messages that have been queued for {@code ageMs} must wait longer. */
  boolean shouldDefer(long ageMs, int outstandingTaskCount, int workerCount, long nowMs) {
    return outstandingTaskCount >= getSamplingTaskCount(workerCount)
        && ageMs + TOLERANCE_MS < getCompetingAgeMs(nowMs);
  }

  private double getCompetingAgeMs(long nowMs) {
    return nowMs - lastResultMs > ESTIMATE_TIMEOUT_MS ? 0 : competingAgeMs;
  }

  private static int getSamplingTaskCount(int workerCount) {
    return Math.max(1, workerCount / WORKERS_PER_SAMPLING_TASK);
  }
}
