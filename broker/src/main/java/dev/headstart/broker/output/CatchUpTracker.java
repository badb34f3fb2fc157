package dev.headstart.broker.output;

import dev.headstart.broker.http.BodySink.Backlog;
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

  private final Map<Integer, Backlog> backlogsByShard = new HashMap<>();

  void recordRead(int shard, long ageMs) {
    long thresholdMs = getBacklog(shard).isCatchingUp() ? TAIL_AGE_MS : CATCH_UP_AGE_MS;
    backlogsByShard.put(shard, new Backlog(ageMs, ageMs > thresholdMs));
  }

  Backlog getBacklog(int shard) {
    return backlogsByShard.getOrDefault(shard, Backlog.NONE);
  }
}
