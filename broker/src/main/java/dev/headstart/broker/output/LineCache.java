package dev.headstart.broker.output;

import dev.headstart.core.record.RecordChecksums;
import dev.headstart.core.record.ScoredCursor;
import dev.headstart.core.record.ScoredRecords;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The JSON lines that unfiltered streams have encoded last, so that the first stream encodes for
 * those that follow it. The tail and the backlog have separate budgets: streams that catch up share
 * their work too, and evict nothing that current streams need. Thread-safe.
 */
final class LineCache {
  private static final int MAX_REGION_BYTES = 16 << 20;
  private static final int ENTRY_BYTES = 60 << 10;
  private static final int ENTRY_OVERHEAD_BYTES = 192;
  private static final int TYPICAL_LINE_BYTES = 400;
  private static final int SOURCE_BYTES = 40;

  /** Lines that are further behind the shard's newest entry belong to the backlog. */
  private static final int MAX_OFFSET_DISTANCE = 1 << 15;

  /** The lines of consecutive offsets. Immutable. */
  static final class Lines {
    private final int shard;
    private final long firstOffset;
    private final byte[] bytes;

    /** The index in {@link #bytes} of each line's start, and then of the last line's end. */
    private final int[] boundaries;

    private final List<RecordChecksums> sources = new ArrayList<>();

    private Lines(ReadResult result, long firstOffset) {
      ScoredCursor cursor = result.resumeCursor(firstOffset);
      IntStream.Builder indexes = IntStream.builder().add(0);
      JsonBuffer json =
          new JsonBuffer(
              (int)
                  Math.min(
                      ENTRY_BYTES + 4096,
                      TYPICAL_LINE_BYTES * (result.records.getNextOffset() - firstOffset)));
      while (json.getSize() < ENTRY_BYTES && cursor.next()) {
        RecordJson.appendLine(json, result.shard, cursor);
        indexes.add(json.getSize());
      }
      shard = result.shard;
      this.firstOffset = firstOffset;
      bytes = json.toByteArray();
      boundaries = indexes.build().toArray();
      for (long offset = firstOffset; offset < getEndOffset(); ) {
        RecordChecksums source = result.records.findChecksums(offset);
        sources.add(source);
        offset = source.endOffset();
      }
    }

    long getEndOffset() {
      return firstOffset + boundaries.length - 1;
    }

    void appendRange(long startOffset, long endOffset, JsonBuffer json) {
      int start = boundaries[(int) (startOffset - firstOffset)];
      json.appendRange(bytes, start, boundaries[(int) (endOffset - firstOffset)] - start);
    }

    void writeRange(long startOffset, long endOffset, OutputStream output) throws IOException {
      int start = boundaries[(int) (startOffset - firstOffset)];
      output.write(bytes, start, boundaries[(int) (endOffset - firstOffset)] - start);
    }

    /** A recovery replaces a suffix of the log, so only the last common offset is compared. */
    private boolean isEncodedFrom(ScoredRecords records) {
      return sources.contains(
          records.findChecksums(Math.min(getEndOffset(), records.getNextOffset()) - 1));
    }

    private int getMemoryBytes() {
      return bytes.length
          + Integer.BYTES * boundaries.length
          + SOURCE_BYTES * sources.size()
          + ENTRY_OVERHEAD_BYTES;
    }
  }

  /** A share of the cache, which evicts its oldest entries. */
  private final class Region {
    private final Queue<Lines> insertionOrder = new ArrayDeque<>();
    private long sizeBytes;

    synchronized Lines addLines(Lines lines) {
      getShardLines(lines.shard).put(lines.firstOffset, lines);
      insertionOrder.add(lines);
      sizeBytes += lines.getMemoryBytes();
      while (sizeBytes > MAX_REGION_BYTES) {
        Lines evicted = insertionOrder.remove();
        getShardLines(evicted.shard).remove(evicted.firstOffset, evicted);
        sizeBytes -= evicted.getMemoryBytes();
      }
      return lines;
    }
  }

  private record Position(int shard, long offset) {}

  private final Map<Integer, NavigableMap<Long, Lines>> linesByShard = new ConcurrentHashMap<>();

  /** A stream that follows another soon reaches it, and must then wait for its encoding. */
  private final Map<Position, Object> encodingLocks = new ConcurrentHashMap<>();

  private final Region tail = new Region();
  private final Region backlog = new Region();

  /** Returns lines that include {@code offset}. They are valid up to the end of {@code result}. */
  Lines getLines(ReadResult result, long offset) {
    NavigableMap<Long, Lines> cached = getShardLines(result.shard);
    Lines lines = findLines(cached, result.records, offset);
    if (lines != null) {
      return lines;
    }
    Position position = new Position(result.shard, offset);
    synchronized (encodingLocks.computeIfAbsent(position, unused -> new Object())) {
      try {
        lines = findLines(cached, result.records, offset);
        Region region = cached.higherKey(offset + MAX_OFFSET_DISTANCE) == null ? tail : backlog;
        return lines != null ? lines : region.addLines(new Lines(result, offset));
      } finally {
        encodingLocks.remove(position);
      }
    }
  }

  private NavigableMap<Long, Lines> getShardLines(int shard) {
    return linesByShard.computeIfAbsent(shard, unused -> new ConcurrentSkipListMap<>());
  }

  private static @Nullable Lines findLines(
      NavigableMap<Long, Lines> cached, ScoredRecords records, long offset) {
    Map.Entry<Long, Lines> entry = cached.floorEntry(offset);
    return entry != null
            && offset < entry.getValue().getEndOffset()
            && entry.getValue().isEncodedFrom(records)
        ? entry.getValue()
        : null;
  }
}
