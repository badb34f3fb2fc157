package dev.headstart.workload.recording;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;

/** Tracks up to which second of {@code received_ms} all records have been read. Thread-safe. */
final class OutputProgress {
  /** Every message that was received before {@code second} precedes {@code endOffsets}. */
  private record Target(long second, Map<Integer, Long> endOffsets) {}

  private final Queue<Target> targets = new ArrayDeque<>();
  private final Map<Integer, Long> nextOffsets;
  private long scoredSecond;
  private long readSecond;

  OutputProgress(long startSecond, Map<Integer, Long> startOffsets) {
    nextOffsets = new HashMap<>(startOffsets);
    scoredSecond = startSecond;
    readSecond = startSecond;
  }

  /** {@code endOffsets} must be fetched after all messages before {@code second} were scored. */
  synchronized void addTarget(long second, Map<Integer, Long> endOffsets) {
    scoredSecond = second;
    targets.add(new Target(second, endOffsets));
  }

  synchronized void recordOffsets(Map<Integer, Long> offsets) {
    offsets.forEach((shard, offset) -> nextOffsets.merge(shard, offset, Math::max));
  }

  /** Returns the first second that may have unscored messages. */
  synchronized long getScoredSecond() {
    return scoredSecond;
  }

  /** Returns the first second that may have unread messages. */
  synchronized long getReadSecond() {
    while (!targets.isEmpty() && isReached(targets.element())) {
      readSecond = targets.remove().second();
    }
    return readSecond;
  }

  /** Returns a number that grows with each record that is read. */
  synchronized long getReadCount() {
    return nextOffsets.values().stream().mapToLong(Long::longValue).sum();
  }

  private boolean isReached(Target target) {
    return target.endOffsets().entrySet().stream()
        .allMatch(end -> nextOffsets.getOrDefault(end.getKey(), 0L) >= end.getValue());
  }
}
