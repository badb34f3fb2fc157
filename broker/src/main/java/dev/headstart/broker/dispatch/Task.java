package dev.headstart.broker.dispatch;

import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Messages of one segment that go to a worker together.
 *
 * @param indexes ascending indexes in {@code segment}
 */
@SuppressWarnings("ArrayRecordComponent") // Tasks are never compared.
record Task(Segment segment, int[] indexes, Kind kind) {
  enum Kind {
    /** Scored in one call. */
    BATCH,
    /** A reissue, scored one announced message at a time. */
    ISOLATED,
    /** One suspected message, for a worker on which it has not failed. */
    PROBE
  }

  static Task coverSegment(Segment segment) {
    int[] indexes = new int[segment.scores.length];
    Arrays.setAll(indexes, index -> index);
    return new Task(segment, indexes, Kind.BATCH);
  }

  boolean isResolved() {
    return Arrays.stream(indexes).allMatch(segment::isResolved);
  }

  Task filterIndexes(IntPredicate predicate) {
    return new Task(segment, Arrays.stream(indexes).filter(predicate).toArray(), kind);
  }
}
