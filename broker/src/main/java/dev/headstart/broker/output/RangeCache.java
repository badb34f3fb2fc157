package dev.headstart.broker.output;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.headstart.core.record.RecordChecksums;
import dev.headstart.core.record.ScoredCursor;
import dev.headstart.core.record.ScoredRecords;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * What streams have last derived from consecutive records, so that each is derived once. One thread
 * cannot encode a hot shard's peak on a busy broker (journal/reader-recovery.md), so threads claim
 * consecutive ranges and encode them in parallel. None waits for another.
 *
 * <p>The tail and the backlog have separate budgets: streams that catch up share their work too,
 * and evict nothing that current streams need. Thread-safe.
 */
final class RangeCache<T extends RangeCache.Content> {
  private static final int RANGE_OVERHEAD_BYTES = 256;
  private static final int SOURCE_BYTES = 40;
  private static final int MAX_LOOKAHEAD_RANGES = 8;

  /** What is derived from one range. Immutable. */
  interface Content {
    long getEndOffset();

    int getMemoryBytes();
  }

  /** Derives the content of the cursor's next {@code maxCount} records, or of fewer. */
  private interface Encoder<T> {
    T encodeRange(int shard, ScoredCursor cursor, int maxCount);
  }

  /**
   * @param minRangeLength from this length up to three times it, a range ends with a chunk, which
   *     is then decompressed only once
   * @param maxTailDistance ranges further behind the shard's newest one belong to the backlog
   * @param chainsHelpers whether a helper asks for another, because two threads are too few
   */
  private record Limits(
      int minRangeLength, int maxTailDistance, int maxRegionBytes, boolean chainsHelpers) {}

  /** Offsets that one thread has claimed. Guarded by the cache's lock. */
  private final class Range {
    private final int shard;
    private final long firstOffset;
    private final List<RecordChecksums> sources = new ArrayList<>();

    /** Completes when the claim ends, even by a failure. */
    private final CompletableFuture<Boolean> released = new CompletableFuture<>();

    private long endOffset;
    private @Nullable T content;
    private int memoryBytes;

    /** Ends at {@code limitOffset} or earlier. */
    Range(int shard, ScoredRecords records, long firstOffset, long limitOffset) {
      this.shard = shard;
      this.firstOffset = firstOffset;
      endOffset = firstOffset;
      while (endOffset < Math.min(limitOffset, firstOffset + limits.minRangeLength())) {
        RecordChecksums source = records.findChecksums(endOffset);
        sources.add(source);
        endOffset = Math.min(source.endOffset(), limitOffset);
      }
    }

    /** A recovery replaces a suffix of the log, so only the last common offset is compared. */
    boolean isFrom(ScoredRecords records) {
      return sources.contains(
          records.findChecksums(Math.min(endOffset, records.getNextOffset()) - 1));
    }
  }

  /** A share of the cache, which evicts its oldest ranges. */
  private final class Region {
    private final Queue<Range> insertionOrder = new ArrayDeque<>();
    private long sizeBytes;

    void addRange(Range range) {
      insertionOrder.add(range);
      sizeBytes += range.memoryBytes;
      while (sizeBytes > limits.maxRegionBytes()) {
        Range evicted = insertionOrder.remove();
        getRanges(evicted.shard).remove(evicted.firstOffset, evicted);
        sizeBytes -= evicted.memoryBytes;
      }
    }
  }

  private final Map<Integer, NavigableMap<Long, Range>> rangesByShard = new HashMap<>();
  private final Region tail = new Region();
  private final Region backlog = new Region();
  private final Encoder<T> encoder;
  private final Limits limits;

  private RangeCache(Encoder<T> encoder, Limits limits) {
    this.encoder = encoder;
    this.limits = limits;
  }

  /** Creates the cache of the unfiltered streams. */
  static RangeCache<EncodedLines> createLineCache() {
    return createLineCache(/* compresses= */ false);
  }

  /** With {@code compresses}, lines also have their {@link SplicedZstdStream} blocks. */
  static RangeCache<EncodedLines> createLineCache(boolean compresses) {
    return new RangeCache<>(
        (shard, cursor, maxCount) -> new EncodedLines(shard, cursor, maxCount, compresses),
        new Limits(256, 1 << 15, 16 << 20, /* chainsHelpers= */ compresses));
  }

