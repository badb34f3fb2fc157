package dev.headstart.autoscaler.admission;

import dev.headstart.autoscaler.signal.MovingAverage;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;

/**
 * Limits one gate to what slow brokers or workers really score in time. Not thread-safe.
 *
 * <p>Messages count as scored once they are older than the measured latency, which gives the gate's
 * throughput and its unscored messages. While pacing, those may not exceed what that throughput
 * scores in the lowest recent latency plus a short queue, or within the deadline. The limit
 * therefore grows until a queue forms, also if the latency without a queue is high.
 *
 * <p>Pacing starts when lateness outlasts any failover, and ends after 10 s without a refusal that
 * has evidence of a slowdown. A refusal alone is none: periodic flushes always exceed the limit.
 * Evidence is a raised latency, either while saves are slower than before or for 4 s. A healthy
 * cluster can show the latter too, so it counts only for 50 s after a late interval.
 */
final class SlowdownPacer {
  private static final double THROUGHPUT_WINDOW_MS = 3000;
  private static final double MAX_TARGET_OF_DEADLINE = 0.925;

  /** A longer queue stalls a broker that lacks CPU, which then scores less. */
  private static final double QUEUE_OF_DEADLINE = 0.35;

  /** A latency is raised this far above the lowest recent one, or above the next constant. */
  private static final double RAISE_OF_DEADLINE = 0.25;

  private static final double RAISED_LATENCY_OF_DEADLINE = 0.75;

  /** Longer than a flush that fills the queue raises the percentile of the scoring latency. */
  private static final int RAISED_INTERVALS_BEFORE_EXTENSION = 16;

  private static final int MAX_ON_TIME_INTERVALS = 200;
  private static final int MAX_LATENCY_SAMPLES = 40;
  private static final int LATE_INTERVALS_BEFORE_START = 12;

  /** Lower, because the percentile of the scoring latency shows one stall for up to 2 s. */
  private static final int LATE_SAVE_INTERVALS_BEFORE_START = 4;

  private static final int INTERVALS_BEFORE_END = 40;

  /** Admissions within this time share an element of {@link #unscored}. */
  private static final long RESOLUTION_MS = 10;

  private record Admission(long timeMs, double messageCount) {}

  private final long deadlineMs;
  private final SlowSaveDetector saves;
  private final Deque<Admission> unscored = new ArrayDeque<>();
  private final MovingAverage messagesPerMs = new MovingAverage(THROUGHPUT_WINDOW_MS);
  private final Deque<Long> latenciesMs = new ArrayDeque<>();

  /** Of the intervals with scores, also without a backlog. */
  private final Deque<Long> scoredLatenciesMs = new ArrayDeque<>();

  private double unscoredCount;
  private double maxUnscoredCount;
  private int lateIntervalCount;
  private int lateSaveIntervalCount;
  private int onTimeIntervalCount;
  private int raisedIntervalCount;
  private int remainingIntervalCount;
  private int largeBatchIntervalCount;
  private boolean hasRefused;

  SlowdownPacer(long deadlineMs) {
    this.deadlineMs = deadlineMs;
    saves = new SlowSaveDetector(deadlineMs);
  }

  /**
   * Ends an interval, given each broker's latest report.
   *
   * @param minLimitCount the messages that the gate may have unscored, whatever its throughput,
   *     unless saves are slow
   */
  void addReadings(
      List<AdmissionReport> reports,
      double backlogCount,
      double minLimitCount,
      long durationMs,
      long nowMs) {
    List<PipelineReading> readings = reports.stream().map(AdmissionReport::pipeline).toList();
    // The median, because clients leave a broker whose saves alone are slow.
    long[] savesMs = readings.stream().mapToLong(PipelineReading::longestSaveMs).sorted().toArray();
    long saveMs = savesMs[(savesMs.length - 1) / 2];
    long scoringMs = readings.stream().mapToLong(PipelineReading::scoringP99Ms).max().orElse(0);
    trackLateness(saveMs, scoringMs);
    saves.addSave(saveMs, remainingIntervalCount == 0 && onTimeIntervalCount > 0 && scoringMs > 0);
    extendPacing(
        saveMs, scoringMs, reports.stream().anyMatch(report -> report.largeBatchCount() > 0));
    // The percentile outlasts the backlog, and is 0 while a backlog makes no progress.
    long latencyMs = saveMs + (backlogCount > 0 ? scoringMs : 0);
    double scoredCount =
        backlogCount > 0 && scoringMs == 0 ? 0 : removeAdmissions(nowMs - latencyMs);
    addLatency(latenciesMs, latencyMs);
    messagesPerMs.addValue(scoredCount / durationMs, (double) durationMs);
    maxUnscoredCount =
        Math.max(
            latencyMs > deadlineMs ? 0 : scaleMinLimit(minLimitCount),
            messagesPerMs.getMean() * getTargetLatencyMs());
  }

