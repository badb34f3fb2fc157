package dev.headstart.broker.dispatch;

import dev.headstart.core.task.TextBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Consecutive messages of one feed. The first result for each message is final. */
final class FeedSegment {
  private static final long BACKGROUND_SEQUENCE = Long.MAX_VALUE;

  /** The arrival order of the first message among all feeds. */
  final long sequence;

  /** How long the first message was queued before the segment was cut. */
  final long ageMs;

  final TextBatch texts;
  final int sourceBytes;
  final float[] scores;
  final String[] models;

  /** The outstanding attempts on any of these messages. */
  final List<TaskAttempt> attempts = new ArrayList<>(1);

  /** See {@link Dispatcher#openFeed}. */
  final BooleanSupplier canPark;

  /** When the segment was cut for its first task. */
  long sentMs;

  /** The function calls with these messages that were overdue, or failed while they ran. */
  int failedFunctionCallCount;

  private final boolean[] resolved;
  private int resolvedCount;

  FeedSegment(
      long sequence, long ageMs, TextBatch texts, int sourceBytes, BooleanSupplier canPark) {
    this.canPark = canPark;
    this.sequence = sequence;
    this.ageMs = ageMs;
    this.texts = texts;
    this.sourceBytes = sourceBytes;
    scores = new float[texts.getCount()];
    models = new String[scores.length];
    resolved = new boolean[scores.length];
  }

  /** Returns a segment of no feed, whose texts block no output. */
  static FeedSegment createBackgroundSegment(TextBatch texts) {
    return new FeedSegment(BACKGROUND_SEQUENCE, 0, texts, 0, () -> true);
  }

  boolean isBackground() {
    return sequence == BACKGROUND_SEQUENCE;
  }

  /** Stores {@code score}, and returns false if the message already had a result. */
  boolean resolveMessage(int index, float score, String model) {
    if (resolved[index]) {
      return false;
    }
    resolved[index] = true;
    scores[index] = score;
    models[index] = model;
    resolvedCount++;
    return true;
  }

  boolean isResolved(int index) {
    return resolved[index];
  }

  boolean hasScore(int index) {
    return resolved[index] && !Float.isNaN(scores[index]);
  }

  boolean isComplete() {
    return resolvedCount == scores.length;
  }

  /** Makes every task on this segment obsolete. */
  void cancel() {
    for (int index = 0; index < scores.length; index++) {
      resolveMessage(index, Float.NaN, "");
    }
  }
}
