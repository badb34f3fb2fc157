package dev.headstart.broker.output;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides whether one stream is catching up. That state lasts until the stream reaches the tail of
 * every shard, or else a crowd that is nearly there would starve the current streams. Not
 * thread-safe.
 */
final class CatchUpTracker {
  /** A consumer that has only failed over or paused briefly is less far behind. */
  static final long CATCH_UP_AGE_MS = 4000;

  private static final long TAIL_AGE_MS = 250;

  private final Map<Integer, Long> agesMsByShard = new HashMap<>();
  private boolean isCatchingUp;

  /** Returns the backlog of the shard in which the stream is furthest behind. */
  Backlog recordRead(int shard, long ageMs) {
    agesMsByShard.put(shard, ageMs);
    long maxAgeMs = Collections.max(agesMsByShard.values());
    isCatchingUp = maxAgeMs > (isCatchingUp ? TAIL_AGE_MS : CATCH_UP_AGE_MS);
    return new Backlog(maxAgeMs, isCatchingUp);
  }
}
