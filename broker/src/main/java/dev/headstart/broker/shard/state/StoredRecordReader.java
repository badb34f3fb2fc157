package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.OffsetRange;
import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.core.record.SegmentRecord;
import dev.headstart.core.record.StoredRecords;
import java.util.List;

/** Collects the message records and score records of a read. */
public final class StoredRecordReader {
  private StoredRecordReader() {}

  /** {@link SegmentLog#readTail} or {@link SegmentLog#read}. */
  @FunctionalInterface
  public interface LogReader<E extends Exception> {
    List<SegmentRecord> read(SegmentLog log, long offset, long limitOffset, int maxBytes) throws E;
  }

  /** Reads from {@code offset}. The result is empty if {@code reader} finds no record for it. */
  public static <E extends Exception> StoredRecords read(
      ShardState state, long offset, int maxBytes, LogReader<E> reader) throws E {
    OffsetRange range = state.getOffsets();
    if (offset >= range.earliest() && offset < range.end()) {
      List<SegmentRecord> messages =
          reader.read(state.getMessageLog(), offset, range.end(), maxBytes);
      long messagesEnd = getEndOffset(messages, offset);
      List<SegmentRecord> scores = reader.read(state.getScoreLog(), offset, messagesEnd, maxBytes);
      long nextOffset = Math.min(messagesEnd, getEndOffset(scores, offset));
      if (nextOffset > offset) {
        long ageMs = state.getClockMs() - scores.get(0).getClockMs();
        return new StoredRecords(range.earliest(), offset, nextOffset, ageMs, messages, scores);
      }
    }
    return new StoredRecords(
        state.getOffsets().earliest(), offset, offset, 0, List.of(), List.of());
  }

  private static long getEndOffset(List<SegmentRecord> records, long defaultOffset) {
    return records.isEmpty() ? defaultOffset : records.get(records.size() - 1).getEndOffset();
  }
}
