package dev.headstart.broker.shard.leader;

import static java.util.Objects.requireNonNull;

import dev.headstart.broker.shard.KeySource;
import dev.headstart.broker.shard.MessageKey;
import dev.headstart.broker.shard.StateLimit;
import dev.headstart.broker.shard.StateUsage;
import dev.headstart.broker.shard.state.KeyTable;
import dev.headstart.core.config.StorageConfig;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Enforces the limits on keys and matches before a batch is saved.
 *
 * <p>The last fifth of each limit is kept for sources that have used little of it: matches with few
 * keys, and producers that have introduced few matches and hold few keys of that fifth. So free
 * text in {@code player} stops only new players of that match, and a room id in {@code match} only
 * new matches of that producer. All producers of one client get at most half of that fifth.
 *
 * <p>With tenants, the keys and matches of the requesting match's tenant count twice. That is the
 * rule of {@link dev.headstart.core.config.FairShare}, and leaves each tenant a last fifth of its
 * own.
 *
 * <p>A key enters the key table only when its first message is scored. Until then a reservation
 * counts it, so concurrent batches cannot pass a limit together. It ends when every message that
 * was saved within its lifetime is scored. Nothing here is replicated: a leader change can
 * overshoot a limit by the keys then in flight, and forgets who introduced each match and key.
 * Thread-safe.
 */
final class KeyReservations {
  static final long LIFETIME_MS = 30_000;
  static final int GUARANTEED_KEYS_PER_MATCH = 256;
  static final int GUARANTEED_MATCHES_PER_PRODUCER = 32;
  private static final int RESERVE_DIVISOR = 5;
  private static final int PRODUCER_SHARE_DIVISOR = 8;
  private static final int CLIENT_SHARE_DIVISOR = 2;
  private static final long PRUNE_INTERVAL_MS = 100;

  /** The {@code requestId} of a reservation on which several requests rely. */
  private static final long SHARED = 0;

  private record Reservation(String match, long expiryMs, long requestId) {}

  private final KeyTable table;
  private final StorageConfig config;
  private final Map<MessageKey, Reservation> reservations = new HashMap<>();
  private final Map<String, Integer> reservationCountsByMatch = new HashMap<>();

  /** The matches that have reservations and were not in the table. */
  private final Set<String> reservedMatches = new HashSet<>();

  private final Map<String, KeySource> producersByMatch = new HashMap<>();
  private final Map<String, Integer> matchCountsByProducer = new HashMap<>();

  /** The keys that were admitted from the last fifth of the limit. */
  private final Map<MessageKey, KeySource> producersByReserveKey = new HashMap<>();

  private final Map<String, Integer> reserveKeyCountsByProducer = new HashMap<>();
  private final Map<String, Integer> reserveKeyCountsByClient = new HashMap<>();

  /** The matches that were admitted from the last fifth of the limit. */
  private final Set<String> reserveMatches = new HashSet<>();

  private final Map<String, Integer> reserveMatchCountsByClient = new HashMap<>();
  private long nextPruneMs;
  private int keyCountAtLastPrune;

  /** The table's counts as of the last prune, or null if no request has needed them since. */
  private @Nullable TenantKeyCounts scoredTenantCounts;

  KeyReservations(KeyTable table, StorageConfig config) {
    this.table = table;
    this.config = config;
  }

