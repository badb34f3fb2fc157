package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.OffsetRange;
import dev.headstart.broker.shard.ScoredCursor;
import dev.headstart.broker.shard.ScoredRecords;
import dev.headstart.broker.shard.codec.BinaryReader;
import dev.headstart.broker.shard.codec.BinaryWriter;
import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.broker.shard.segment.SegmentRecord;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * The result of a read: the message records and score records that cover a range of offsets.
 *
 * @param earliestOffset the shard's earliest offset; the read has expired if it is above {@code
 *     firstOffset}
 */
public record StoredRecords(
    long earliestOffset,
    long firstOffset,
    long nextOffset,
    List<SegmentRecord> messages,
    List<SegmentRecord> scores)
    implements ScoredRecords {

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
        return new StoredRecords(range.earliest(), offset, nextOffset, messages, scores);
      }
    }
    return new StoredRecords(state.getOffsets().earliest(), offset, offset, List.of(), List.of());
  }

  public static StoredRecords readFrom(BinaryReader reader) {
    Function<BinaryReader, SegmentRecord> decoder =
        element -> SegmentRecord.decode(element.readBytes());
    return new StoredRecords(
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readList(decoder),
        reader.readList(decoder));
  }

  public void writeTo(BinaryWriter writer) {
    BiConsumer<SegmentRecord, BinaryWriter> encoder =
        (record, target) -> target.writeBytes(record.getBytes());
    writer.writeLong(earliestOffset);
    writer.writeLong(firstOffset);
    writer.writeLong(nextOffset);
    writer.writeList(messages, encoder);
    writer.writeList(scores, encoder);
  }

  public boolean isExpired() {
    return firstOffset < earliestOffset;
  }

  @Override
  public long getFirstOffset() {
    return firstOffset;
  }

  @Override
  public long getNextOffset() {
    return nextOffset;
  }

  @Override
  public long getStoredBytes() {
    return messages.stream().mapToLong(record -> record.getBytes().length).sum();
  }

  @Override
  public ScoredCursor openCursor() {
    return new StoredRecordCursor(this);
  }

  private static long getEndOffset(List<SegmentRecord> records, long defaultOffset) {
    return records.isEmpty() ? defaultOffset : records.get(records.size() - 1).getEndOffset();
  }
}
