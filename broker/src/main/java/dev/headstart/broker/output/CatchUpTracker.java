package dev.headstart.broker.output;

import java.util.HashMap;
import java.util.Map;

/**
 * Decides in which shards one stream is catching up. That state lasts until the stream reaches the
 * tail, or else a crowd that is nearly there would starve the current streams. Not thread-safe.
 */
final class CatchUpTracker {
  /** A consumer that has only failed over or paused briefly is less far behind. */
  private static final long CATCH_UP_AGE_MS = 4000;

  private static final long TAIL_AGE_MS = 250;

  private final Map<Integer, Long> backlogMsByShard = new HashMap<>();

  void recordRead(int shard, long ageMs) {
    boolean isCatchingUp = ageMs > (getBacklogMs(shard) > 0 ? TAIL_AGE_MS : CATCH_UP_AGE_MS);
    backlogMsByShard.put(shard, isCatchingUp ? ageMs : 0);
  }

  /** Returns the age of the shard's latest read while catching up, and otherwise 0. */
  long getBacklogMs(int shard) {
    return backlogMsByShard.getOrDefault(shard, 0L);
  }
}
