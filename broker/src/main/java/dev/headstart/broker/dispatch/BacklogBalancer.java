package dev.headstart.broker.dispatch;

import dev.headstart.core.task.TaskResult;
import java.time.Duration;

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
  private static final double MAX_COMPETING_AGE_OF_DEADLINE = 0.9;

  private static final long ESTIMATE_TIMEOUT_MS = 500;
  private static final long BUSY_WORKER_QUEUED_MICROS = 10_000;

  /**
   * While deferring, one task for this many workers keeps the estimate fresh. It holds one message,
   * or on a small fleet it would carry all of the broker's traffic.
   */
  private static final int WORKERS_PER_SAMPLING_TASK = 32;

  private final double maxCompetingAgeMs;
  private double competingAgeMs;
  private long lastResultMs;

  BacklogBalancer(Duration deadline) {
    maxCompetingAgeMs = MAX_COMPETING_AGE_OF_DEADLINE * deadline.toMillis();
  }

  long limitAgeMs(long ageMs) {
    return Math.min(ageMs, (long) maxCompetingAgeMs);
  }

  /** Returns whether {@code ageMs} has the highest priority, which all higher ages share. */
  boolean hasReachedAgeLimit(long ageMs) {
    return ageMs >= (long) maxCompetingAgeMs;
  }

  void recordResult(TaskResult result, int workerCount, long nowMs) {
    long reportedAgeMs = result.load().competingAgeMs();
    if (reportedAgeMs == 0 && result.queuedMicros() >= BUSY_WORKER_QUEUED_MICROS) {
      return; // The next task of the broker that this one waited for may be on the network.
    }
    double previousMs = getCompetingAgeMs(nowMs);
    double weight = 1.0 / (1 + getSamplingTaskCount(workerCount));
    competingAgeMs =
        previousMs + weight * (Math.min((double) reportedAgeMs, maxCompetingAgeMs) - previousMs);
    lastResultMs = nowMs;
  }

  /** Returns whether messages that have been queued for {@code ageMs} must wait longer. */
  boolean shouldDefer(long ageMs, long nowMs) {
    return ageMs + TOLERANCE_MS < getCompetingAgeMs(nowMs);
  }

  private double getCompetingAgeMs(long nowMs) {
    return nowMs - lastResultMs > ESTIMATE_TIMEOUT_MS ? 0 : competingAgeMs;
  }

  static int getSamplingTaskCount(int workerCount) {
    return Math.max(1, workerCount / WORKERS_PER_SAMPLING_TASK);
  }
}
