package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.OffsetRange;
import dev.headstart.broker.shard.OffsetTimeline;
import dev.headstart.broker.shard.ReadRequest;
import dev.headstart.broker.shard.segment.DamagedFileException;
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

  /**
   * Reads consecutive offsets from {@code offset}, or from the end of the gap that starts there.
   * The result is empty if {@code reader} finds no record for it.
   */
  public static <E extends Exception> StoredRecords read(
      ShardState state, long offset, int maxBytes, LogReader<E> reader) throws E {
    return read(state, new ReadRequest(offset, maxBytes, 0), reader);
  }

  /**
   * Reads one block of the request's stripe at most. If none follows without a gap, the result is
   * the last record before that block, which advances the reader's position.
   */
  public static <E extends Exception> StoredRecords read(
      ShardState state, ReadRequest request, LogReader<E> reader) throws E {
    long offset = request.offset();
    int maxBytes = request.maxBytes();
    OffsetRange range = state.getOffsets();
    OffsetTimeline timeline = state.getTimeline();
    long index = timeline.toIndex(offset);
    long firstOffset = timeline.toOffset(index);
    if (timeline.findEnclosingGap(offset).isPresent()) {
      return StoredRecords.createEmpty(firstOffset, offset);
    }
    if (index >= range.earliest() && index < range.end()) {
      long limitIndex = Math.min(range.end(), timeline.findRunEndIndex(index));
      long shift = firstOffset - index;
      limitIndex = Math.min(limitIndex, request.stripe().findBlockEnd(firstOffset) - shift);
      if (firstOffset == offset) {
        index = Math.min(request.stripe().findNextOffset(offset) - shift, limitIndex - 1);
      }
      List<SegmentRecord> messages =
          limitResolvedBytes(
              reader.read(state.getMessageLog(), index, limitIndex, maxBytes), maxBytes);
      long messagesEnd = Math.min(limitIndex, getEndOffset(messages, index));
      List<SegmentRecord> scores = reader.read(state.getScoreLog(), index, messagesEnd, maxBytes);
      long count = Math.min(messagesEnd, getEndOffset(scores, index)) - index;
      if (count > 0) {
        return new StoredRecords(
            timeline.toOffset(range.earliest()),
            index + shift,
            index + shift + count,
            shift,
            state.getClockMs() - scores.get(0).getClockMs(),
            messages,
            scores);
      }
    }
    return StoredRecords.createEmpty(timeline.toOffset(state.getOffsets().earliest()), firstOffset);
  }

  /** Reads the one chunk at {@code offset}, unless that has expired. It may block on the disk. */
  public static StoredRecords readRecord(ShardState state, long offset)
      throws DamagedFileException {
    return read(state, offset, 1, SegmentLog::read);
  }

  /** Returns the prefix of {@code messages} that reaches {@code maxBytes} once it is resolved. */
  private static List<SegmentRecord> limitResolvedBytes(
      List<SegmentRecord> messages, int maxBytes) {
    long resolvedBytes = 0;
    for (int index = 0; index < messages.size(); index++) {
      resolvedBytes += messages.get(index).getResolvedBytes();
      if (resolvedBytes >= maxBytes) {
        return messages.subList(0, index + 1);
      }
    }
    return messages;
  }

  private static long getEndOffset(List<SegmentRecord> records, long defaultOffset) {
    return records.isEmpty() ? defaultOffset : records.get(records.size() - 1).getEndOffset();
  }
}
