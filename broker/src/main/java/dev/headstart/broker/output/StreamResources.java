package dev.headstart.broker.output;

import dev.headstart.broker.shard.ShardService;
import java.util.concurrent.Semaphore;

/** What all score streams of one broker share. */
record StreamResources(
    ShardService shards,
    Semaphore largeReadPermits,
    RangeCache<IndexedRecords> indexCache,
    RangeCache<EncodedLines> lineCache,
    RangeCache<EncodedLines> compressedLineCache,
    StreamPool pool) {
  static StreamResources create(ShardService shards) {
    return new StreamResources(
        shards,
        new Semaphore(ReadBudget.LARGE_READS_PER_BROKER),
        RangeCache.createIndexCache(),
        RangeCache.createLineCache(),
        RangeCache.createLineCache(/* compresses= */ true),
        StreamPool.create());
  }
}