  /** Creates the cache of the filtered streams, whose cost is per range more than per record. */
  static RangeCache<IndexedRecords> createIndexCache() {
    return new RangeCache<>(
        (shard, cursor, maxCount) -> new IndexedRecords(cursor, maxCount),
        new Limits(2048, 1 << 18, 48 << 20, /* chainsHelpers= */ false));
  }

  /**
   * Returns content that includes {@code offset}, and is valid up to the end of {@code records}.
   * The result is null if other threads are encoding it and all that follows closely.
   *
   * @param helpers runs or discards tasks that encode the following ranges
   * @param retry is called once after a null result, on any thread, when this call can be repeated
   */
  @Nullable T getRange(
      int shard, ScoredRecords records, long offset, Executor helpers, Runnable retry) {
    while (true) {
      Range claimed;
      synchronized (this) {
        Range range = findRange(shard, records, offset);
        if (range != null && range.content != null) {
          return range.content;
        }
        claimed = claimRange(shard, records, offset);
        if (claimed == null) {
          var unused = requireNonNull(range).released.thenRun(retry);
          return null;
        }
      }
      requestHelper(claimed, records, offset, helpers);
      T content = encodeRange(claimed, records);
      if (claimed.firstOffset == offset) {
        return content;
      }
    }
  }

  private void requestHelper(Range claimed, ScoredRecords records, long offset, Executor helpers) {
    if (claimed.endOffset < records.getNextOffset()) {
      helpers.execute(() -> encodeAhead(claimed.shard, records, offset, helpers));
    }
  }

  private void encodeAhead(int shard, ScoredRecords records, long offset, Executor helpers) {
    try {
      Range claimed = claimRange(shard, records, offset);
      if (claimed != null) {
        if (limits.chainsHelpers()) {
          requestHelper(claimed, records, offset, helpers);
        }
        encodeRange(claimed, records);
      }
    } catch (RuntimeException e) {
      // The stream that reaches this range encodes it again, and reports the failure.
    }
  }

  /** Claims the first offsets from {@code offset} that are neither encoded nor claimed. */
  private synchronized @Nullable Range claimRange(int shard, ScoredRecords records, long offset) {
    for (int count = 0; count < MAX_LOOKAHEAD_RANGES && offset < records.getNextOffset(); count++) {
      Range range = findRange(shard, records, offset);
      if (range == null) {
        long nextRangeOffset =
            requireNonNullElse(getRanges(shard).higherKey(offset), Long.MAX_VALUE);
        long limitOffset =
            Math.min(
                offset + 3L * limits.minRangeLength(),
                Math.min(nextRangeOffset, records.getNextOffset()));
        range = new Range(shard, records, offset, limitOffset);
        getRanges(shard).put(offset, range);
        return range;
      }
      offset = range.endOffset;
    }
    return null;
  }

  private T encodeRange(Range range, ScoredRecords records) {
    T content = null;
    try {
      int count = (int) (range.endOffset - range.firstOffset);
      content = encoder.encodeRange(range.shard, records.openCursor(range.firstOffset), count);
      return content;
    } finally {
      endClaim(range, content);
      range.released.complete(true);
    }
  }

  private synchronized void endClaim(Range range, @Nullable T content) {
    NavigableMap<Long, Range> ranges = getRanges(range.shard);
    if (content == null) {
      ranges.remove(range.firstOffset, range);
      return;
    }
    range.content = content;
    range.endOffset = content.getEndOffset();
    range.memoryBytes =
        content.getMemoryBytes() + SOURCE_BYTES * range.sources.size() + RANGE_OVERHEAD_BYTES;
    (ranges.higherKey(range.firstOffset + limits.maxTailDistance()) == null ? tail : backlog)
        .addRange(range);
  }

  private @Nullable Range findRange(int shard, ScoredRecords records, long offset) {
    Map.Entry<Long, Range> entry = getRanges(shard).floorEntry(offset);
    return entry != null && offset < entry.getValue().endOffset && entry.getValue().isFrom(records)
        ? entry.getValue()
        : null;
  }

  private NavigableMap<Long, Range> getRanges(int shard) {
    return rangesByShard.computeIfAbsent(shard, unused -> new TreeMap<>());
  }
}
