package dev.headstart.broker.shard.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.broker.shard.MessageKey;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.broker.shard.StateLimit;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * The keys that leaders have recently accepted, so that only a batch with a new key costs a round
 * trip for the check of limits. A key expires here well before its reservation does. Thread-safe.
 */
final class ReservedKeyCache {
  static final long LIFETIME_NS = TimeUnit.SECONDS.toNanos(10);
  private static final int MAX_KEYS = 1 << 16;

  private record Generation(Set<MessageKey> keys, long startNs) {}

  private final LongSupplier clockNs;
  private volatile Generation generation;

  ReservedKeyCache(LongSupplier clockNs) {
    this.clockNs = clockNs;
    generation = new Generation(ConcurrentHashMap.newKeySet(), clockNs.getAsLong());
  }

  /** Passes the uncached keys of {@code block}, if any, to {@code reserveKeys}. */
  CompletableFuture<Optional<StateLimit>> checkKeys(
      ShardBlock block,
      Function<List<MessageKey>, CompletableFuture<Optional<StateLimit>>> reserveKeys) {
    Set<MessageKey> keys = getUnexpiredKeys();
    if (keys.containsAll(block.keys())) {
      return completedFuture(Optional.empty());
    }
    List<MessageKey> missingKeys =
        block.keys().stream().filter(key -> !keys.contains(key)).toList();
    return reserveKeys
        .apply(missingKeys)
        .thenApply(
            limit -> {
              if (limit.isEmpty() && keys.size() < MAX_KEYS) {
                keys.addAll(missingKeys);
              }
              return limit;
            });
  }

  /** Concurrent callers may each replace the generation, which only causes cache misses. */
  private Set<MessageKey> getUnexpiredKeys() {
    long nowNs = clockNs.getAsLong();
    if (nowNs - generation.startNs() >= LIFETIME_NS) {
      generation = new Generation(ConcurrentHashMap.newKeySet(), nowNs);
    }
    return generation.keys();
  }
}
