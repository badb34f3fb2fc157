package dev.headstart.client;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/** Recent samples of the shards' end offsets, from which a record's age follows. Thread-safe. */
final class EndOffsetHistory {
  private static final int MAX_SAMPLE_COUNT = 600;

  private record Sample(long timeNs, Map<Integer, Long> endOffsets) {}

  private final Deque<Sample> samplesNewestFirst = new ArrayDeque<>();

  /** Adds a sample. An offset below the previous sample's, from a stale replica, is raised. */
  synchronized void addSample(long timeNs, Map<Integer, Long> endOffsets) {
    Map<Integer, Long> merged = new HashMap<>(endOffsets);
    Sample newest = samplesNewestFirst.peekFirst();
    if (newest != null) {
      newest.endOffsets().forEach((shard, offset) -> merged.merge(shard, offset, Math::max));
    }
    if (samplesNewestFirst.size() == MAX_SAMPLE_COUNT) {
      samplesNewestFirst.removeLast();
    }
    samplesNewestFirst.addFirst(new Sample(timeNs, Map.copyOf(merged)));
  }

  /** Returns the newest end offsets, or an empty map if they were sampled before {@code timeNs}. */
  synchronized Map<Integer, Long> getEndOffsetsSince(long timeNs) {
    Sample newest = samplesNewestFirst.peekFirst();
    return newest == null || newest.timeNs() - timeNs < 0 ? Map.of() : newest.endOffsets();
  }

  /** Returns a lower bound on how long the record at {@code offset} has been readable. */
  synchronized long estimateAgeNs(int shard, long offset, long nowNs) {
    long ageNs = 0;
    for (Sample sample : samplesNewestFirst) {
      if (sample.endOffsets().getOrDefault(shard, 0L) <= offset) {
        break;
      }
      ageNs = nowNs - sample.timeNs();
    }
    return ageNs;
  }
}
