package dev.headstart.core.record;

import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.io.CorruptDataException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decodes the frames of one {@link BlockFrameEncoder}, in order. Not thread-safe. */
public final class BlockFrameDecoder {
  private final Map<Integer, SegmentRecord> lastMessageRecordByShard = new HashMap<>();
  private final Map<Integer, SegmentRecord> lastScoreRecordByShard = new HashMap<>();

  /** The content of a frame that is no keep-alive. */
  public sealed interface Frame {}

  /** A shard, and a cursor before the first record of its frame. */
  public record Records(int shard, ScoredCursor cursor) implements Frame {}

  /** The stream has sent all of its records of {@code shard} before {@code nextOffset}. */
  public record Position(int shard, long nextOffset, long timeMs) implements Frame {}

  /** Decodes a frame without its length prefix, or throws {@link CorruptDataException}. */
  public Frame decodeFrame(ByteBuffer content) {
    BinaryReader reader = new BinaryReader(content);
    int shard = reader.readInt();
    long firstOffset = reader.readLong();
    long nextOffset = reader.readLong();
    if (firstOffset == nextOffset) {
      return new Position(shard, nextOffset, reader.readLong());
    }
    long shift = reader.readLong();
    List<SegmentRecord> messages =
        readRecords(reader, lastMessageRecordByShard.get(shard), firstOffset, nextOffset);
    List<SegmentRecord> scores =
        readRecords(reader, lastScoreRecordByShard.get(shard), firstOffset, nextOffset);
    lastMessageRecordByShard.put(shard, messages.get(messages.size() - 1));
    lastScoreRecordByShard.put(shard, scores.get(scores.size() - 1));
    return new Records(
        shard,
        new StoredRecordCursor(firstOffset + shift, nextOffset + shift, shift, messages, scores));
  }

  private static List<SegmentRecord> readRecords(
      BinaryReader reader, @Nullable SegmentRecord previous, long firstOffset, long nextOffset) {
    List<SegmentRecord> records = new ArrayList<>();
    if (previous != null && previous.getEndOffset() > firstOffset) {
      records.add(previous);
    }
    records.addAll(reader.readList(element -> SegmentRecord.decode(element.readBytes())));
    long coveredOffset = firstOffset;
    for (SegmentRecord record : records) {
      if (record.getFirstOffset() > coveredOffset || record.getEndOffset() <= coveredOffset) {
        break;
      }
      coveredOffset = record.getEndOffset();
    }
    if (coveredOffset == firstOffset || coveredOffset < nextOffset) {
      throw new CorruptDataException("a frame has no record for offset " + coveredOffset);
    }
    return records;
  }
}