  /**
   * Reserves all of {@code keys}, or none and returns a limit with the keys that exceed it.
   *
   * @param requestId identifies the request for {@link #cancelReservations}
   * @param oldestUnscoredClockMs {@link Long#MAX_VALUE} if every saved message is scored
   */
  synchronized Optional<StateLimit> reserveKeys(
      KeySource source,
      long requestId,
      List<MessageKey> keys,
      long clockMs,
      long oldestUnscoredClockMs) {
    // Obsolete reservations only make the counts too high, which has no effect below the reserve.
    TenantKeyCounts tenantCounts = new TenantKeyCounts(List.of());
    if (mayReachReserve(keys.size(), source.tenantPrefixes().isEmpty() ? 1 : 2)) {
      if (clockMs >= nextPruneMs || table.getKeyCount() != keyCountAtLastPrune) {
        releaseObsoleteKeys(Math.min(clockMs, oldestUnscoredClockMs));
      }
      if (clockMs >= nextPruneMs) {
        pruneReservations(clockMs);
      }
      if (!source.tenantPrefixes().isEmpty()) {
        tenantCounts = countTenantKeys(source.tenantPrefixes());
      }
    }
    // Read once, because a reserved key that is scored from now on would count twice.
    int scoredKeyCount = table.getKeyCount();
    int scoredMatchCount = table.getMatchCount();
    List<MessageKey> addedKeys = new ArrayList<>();
    Set<MessageKey> excessKeys = new HashSet<>();
    Set<MessageKey> keysOfExcessMatches = new HashSet<>();
    for (MessageKey key : keys) {
      if (table.hasKey(key)) {
        continue;
      }
      Reservation previous = reservations.get(key);
      Reservation reservation =
          new Reservation(
              key.getMatch(),
              clockMs + LIFETIME_MS,
              previous == null || previous.requestId() == requestId ? requestId : SHARED);
      if (previous != null) {
        reservations.put(key, reservation);
        continue;
      }
      int matchKeyCount = countKeys(reservation.match());
      TenantKeyCounts.Counts own = tenantCounts.getCounts(reservation.match());
      int keyCount = scoredKeyCount + reservations.size() + own.keyCount();
      if (isFull(
          keyCount,
          config.maxKeysPerShard(),
          matchKeyCount < GUARANTEED_KEYS_PER_MATCH && hasReserveQuota(source))) {
        excessKeys.add(key);
      } else if (matchKeyCount == 0
          && !tryReserveMatch(reservation.match(), source, scoredMatchCount + own.matchCount())) {
        keysOfExcessMatches.add(key);
      } else {
        reservations.put(key, reservation);
        addToCount(reservationCountsByMatch, reservation.match(), 1);
        addedKeys.add(key);
        tenantCounts.addCounts(reservation.match(), 1, matchKeyCount == 0 ? 1 : 0);
        if (isFull(keyCount, config.maxKeysPerShard(), /* mayUseReserve= */ false)
            && producersByReserveKey.putIfAbsent(key, source) == null) {
          addToReserveKeyCounts(source, 1);
        }
      }
    }
    if (excessKeys.isEmpty() && keysOfExcessMatches.isEmpty()) {
      return Optional.empty();
    }
    addedKeys.forEach(this::releaseKey);
    return Optional.of(
        excessKeys.isEmpty()
            ? new StateLimit(
                StateUsage.MATCH_LIMIT, config.maxMatchesPerShard(), keysOfExcessMatches)
            : new StateLimit(StateUsage.KEY_LIMIT, config.maxKeysPerShard(), excessKeys));
  }

  /** Releases those of {@code keys} that only request {@code requestId} has reserved. */
  synchronized void cancelReservations(long requestId, List<MessageKey> keys) {
    for (MessageKey key : keys) {
      Reservation reservation = reservations.get(key);
      if (reservation != null && requestId != SHARED && reservation.requestId() == requestId) {
        releaseKey(key);
      }
    }
  }

  /** Returns the scored and reserved counts. */
  private TenantKeyCounts countTenantKeys(List<String> prefixes) {
    if (scoredTenantCounts == null || !scoredTenantCounts.getPrefixes().equals(prefixes)) {
      scoredTenantCounts = TenantKeyCounts.countTable(table, prefixes);
    }
    TenantKeyCounts counts = scoredTenantCounts.createCopy();
    reservationCountsByMatch.forEach(
        (match, count) -> counts.addCounts(match, count, reservedMatches.contains(match) ? 1 : 0));
    return counts;
  }

  /** Each key and match counts at most {@code weight} times. */
  private boolean mayReachReserve(int newKeyCount, int weight) {
    int keyCount = weight * (table.getKeyCount() + reservations.size() + newKeyCount);
    int matchCount = weight * (table.getMatchCount() + reservedMatches.size() + newKeyCount);
    return isFull(keyCount, config.maxKeysPerShard(), /* mayUseReserve= */ false)
        || isFull(matchCount, config.maxMatchesPerShard(), /* mayUseReserve= */ false);
  }

