package dev.headstart.broker.shard.leader;

import dev.headstart.broker.shard.MessageKey;
import dev.headstart.broker.shard.StateLimit;
import dev.headstart.broker.shard.state.KeyTable;
import dev.headstart.core.config.StorageConfig;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Enforces the limits on keys and matches before a batch is saved.
 *
 * <p>A key enters the key table only when its first message is scored. Until then a reservation
 * counts it, so concurrent batches cannot pass a limit together. Reservations are not replicated: a
 * leader change can overshoot a limit by the keys then in flight. Thread-safe.
 */
final class KeyReservations {
  static final long LIFETIME_MS = 30_000;
  private static final long PRUNE_INTERVAL_MS = 100;

  private final KeyTable table;
  private final StorageConfig config;
  private final Map<MessageKey, Long> expiryMsByKey = new HashMap<>();
  private final Map<String, Long> expiryMsByMatch = new HashMap<>();
  private long nextPruneMs;

  KeyReservations(KeyTable table, StorageConfig config) {
    this.table = table;
    this.config = config;
  }

  /** Reserves all of {@code keys}, or none and returns the limit that they exceed. */
  synchronized Optional<StateLimit> reserveKeys(List<MessageKey> keys, long clockMs) {
    if (clockMs >= nextPruneMs) {
      pruneReservations(clockMs);
    }
    List<MessageKey> newKeys = keys.stream().filter(key -> !table.hasKey(key)).toList();
    List<String> newMatches =
        newKeys.stream()
            .map(MessageKey::getMatch)
            .distinct()
            .filter(match -> !table.hasMatch(match))
            .toList();
    if (exceedsLimit(newKeys, expiryMsByKey, config.maxKeysPerShard() - table.getKeyCount())) {
      return Optional.of(new StateLimit("storage.max_keys_per_shard", config.maxKeysPerShard()));
    }
    if (exceedsLimit(
        newMatches, expiryMsByMatch, config.maxMatchesPerShard() - table.getMatchCount())) {
      return Optional.of(
          new StateLimit("storage.max_matches_per_shard", config.maxMatchesPerShard()));
    }
    newKeys.forEach(key -> expiryMsByKey.put(key, clockMs + LIFETIME_MS));
    newMatches.forEach(match -> expiryMsByMatch.put(match, clockMs + LIFETIME_MS));
    return Optional.empty();
  }

  private void pruneReservations(long clockMs) {
    expiryMsByKey
        .entrySet()
        .removeIf(entry -> entry.getValue() <= clockMs || table.hasKey(entry.getKey()));
    expiryMsByMatch
        .entrySet()
        .removeIf(entry -> entry.getValue() <= clockMs || table.hasMatch(entry.getKey()));
    // A pass over a few reservations is cheap enough for every call, which makes the limit exact.
    nextPruneMs = clockMs + Math.min(PRUNE_INTERVAL_MS, expiryMsByKey.size() / 1000);
  }

  private static <T> boolean exceedsLimit(List<T> requested, Map<T, Long> reserved, int freeCount) {
    long addedCount = requested.stream().filter(element -> !reserved.containsKey(element)).count();
    return addedCount > 0 && reserved.size() + addedCount > freeCount;
  }
}