  /** {@code multiplier} scales the limit for this batch. */
  boolean refusesBatch(double multiplier) {
    if (remainingIntervalCount == 0 || unscoredCount < multiplier * maxUnscoredCount) {
      return false;
    }
    hasRefused = true;
    return true;
  }

  void addMessages(double messageCount, long nowMs) {
    unscoredCount += messageCount;
    if (unscored.isEmpty() || nowMs - unscored.getLast().timeMs() >= RESOLUTION_MS) {
      unscored.addLast(new Admission(nowMs, messageCount));
    } else {
      Admission last = unscored.removeLast();
      unscored.addLast(new Admission(last.timeMs(), last.messageCount() + messageCount));
    }
  }

  private double getTargetLatencyMs() {
    return Math.min(
        MAX_TARGET_OF_DEADLINE * deadlineMs,
        Collections.min(latenciesMs) + QUEUE_OF_DEADLINE * deadlineMs);
  }

  /** The minimum follows the fleet's capacity, so slow disks can need seconds to save it. */
  private double scaleMinLimit(double minLimitCount) {
    return saves.hasSlowSaves()
        ? minLimitCount * onTimeIntervalCount / MAX_ON_TIME_INTERVALS
        : minLimitCount;
  }

  private void trackLateness(long saveMs, long scoringMs) {
    remainingIntervalCount = Math.max(0, remainingIntervalCount - 1);
    // Without any score, there is an outage or no traffic.
    int increment = scoringMs > 0 ? 1 : 0;
    lateIntervalCount = saveMs + scoringMs > deadlineMs ? lateIntervalCount + increment : 0;
    lateSaveIntervalCount = saveMs > deadlineMs ? lateSaveIntervalCount + increment : 0;
    onTimeIntervalCount =
        saveMs + scoringMs > deadlineMs
            ? 0
            : Math.min(MAX_ON_TIME_INTERVALS, onTimeIntervalCount + 1);
    if (lateIntervalCount >= LATE_INTERVALS_BEFORE_START
        || lateSaveIntervalCount >= LATE_SAVE_INTERVALS_BEFORE_START) {
      remainingIntervalCount = INTERVALS_BEFORE_END;
    }
  }

  private void extendPacing(long saveMs, long scoringMs, boolean hasLargeBatch) {
    // A large batch fills half of the queue on purpose, and the percentile outlasts it.
    largeBatchIntervalCount =
        hasLargeBatch ? LATE_INTERVALS_BEFORE_START : Math.max(0, largeBatchIntervalCount - 1);
    double raisedLatencyMs = RAISED_LATENCY_OF_DEADLINE * deadlineMs;
    if (scoringMs > 0) {
      addLatency(scoredLatenciesMs, saveMs + scoringMs);
      if (largeBatchIntervalCount == 0) {
        raisedLatencyMs =
            Math.min(
                raisedLatencyMs,
                Collections.min(scoredLatenciesMs) + RAISE_OF_DEADLINE * deadlineMs);
      }
    }
    raisedIntervalCount = saveMs + scoringMs > raisedLatencyMs ? raisedIntervalCount + 1 : 0;
    boolean hasLongRaise =
        raisedIntervalCount >= RAISED_INTERVALS_BEFORE_EXTENSION
            && onTimeIntervalCount < MAX_ON_TIME_INTERVALS;
    if (hasRefused && raisedIntervalCount > 0 && (saves.hasSlowSaves() || hasLongRaise)) {
      remainingIntervalCount = INTERVALS_BEFORE_END;
    }
    hasRefused = false;
  }

  private static void addLatency(Deque<Long> samplesMs, long latencyMs) {
    samplesMs.addLast(latencyMs);
    if (samplesMs.size() > MAX_LATENCY_SAMPLES) {
      samplesMs.removeFirst();
    }
  }

  /** Removes the messages that were admitted before {@code endMs}, and returns their number. */
  private double removeAdmissions(long endMs) {
    double removedCount = 0;
    while (!unscored.isEmpty() && unscored.getFirst().timeMs() < endMs) {
      removedCount += unscored.removeFirst().messageCount();
    }
    unscoredCount = unscored.isEmpty() ? 0 : unscoredCount - removedCount;
    return removedCount;
  }
}
