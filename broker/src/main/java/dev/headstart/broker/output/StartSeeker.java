package dev.headstart.broker.output;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.broker.shard.ShardService;
import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.core.record.ScoredRecords;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds a stream's first record in each shard that had not scored up to the requested time when the
 * stream began. Thread-safe.
 */
final class StartSeeker {
  private final ShardService shards;
  private final long minReceivedMs;
  private final Set<Integer> seekingShards = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Long> minOffsetsByShard = new ConcurrentHashMap<>();

  StartSeeker(ShardService shards, StreamStart start, ScoresQuery query) {
    this.shards = shards;
    minReceivedMs = query.minReceivedMs().orElse(0);
    // A client that needs consecutive offsets omits the earlier records itself.
    if (query.gapPolicy() == GapPolicy.CONTINUE) {
      seekingShards.addAll(start.earlyShards());
    }
  }

  /** Completes with {@code records} once {@link #findFirstOffset} is valid for them. */
  CompletableFuture<ScoredRecords> seekStart(int shard, ScoredRecords records) {
    if (records.isEmpty() || !seekingShards.contains(shard)) {
      return completedFuture(records);
    }
    if (records.getLastReceivedMs() < minReceivedMs) {
      minOffsetsByShard.merge(shard, records.getNextOffset(), Math::max);
      return completedFuture(records);
    }
    return shards
        .findOffset(shard, minReceivedMs)
        .thenApply(
            lookup -> {
              if (!lookup.isFinal()) {
                throw new ShardUnavailableException(
                    "shard " + shard + " has lost records beyond the time in from");
              }
              minOffsetsByShard.put(shard, lookup.offset());
              seekingShards.remove(shard);
              return records;
            });
  }

  /** Returns the first offset of {@code records} that is not too early, or their end. */
  long findFirstOffset(int shard, ScoredRecords records) {
    return Math.max(
        records.getFirstOffset(),
        Math.min(records.getNextOffset(), minOffsetsByShard.getOrDefault(shard, 0L)));
  }
}
