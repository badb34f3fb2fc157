package dev.headstart.broker.output;

import dev.headstart.broker.http.BodySink;
import java.util.BitSet;

/**
 * Decides in which shards one stream is catching up. That state lasts until the stream reaches the
 * tail, or else a crowd that is nearly there would starve the current streams. Not thread-safe.
 */
final class CatchUpTracker {
  /** A consumer that has only failed over or paused briefly is less far behind. */
  private static final long CATCH_UP_AGE_MS = 4000;

  private static final long TAIL_AGE_MS = 250;

  private final BitSet catchingUpShards = new BitSet();

  void recordRead(int shard, long ageMs) {
    catchingUpShards.set(
        shard, ageMs > (catchingUpShards.get(shard) ? TAIL_AGE_MS : CATCH_UP_AGE_MS));
  }

  BodySink.CpuClass getCpuClass(int shard) {
    return catchingUpShards.get(shard) ? BodySink.CpuClass.CATCH_UP : BodySink.CpuClass.CURRENT;
  }
}
