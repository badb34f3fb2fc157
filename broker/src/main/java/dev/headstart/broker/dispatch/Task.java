package dev.headstart.broker.dispatch;

import dev.headstart.core.task.TaskKind;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Messages of one segment that go to a worker together.
 *
 * @param indexes ascending indexes in {@code segment}
 */
@SuppressWarnings("ArrayRecordComponent") // Tasks are never compared.
record Task(FeedSegment segment, int[] indexes, TaskKind kind) {

  static Task coverSegment(FeedSegment segment) {
    int[] indexes = new int[segment.scores.length];
    Arrays.setAll(indexes, index -> index);
    return new Task(segment, indexes, TaskKind.BATCH);
  }

  boolean isResolved() {
    return Arrays.stream(indexes).allMatch(segment::isResolved);
  }

  Task filterIndexes(IntPredicate predicate) {
    return new Task(segment, Arrays.stream(indexes).filter(predicate).toArray(), kind);
  }
}
