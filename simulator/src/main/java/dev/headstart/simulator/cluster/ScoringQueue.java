package dev.headstart.simulator.cluster;

import dev.headstart.autoscaler.feedback.BacklogReading;
import dev.headstart.report.ReportBuilder;
import java.util.ArrayDeque;

/**
 * Admitted messages that wait for a worker. One FIFO queue models all shards, because every worker
 * serves every shard and the oldest task is dispatched first. Not thread-safe.
 */
final class ScoringQueue {
  /** One match's messages of one step. */
  private static final class Cohort {
    final String match;
    final long admittedMs;
    final double meanTextBytes;
    long remainingCount;

    Cohort(String match, long admittedMs, long count, double meanTextBytes) {
      this.meanTextBytes = meanTextBytes;
      this.match = match;
      this.admittedMs = admittedMs;
      this.remainingCount = count;
    }
  }

  /** What was scored in one control interval. {@code work} is in reference texts. */
  static final class ScoredTotals {
    long messageCount;
    double textByteCount;
    double work;
  }

  private final ArrayDeque<Cohort> cohorts = new ArrayDeque<>();
  private final ReportBuilder report;
  private final MachineModel machines;
  private long queuedCount;
  private double carriedWork;

  ScoringQueue(ReportBuilder report, MachineModel machines) {
    this.report = report;
    this.machines = machines;
  }

  void addMessages(String match, long count, double meanTextBytes, long nowMs) {
    cohorts.addLast(new Cohort(match, nowMs, count, meanTextBytes));
    queuedCount += count;
  }

  /** Does up to {@code maxWork} of scoring, records the latencies and adds to {@code totals}. */
  void scoreMessages(double maxWork, ScoredTotals totals, long nowMs) {
    scoreMessages(maxWork, 0, totals, nowMs);
  }

  /** The same for the messages that have waited for at least {@code minWaitMs}. */
  void scoreMessages(double maxWork, long minWaitMs, ScoredTotals totals, long nowMs) {
    double budget = maxWork + carriedWork;
    carriedWork = 0;
    while (!cohorts.isEmpty() && getWaitMs(nowMs) >= minWaitMs) {
      Cohort cohort = cohorts.getFirst();
      double messageWork = machines.computeWork(cohort.meanTextBytes);
      long count = Math.min(cohort.remainingCount, (long) (budget / messageWork));
      report.addScored(
          cohort.match,
          (int) (cohort.admittedMs / 1000),
          nowMs - cohort.admittedMs + machines.pipelineLatencyMs(),
          count);
      totals.messageCount += count;
      totals.textByteCount += count * cohort.meanTextBytes;
      totals.work += count * messageWork;
      budget -= count * messageWork;
      queuedCount -= count;
      cohort.remainingCount -= count;
      if (cohort.remainingCount > 0) {
        carriedWork = budget;
        return;
      }
      cohorts.removeFirst();
    }
  }

  /**
   * Returns the backlog as brokers report it, with the messages in flight at {@code scoredRate}.
   */
  BacklogReading readBacklog(double scoredRate, long nowMs) {
    double count = queuedCount + scoredRate * machines.inFlightMs() / 1000;
    return new BacklogReading(count, count == 0 ? 0 : getWaitMs(nowMs) + machines.inFlightMs(), 0);
  }

  /** Returns how long the oldest queued message has waited. */
  long getWaitMs(long nowMs) {
    return cohorts.isEmpty() ? 0 : nowMs - cohorts.getFirst().admittedMs;
  }

  long getQueuedCount() {
    return queuedCount;
  }

  boolean isEmpty() {
    return cohorts.isEmpty();
  }
}
