package dev.headstart.broker.shard.lane;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.broker.shard.ChunkKeys;
import dev.headstart.broker.shard.MessageKey;
import dev.headstart.broker.shard.OffsetExpiredException;
import dev.headstart.core.message.MessageBlockWriter;
import dev.headstart.core.record.ChunkReference;
import dev.headstart.core.record.SegmentRecord;
import dev.headstart.core.record.StoredRecords;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Replaces the references in a read with their chunks. Readers of the same records share one fetch
 * and one resolved record, and so also its decompression. Thread-safe; no method blocks.
 */
public final class ChunkResolver {
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  /** A recovery or a restore can give one reference to several records. */
  private record Key(
      ChunkReference reference, long firstOffset, long clockMs, long timeMs, int memoryBytes) {}

  /** {@code result} is empty if the lane no longer has the chunk. */
  private record Load(
      Key key, SegmentRecord record, CompletableFuture<Optional<SegmentRecord>> result) {}

  private final ChunkLoader loader;
  private final ReferringShards shards;
  private final LaneMeters meters;
  private final long maxCachedBytes;
  private final Map<Key, CompletableFuture<Optional<SegmentRecord>>> cache = new LinkedHashMap<>();
  private long cachedBytes;

  ChunkResolver(
      ChunkLoader loader, ReferringShards shards, LaneMeters meters, long maxCachedBytes) {
    this.loader = loader;
    this.shards = shards;
    this.meters = meters;
    this.maxCachedBytes = maxCachedBytes;
  }

  /**
   * Returns {@code records} with their messages, up to the first whose lane is unavailable. Fails
   * if that is the first record, and with {@link OffsetExpiredException} if it has just expired.
   */
  public CompletableFuture<StoredRecords> resolveRecords(int shard, StoredRecords records) {
    return resolveRecords(shard, records, record -> true);
  }

  /**
   * Resolves only the references that {@code isNeeded} accepts; the others cannot be decompressed.
   */
  public CompletableFuture<StoredRecords> resolveRecords(
      int shard, StoredRecords records, Predicate<SegmentRecord> isNeeded) {
    if (!records.hasReference()) {
      return completedFuture(records);
    }
    Map<Integer, List<Load>> loadsByLane = new TreeMap<>();
    List<CompletableFuture<Optional<SegmentRecord>>> results = new ArrayList<>();
    for (SegmentRecord record : records.messages()) {
      results.add(
          ChunkReference.findReference(record)
              .filter(reference -> isNeeded.test(record))
              .map(reference -> findOrAddLoad(reference, record, loadsByLane))
              .orElseGet(() -> completedFuture(Optional.of(record))));
    }
    loadsByLane.values().forEach(this::startLoads);
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .handle((unused, failure) -> collectPrefix(results))
        .thenCompose(prefix -> replaceMessages(shard, records, prefix));
  }

  private static List<Optional<SegmentRecord>> collectPrefix(
      List<CompletableFuture<Optional<SegmentRecord>>> results) {
    long count = results.stream().takeWhile(result -> !result.isCompletedExceptionally()).count();
    return results.stream().limit(Math.max(1, count)).map(CompletableFuture::join).toList();
  }

  /** A lagging replica still has records whose chunks are released, so the leader decides. */
  private CompletableFuture<StoredRecords> replaceMessages(
      int shard, StoredRecords records, List<Optional<SegmentRecord>> resolved) {
    if (resolved.stream().allMatch(Optional::isPresent)) {
      return completedFuture(records.withMessages(resolved.stream().map(Optional::get).toList()));
    }
    return shards
        .getOffsets(shard)
        .thenApply(
            retained -> {
              if (records.firstOffset() < retained.earliest()) {
                throw new OffsetExpiredException(shard, records.firstOffset(), retained.earliest());
              }
              return records.withMessages(
                  IntStream.range(0, resolved.size())
                      .mapToObj(
                          index ->
                              resolved
                                  .get(index)
                                  .orElseGet(() -> createLostRecord(records.messages().get(index))))
                      .toList());
            });
  }

  /** Returns a record whose messages have only their keys. */
  private SegmentRecord createLostRecord(SegmentRecord record) {
    meters.lostChunks().increment();
    ChunkKeys keys = ChunkKeys.findKeys(record).orElseThrow();
    MessageBlockWriter messages = new MessageBlockWriter();
    for (int index = 0; index < record.getEndOffset() - record.getFirstOffset(); index++) {
      MessageKey key = keys.getKey(index);
      messages.append(key.getMatch(), key.getPlayer(), null, "", MessageBlockWriter.NO_TIME);
    }
    return record.withLostMessages(messages.toByteArray());
  }

  private synchronized CompletableFuture<Optional<SegmentRecord>> findOrAddLoad(
      ChunkReference reference, SegmentRecord record, Map<Integer, List<Load>> loadsByLane) {
    Key key =
        new Key(
            reference,
            record.getFirstOffset(),
            record.getClockMs(),
            record.getTimeMs(),
            record.getResolvedBytes() + ENTRY_OVERHEAD_BYTES);
    CompletableFuture<Optional<SegmentRecord>> result = cache.get(key);
    if (result == null) {
      result = new CompletableFuture<>();
      loadsByLane
          .computeIfAbsent(reference.lane(), lane -> new ArrayList<>())
          .add(new Load(key, record, result));
      cache.put(key, result);
      cachedBytes += key.memoryBytes();
      while (cachedBytes > maxCachedBytes) {
        evictRecord(cache.keySet().iterator().next());
      }
    }
    return result;
  }

  private synchronized void evictRecord(Key key) {
    if (cache.remove(key) != null) {
      cachedBytes -= key.memoryBytes();
    }
  }

  private void startLoads(List<Load> loads) {
    var unused =
        loader
            .loadChunks(loads.stream().map(load -> load.key().reference()).toList())
            .whenComplete(
                (frames, failure) -> {
                  for (int index = 0; index < loads.size(); index++) {
                    Load load = loads.get(index);
                    if (failure == null) {
                      load.result().complete(frames.get(index).map(load.record()::withFrame));
                    } else {
                      evictRecord(load.key());
                      load.result().completeExceptionally(failure);
                    }
                  }
                });
  }
}
