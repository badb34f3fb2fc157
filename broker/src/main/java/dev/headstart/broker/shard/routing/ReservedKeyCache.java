package dev.headstart.broker.shard.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.broker.shard.ChunkKeys;
import dev.headstart.broker.shard.MessageKey;
import dev.headstart.broker.shard.SeededHash;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.broker.shard.StateLimit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * The keys that leaders have recently accepted, so that only a batch with a new key costs a round
 * trip for the check of limits. A key expires here well before its reservation does. Thread-safe.
 */
final class ReservedKeyCache {
  static final long LIFETIME_NS = TimeUnit.SECONDS.toNanos(10);
  private static final int MIN_SLOTS = 1 << 12;
  private static final int MAX_SLOTS = 1 << 21;

  /** A set of 64-bit hashes, with linear probing. A collision only skips a check. */
  private record Generation(AtomicLongArray slots, AtomicInteger size, long startNs) {
    Generation(int slotCount, long startNs) {
      this(new AtomicLongArray(slotCount), new AtomicInteger(), startNs);
    }

    boolean isFull() {
      return 2 * size.get() >= slots.length();
    }

    boolean hasHash(long hash) {
      return slots.get(findSlot(hash)) == hash;
    }

    void addHash(long hash) {
      if (!isFull() && slots.compareAndSet(findSlot(hash), 0, hash)) {
        size.incrementAndGet();
      }
    }

    private int findSlot(long hash) {
      int mask = slots.length() - 1;
      for (int slot = (int) (hash >>> Integer.SIZE) & mask; ; slot = (slot + 1) & mask) {
        long content = slots.get(slot);
        if (content == 0 || content == hash) {
          return slot;
        }
      }
    }
  }

  private final LongSupplier clockNs;
  private volatile Generation generation;

  ReservedKeyCache(LongSupplier clockNs) {
    this.clockNs = clockNs;
    generation = new Generation(MIN_SLOTS, clockNs.getAsLong());
  }

  /**
   * Passes the keys of {@code block} that are neither cached nor stored, if any, to {@code
   * reserveKeys}.
   *
   * @param isStored whether this broker's replica has the key, which then needs no reservation
   */
  CompletableFuture<Optional<StateLimit>> checkKeys(
      ShardBlock block,
      Predicate<MessageKey> isStored,
      Function<List<MessageKey>, CompletableFuture<Optional<StateLimit>>> reserveKeys) {
    Generation cached = getUnexpiredGeneration();
    Map<MessageKey, Long> hashesByMissingKey = new LinkedHashMap<>();
    for (ChunkKeys keys : block.keys()) {
      for (int index = 0; index < keys.getKeyCount(); index++) {
        long hash =
            SeededHash.hashRange(keys.getKeyBytes(), keys.getKeyStart(index), keys.getKeyEnd(index))
                | 1;
        if (!cached.hasHash(hash)) {
          MessageKey key = keys.copyKey(index);
          if (isStored.test(key)) {
            cached.addHash(hash);
          } else {
            hashesByMissingKey.put(key, hash);
          }
        }
      }
    }
    if (hashesByMissingKey.isEmpty()) {
      return completedFuture(Optional.empty());
    }
    return reserveKeys
        .apply(List.copyOf(hashesByMissingKey.keySet()))
        .thenApply(
            limit -> {
              if (limit.isEmpty()) {
                hashesByMissingKey.values().forEach(cached::addHash);
              }
              return limit;
            });
  }

  /** Concurrent callers may each replace the generation, which only causes cache misses. */
  private Generation getUnexpiredGeneration() {
    long nowNs = clockNs.getAsLong();
    Generation current = generation;
    if (nowNs - current.startNs() >= LIFETIME_NS
        || (current.isFull() && current.slots().length() < MAX_SLOTS)) {
      int slotCount = 8 * Integer.highestOneBit(current.size().get());
      current = new Generation(Math.max(MIN_SLOTS, Math.min(MAX_SLOTS, slotCount)), nowNs);
      generation = current;
    }
    return current;
  }
}
