package dev.headstart.autoscaler.admission;

import dev.headstart.core.task.TaskProtocol;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.DoubleSummaryStatistics;
import java.util.List;

/**
 * How long a backlog may take to score, so that a batch behind it is on time. Not thread-safe.
 *
 * <p>It is the deadline, less a share for the producer and the consumer, which brokers cannot
 * observe, less the measured overhead: the time to save a batch, and the part of the scoring
 * latency's 99th percentile that the backlog does not explain. The overhead is a median over 30 s,
 * so that a failover does not shorten the queue just when it is needed.
 */
final class QueueBudget {
  private static final double CLIENT_SHARE_OF_DEADLINE = 0.075;
  private static final double INITIAL_OVERHEAD_OF_DEADLINE = 0.075;

  /** A shorter queue would leave workers idle. */
  private static final double MIN_BUDGET_OF_DEADLINE = 0.4;

  /** Further brokers add no measurable reordering. See journal/admission-window.md. */
  private static final int MAX_REORDERED_TASKS = 5;

  private static final int MAX_OVERHEAD_SAMPLES = 30;
  private static final int INTERVALS_PER_OVERHEAD_SAMPLE = 4;

  /** The messages of a percentile were admitted within this many intervals. */
  private static final int WAIT_SAMPLES = 16;

  private static final double MAX_STEADY_SPREAD_MS = 250;

  private final long deadlineMs;
  private final Deque<Double> waitsMs = new ArrayDeque<>();
  private final Deque<Double> overheadsMs = new ArrayDeque<>();
  private double overheadMs;
  private int peerCount;
  private long intervalCount;

  QueueBudget(long deadlineMs) {
    this.deadlineMs = deadlineMs;
    overheadMs = INITIAL_OVERHEAD_OF_DEADLINE * deadlineMs;
  }

  /** Ends an interval, given each broker's latest reading and the fleet's messages per second. */
  void addReadings(List<PipelineReading> readings, double backlogCount, double capacity) {
    peerCount = readings.size() - 1;
    long scoringMs = readings.stream().mapToLong(PipelineReading::scoringP99Ms).max().orElse(0);
    if (scoringMs == 0 || capacity == 0) {
      return;
    }
    double waitMs = 1000 * backlogCount / capacity;
    addSample(waitsMs, waitMs, WAIT_SAMPLES);
    if (++intervalCount % INTERVALS_PER_OVERHEAD_SAMPLE != 0) {
      return;
    }
    DoubleSummaryStatistics waits =
        waitsMs.stream().mapToDouble(Double::doubleValue).summaryStatistics();
    long saveMs = readings.stream().mapToLong(PipelineReading::longestSaveMs).max().orElse(0);
    double initialMs = INITIAL_OVERHEAD_OF_DEADLINE * deadlineMs;
    if (waits.getCount() == WAIT_SAMPLES
        && waits.getMax() - waits.getMin() <= MAX_STEADY_SPREAD_MS) {
      addOverhead(saveMs + Math.max(0, scoringMs - waits.getAverage()));
    } else if (overheadMs > initialMs) {
      // Periodic flushes never give a steady backlog, so a slowdown's samples would never expire.
      // This estimate is imprecise, and may only move the overhead back to its initial value.
      double estimateMs = saveMs + Math.max(0, scoringMs - waits.getMax());
      addOverhead(Math.max(initialMs, Math.min(overheadMs, estimateMs)));
    }
  }

  /** Ends an interval whose readings say nothing about the overhead. */
  void skipReadings() {
    waitsMs.clear();
  }

  /** Returns the time from admission to a committed score that the deadline allows. */
  long getMaxLatencyMs() {
    return Math.round((1 - CLIENT_SHARE_OF_DEADLINE) * deadlineMs);
  }

  /** Returns the limit on the whole backlog, as time at the fleet's capacity. */
  long getMaxBacklogMs() {
    // Once the fleet is saturated, a task also waits on its worker for one of each other broker.
    int reorderingMs = Math.min(peerCount, MAX_REORDERED_TASKS) * TaskProtocol.TASK_DURATION_MS;
    double budgetMs = getMaxLatencyMs() - overheadMs - reorderingMs;
    return Math.round(Math.max(budgetMs, MIN_BUDGET_OF_DEADLINE * deadlineMs));
  }

  /** Returns that limit without the messages that workers already hold. */
  long getMaxWaitMs() {
    long backlogMs = getMaxBacklogMs();
    return Math.max(
        backlogMs / 2, backlogMs - TaskProtocol.MAX_CREDITS * TaskProtocol.TASK_DURATION_MS);
  }

  private void addOverhead(double sampleMs) {
    addSample(overheadsMs, sampleMs, MAX_OVERHEAD_SAMPLES);
    double[] sorted = overheadsMs.stream().mapToDouble(Double::doubleValue).sorted().toArray();
    overheadMs = sorted[sorted.length / 2];
  }

  private static void addSample(Deque<Double> samples, double sample, int maxCount) {
    samples.addLast(sample);
    if (samples.size() > maxCount) {
      samples.removeFirst();
    }
  }
}
