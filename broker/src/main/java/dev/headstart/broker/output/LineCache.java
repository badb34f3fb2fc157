package dev.headstart.broker.output;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.headstart.core.record.RecordChecksums;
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
 * The JSON lines that unfiltered streams have encoded last, so that each is encoded once. One
 * thread cannot encode a hot shard's peak on a busy broker (journal/reader-recovery.md), so threads
 * claim consecutive ranges and encode them in parallel. None waits for another.
 *
 * <p>The tail and the backlog have separate budgets: streams that catch up share their work too,
 * and evict nothing that current streams need. Thread-safe.
 */
final class LineCache {
  private static final int MAX_REGION_BYTES = 16 << 20;
  private static final int RANGE_OVERHEAD_BYTES = 256;
  private static final int SOURCE_BYTES = 40;

  /** Between these lengths, a range ends with a chunk, which is then decompressed only once. */
  private static final int MIN_RANGE_LENGTH = 256;

  private static final int MAX_RANGE_LENGTH = 768;
  private static final int MAX_LOOKAHEAD_RANGES = 8;

  /** Lines that are further behind the shard's newest range belong to the backlog. */
  private static final int MAX_OFFSET_DISTANCE = 1 << 15;

  /** Offsets that one thread has claimed. Guarded by the cache's lock. */
  private static final class Range {
    private final int shard;
    private final long firstOffset;
    private final List<RecordChecksums> sources = new ArrayList<>();

    /** Completes when the claim ends, even by a failure. */
    private final CompletableFuture<Boolean> released = new CompletableFuture<>();

    private long endOffset;
    private @Nullable EncodedLines lines;
    private int memoryBytes;

    /** Ends at {@code limitOffset} or earlier. */
    Range(int shard, ScoredRecords records, long firstOffset, long limitOffset) {
      this.shard = shard;
      this.firstOffset = firstOffset;
      endOffset = firstOffset;
      while (endOffset < Math.min(limitOffset, firstOffset + MIN_RANGE_LENGTH)) {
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
      while (sizeBytes > MAX_REGION_BYTES) {
        Range evicted = insertionOrder.remove();
        getRanges(evicted.shard).remove(evicted.firstOffset, evicted);
        sizeBytes -= evicted.memoryBytes;
      }
    }
  }

  private final Map<Integer, NavigableMap<Long, Range>> rangesByShard = new HashMap<>();
  private final Region tail = new Region();
  private final Region backlog = new Region();

  /**
   * Returns lines that include {@code offset}, and are valid up to the end of {@code records}. The
   * result is null if other threads are encoding them and all that follows closely.
   *
   * @param helpers runs or discards tasks that encode the following ranges
   * @param retry is called once after a null result, on any thread, when this call can be repeated
   */
  @Nullable EncodedLines getLines(
      int shard, ScoredRecords records, long offset, Executor helpers, Runnable retry) {
    while (true) {
      Range claimed;
      synchronized (this) {
        Range range = findRange(shard, records, offset);
        if (range != null && range.lines != null) {
          return range.lines;
        }
        claimed = claimRange(shard, records, offset);
        if (claimed == null) {
          var unused = requireNonNull(range).released.thenRun(retry);
          return null;
        }
      }
      if (claimed.endOffset < records.getNextOffset()) {
        helpers.execute(() -> encodeAhead(shard, records, offset));
      }
      EncodedLines lines = encodeRange(claimed, records);
      if (claimed.firstOffset == offset) {
        return lines;
      }
    }
  }

  private void encodeAhead(int shard, ScoredRecords records, long offset) {
    try {
      Range claimed = claimRange(shard, records, offset);
      if (claimed != null) {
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
            Math.min(offset + MAX_RANGE_LENGTH, Math.min(nextRangeOffset, records.getNextOffset()));
        range = new Range(shard, records, offset, limitOffset);
        getRanges(shard).put(offset, range);
        return range;
      }
      offset = range.endOffset;
    }
    return null;
  }

  private EncodedLines encodeRange(Range range, ScoredRecords records) {
    EncodedLines lines = null;
    try {
      int count = (int) (range.endOffset - range.firstOffset);
      lines = new EncodedLines(range.shard, records.openCursor(range.firstOffset), count);
      return lines;
    } finally {
      endClaim(range, lines);
      range.released.complete(true);
    }
  }

  private synchronized void endClaim(Range range, @Nullable EncodedLines lines) {
    NavigableMap<Long, Range> ranges = getRanges(range.shard);
    if (lines == null) {
      ranges.remove(range.firstOffset, range);
      return;
    }
    range.lines = lines;
    range.endOffset = lines.getEndOffset();
    range.memoryBytes =
        lines.getMemoryBytes() + SOURCE_BYTES * range.sources.size() + RANGE_OVERHEAD_BYTES;
    (ranges.higherKey(range.firstOffset + MAX_OFFSET_DISTANCE) == null ? tail : backlog)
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
