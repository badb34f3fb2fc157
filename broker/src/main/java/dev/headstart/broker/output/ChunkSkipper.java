package dev.headstart.broker.output;

import dev.headstart.broker.shard.ChunkKeys;
import dev.headstart.core.message.Utf8Slice;
import dev.headstart.core.record.ScoredRecords;
import dev.headstart.core.record.SegmentRecord;
import java.util.stream.IntStream;

/**
 * Spares a filtered stream that reads history the decompression of chunks whose {@link ChunkKeys}
 * have none of its matches. Not thread-safe.
 */
final class ChunkSkipper {
  private final ScoredRecords records;
  private final RecordFilter filter;
  private int recordIndex;
  private long chunkEndOffset;
  private boolean skipsChunk;

  ChunkSkipper(ScoredRecords records, RecordFilter filter) {
    this.records = records;
    this.filter = filter;
  }

  /** Returns whether the chunk of {@code offset} lacks the filter's matches. Offsets ascend. */
  boolean canSkipRecord(long offset) {
    if (offset >= chunkEndOffset) {
      SegmentRecord record;
      do {
        record = records.messages().get(recordIndex++);
        chunkEndOffset = record.getEndOffset() + records.offsetShift();
      } while (offset >= chunkEndOffset);
      skipsChunk = lacksMatches(record, filter);
    }
    return skipsChunk;
  }

  static boolean lacksMatches(SegmentRecord record, RecordFilter filter) {
    return ChunkKeys.findKeys(record).filter(keys -> !hasMatch(keys, filter)).isPresent();
  }

  private static boolean hasMatch(ChunkKeys keys, RecordFilter filter) {
    return IntStream.range(0, keys.getKeyCount())
        .anyMatch(key -> filter.acceptsMatch(Utf8Slice.of(keys.copyKey(key).getMatch())));
  }
}
