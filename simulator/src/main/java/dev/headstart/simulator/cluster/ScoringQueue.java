package dev.headstart.simulator.cluster;

import dev.headstart.autoscaler.feedback.BacklogReading;
import dev.headstart.workload.report.ReportBuilder;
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
    long remainingCount;

    Cohort(String match, long admittedMs, long count) {
      this.match = match;
      this.admittedMs = admittedMs;
      this.remainingCount = count;
    }
  }

  private final ArrayDeque<Cohort> cohorts = new ArrayDeque<>();
  private final ReportBuilder report;
  private final MachineModel machines;
  private long queuedCount;
  private double carriedFraction;

  ScoringQueue(ReportBuilder report, MachineModel machines) {
    this.report = report;
    this.machines = machines;
  }

  void addMessages(String match, long count, long nowMs) {
    cohorts.addLast(new Cohort(match, nowMs, count));
    queuedCount += count;
  }

  /** Scores up to {@code maxCount} messages, records their latency and returns their number. */
  long scoreMessages(double maxCount, long nowMs) {
    long budget = (long) (maxCount + carriedFraction);
    carriedFraction += maxCount - budget;
    long scoredCount = 0;
    while (scoredCount < budget && !cohorts.isEmpty()) {
      Cohort cohort = cohorts.getFirst();
      long count = Math.min(cohort.remainingCount, budget - scoredCount);
      report.addScored(
          cohort.match,
          (int) (cohort.admittedMs / 1000),
          nowMs - cohort.admittedMs + machines.pipelineLatencyMs(),
          count);
      scoredCount += count;
      cohort.remainingCount -= count;
      if (cohort.remainingCount == 0) {
        cohorts.removeFirst();
      }
    }
    queuedCount -= scoredCount;
    return scoredCount;
  }

  /**
   * Returns the backlog as brokers report it, with the messages in flight at {@code scoredRate}.
   */
  BacklogReading readBacklog(double scoredRate, long nowMs) {
    double count = queuedCount + scoredRate * machines.inFlightMs() / 1000;
    long waitMs = cohorts.isEmpty() ? 0 : nowMs - cohorts.getFirst().admittedMs;
    return new BacklogReading(count, count == 0 ? 0 : waitMs + machines.inFlightMs(), 0);
  }

  boolean isEmpty() {
    return cohorts.isEmpty();
  }
}
