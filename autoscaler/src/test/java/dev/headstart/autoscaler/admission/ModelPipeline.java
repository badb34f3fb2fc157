package dev.headstart.autoscaler.admission;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;

/** The path behind the gates: brokers save batches in order, and then workers score them. */
final class ModelPipeline {
  private static final double WORKER_MESSAGES_PER_MS = 1;

  private static final class Batch {
    final int messageCount;
    final long admittedMs;
    final Runnable saveListener;
    final IntConsumer scoreListener;
    double remainingCount;
    long savedMs;

    Batch(int messageCount, long admittedMs, Runnable saveListener, IntConsumer scoreListener) {
      this.messageCount = messageCount;
      this.admittedMs = admittedMs;
      this.saveListener = saveListener;
      this.scoreListener = scoreListener;
      remainingCount = messageCount;
    }
  }

  private record Step(long endMs, Batch batch, int messageCount) {}

  int workerCount;

  /** The messages per second that the brokers can save. */
  double saveRate = Double.POSITIVE_INFINITY;

  /** A commit includes what was written since the previous one, as with a slow fsync. */
  long commitIntervalMs = 1;

  /** The same for the commits of scores. */
  long scoreCommitIntervalMs = 1;

  /** The workers' true rate, as a share of the configured one. */
  double workerSpeed = 1;

  /** One sync covers all that arrived during the previous one, and scores wait for its end. */
  boolean syncsInGroups;

  long saveLatencyMs = 10;
  long scoringLatencyMs = 50;
  boolean isOutputBlocked;

  private final Deque<Batch> unwritten = new ArrayDeque<>();
  private final Deque<Step> committing = new ArrayDeque<>();
  private final Deque<Batch> queued = new ArrayDeque<>();
  private final Deque<Step> scoring = new ArrayDeque<>();
  private int syncBatchCount;
  private long committedCount;
  private long scoredCount;
  private double workerBusyMs;
  private long longestSaveMs;

  /** Of the previous and the current second, as a shard's leader measures it. */
  private final long[] maxScoringMs = new long[2];

  ModelPipeline(int workerCount) {
    this.workerCount = workerCount;
  }

  void addBatch(int messageCount, long nowMs, Runnable saveListener, IntConsumer scoreListener) {
    unwritten.add(new Batch(messageCount, nowMs, saveListener, scoreListener));
  }

  /** Runs one millisecond. */
  void advanceTime(long nowMs) {
    if (nowMs % 1000 == 0) {
      maxScoringMs[0] = maxScoringMs[1];
      maxScoringMs[1] = 0;
    }
    saveBatches(nowMs);
    scoreBatches(nowMs);
  }

  List<ShardProgress> readProgress() {
    return List.of(new ShardProgress(0, committedCount, scoredCount, 0));
  }

  PipelineReading readPipeline(boolean isLeader, long nowMs) {
    Batch oldest = committing.isEmpty() ? unwritten.peek() : committing.element().batch();
    long saveMs = Math.max(longestSaveMs, oldest == null ? 0 : nowMs - oldest.admittedMs);
    if (!isLeader) {
      return new PipelineReading(Map.of(), 0, saveMs, 0, 0, /* outputBlocked= */ false);
    }
    PipelineReading reading =
        new PipelineReading(
            Map.of(0, (double) (committedCount - scoredCount)),
            0,
            saveMs,
            Math.max(maxScoringMs[0], maxScoringMs[1]),
            workerBusyMs,
            isOutputBlocked);
    workerBusyMs = 0;
    longestSaveMs = 0;
    return reading;
  }

  private void saveBatches(long nowMs) {
    syncBatchCount = syncBatchCount == 0 && syncsInGroups ? unwritten.size() : syncBatchCount;
    for (double budget = saveRate / 1000; budget > 0 && !unwritten.isEmpty(); ) {
      Batch batch = unwritten.element();
      double count = Math.min(budget, batch.remainingCount);
      budget -= count;
      batch.remainingCount -= count;
      if (batch.remainingCount <= 0) {
        committing.add(new Step(nowMs + saveLatencyMs, unwritten.remove(), batch.messageCount));
        syncBatchCount -= syncsInGroups ? 1 : 0;
        budget = syncsInGroups && syncBatchCount == 0 ? 0 : budget;
      }
    }
    while (nowMs % commitIntervalMs == 0
        && syncBatchCount == 0
        && !committing.isEmpty()
        && (syncsInGroups || committing.element().endMs() <= nowMs)) {
      Batch batch = committing.remove().batch();
      batch.savedMs = nowMs;
      batch.remainingCount = batch.messageCount;
      committedCount += batch.messageCount;
      longestSaveMs = Math.max(longestSaveMs, nowMs - batch.admittedMs);
      queued.add(batch);
      batch.saveListener.run();
    }
  }

  private void scoreBatches(long nowMs) {
    double rate = WORKER_MESSAGES_PER_MS * workerSpeed;
    for (double budget = workerCount * rate; budget > 0 && !queued.isEmpty(); ) {
      Batch batch = queued.element();
      double count = Math.min(budget, batch.remainingCount);
      int finishedCount =
          (int) (Math.ceil(batch.remainingCount) - Math.ceil(batch.remainingCount - count));
      budget -= count;
      batch.remainingCount -= count;
      workerBusyMs += count / rate;
      scoring.add(new Step(nowMs + scoringLatencyMs, batch, finishedCount));
      if (batch.remainingCount <= 0) {
        queued.remove();
      }
    }
    while (nowMs % scoreCommitIntervalMs == 0
        && syncBatchCount == 0
        && !scoring.isEmpty()
        && scoring.element().endMs() <= nowMs) {
      Step step = scoring.remove();
      scoredCount += step.messageCount();
      maxScoringMs[1] = Math.max(maxScoringMs[1], nowMs - step.batch().savedMs);
      step.batch().scoreListener.accept(step.messageCount());
    }
  }
}