  private boolean hasReserveQuota(KeySource source) {
    int limit = config.maxKeysPerShard();
    return isBelowShare(
            reserveKeyCountsByProducer, source.producer(), limit, PRODUCER_SHARE_DIVISOR)
        && isBelowShare(reserveKeyCountsByClient, source.client(), limit, CLIENT_SHARE_DIVISOR);
  }

  private static boolean isBelowShare(
      Map<String, Integer> counts, String name, int limit, int divisor) {
    return counts.getOrDefault(name, 0) < Math.max(1, limit / RESERVE_DIVISOR / divisor);
  }

  private void addToReserveKeyCounts(KeySource source, int delta) {
    addToCount(reserveKeyCountsByProducer, source.producer(), delta);
    addToCount(reserveKeyCountsByClient, source.client(), delta);
  }

  private boolean tryReserveMatch(String match, KeySource source, int scoredMatchCount) {
    releaseMatchIfUnused(match);
    int matchCount = scoredMatchCount + reservedMatches.size();
    int limit = config.maxMatchesPerShard();
    if (isFull(
        matchCount,
        limit,
        matchCountsByProducer.getOrDefault(source.producer(), 0) < GUARANTEED_MATCHES_PER_PRODUCER
            && isBelowShare(
                reserveMatchCountsByClient, source.client(), limit, CLIENT_SHARE_DIVISOR))) {
      return false;
    }
    reservedMatches.add(match);
    producersByMatch.put(match, source);
    addToCount(matchCountsByProducer, source.producer(), 1);
    if (isFull(matchCount, limit, /* mayUseReserve= */ false)) {
      reserveMatches.add(match);
      addToCount(reserveMatchCountsByClient, source.client(), 1);
    }
    return true;
  }

  private void releaseObsoleteKeys(long scoredThroughClockMs) {
    keyCountAtLastPrune = table.getKeyCount();
    scoredTenantCounts = null;
    reservations.entrySet().stream()
        .filter(
            entry ->
                entry.getValue().expiryMs() <= scoredThroughClockMs || table.hasKey(entry.getKey()))
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::releaseKey);
    reservedMatches.removeIf(match -> table.countKeys(match) > 0);
  }

  private void pruneReservations(long clockMs) {
    List.copyOf(producersByMatch.keySet()).forEach(this::releaseMatchIfUnused);
    List.copyOf(producersByReserveKey.keySet()).forEach(this::releaseReserveKeyIfUnused);
    // A pass over a few entries is cheap enough for every refusal, which makes a small limit exact.
    nextPruneMs =
        clockMs
            + Math.min(
                PRUNE_INTERVAL_MS,
                (reservations.size() + producersByMatch.size() + producersByReserveKey.size())
                    / 200);
  }

  private void releaseKey(MessageKey key) {
    String match = requireNonNull(reservations.remove(key)).match();
    addToCount(reservationCountsByMatch, match, -1);
    releaseMatchIfUnused(match);
    releaseReserveKeyIfUnused(key);
  }

  private void releaseReserveKeyIfUnused(MessageKey key) {
    if (producersByReserveKey.containsKey(key)
        && !reservations.containsKey(key)
        && !table.hasKey(key)) {
      addToReserveKeyCounts(requireNonNull(producersByReserveKey.remove(key)), -1);
    }
  }

  private void releaseMatchIfUnused(String match) {
    if (countKeys(match) == 0 && producersByMatch.containsKey(match)) {
      reservedMatches.remove(match);
      KeySource source = requireNonNull(producersByMatch.remove(match));
      addToCount(matchCountsByProducer, source.producer(), -1);
      if (reserveMatches.remove(match)) {
        addToCount(reserveMatchCountsByClient, source.client(), -1);
      }
    }
  }

  private int countKeys(String match) {
    return table.countKeys(match) + reservationCountsByMatch.getOrDefault(match, 0);
  }

  private static boolean isFull(int usedCount, int limit, boolean mayUseReserve) {
    return usedCount >= (mayUseReserve ? limit : limit - limit / RESERVE_DIVISOR);
  }

  private static void addToCount(Map<String, Integer> counts, String name, int delta) {
    counts.merge(name, delta, (count, unused) -> count + delta == 0 ? null : count + delta);
  }
}
