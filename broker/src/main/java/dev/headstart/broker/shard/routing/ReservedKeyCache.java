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
import java.util.function.Function;

/**
 * The keys that leaders have recently accepted, so that only a batch with a new key costs a round
 * trip for the check of limits. It is cleared well before a reservation expires. Thread-safe.
 */
final class ReservedKeyCache {
  static final long CLEAR_INTERVAL_MS = 10_000;
  private static final int MAX_KEYS = 1 << 16;

  private final Set<MessageKey> keys = ConcurrentHashMap.newKeySet();

  /** Passes the uncached keys of {@code block}, if any, to {@code reserveKeys}. */
  CompletableFuture<Optional<StateLimit>> checkKeys(
      ShardBlock block,
      Function<List<MessageKey>, CompletableFuture<Optional<StateLimit>>> reserveKeys) {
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

  void clear() {
    keys.clear();
  }
}
