package dev.headstart.core.record;

import dev.headstart.core.codec.BinaryWriter;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Encodes one stream of {@link #MEDIA_TYPE}, which carries stored records unchanged. Not
 * thread-safe.
 *
 * <p>A frame is its content's length (4 bytes), the shard (4), the first and the next stored offset
 * (8 each), the {@link ScoredRecords#offsetShift} (8), and the lists of message records and score
 * records that cover those offsets. A list omits a record that the shard's previous frame ended
 * inside. A frame without content is a keep-alive. After offsets of other stripes, a frame can name
 * a position instead: the shard, the next offset twice, and the position's time.
 */
public final class BlockFrameEncoder {
  /** A release that changes the frames or the stored records must raise this version. */
  public static final String MEDIA_TYPE = "application/vnd.headstart.blocks.v3";

  /** Bounds each list of a frame, except for the list's last record. */
  private static final int MAX_LIST_BYTES = 128 << 10;

  private final Map<Integer, Long> nextStoredOffsetByShard = new HashMap<>();

  /** A frame with its length prefix, and the offset after its last record. */
  @SuppressWarnings("ArrayRecordComponent")
  public record EncodedFrame(byte[] bytes, long nextOffset) {}

  public static byte[] encodeKeepAlive() {
    return new byte[Integer.BYTES];
  }

  public static byte[] encodePosition(int shard, long nextOffset, long timeMs) {
    int contentBytes = Integer.BYTES + 3 * Long.BYTES;
    return ByteBuffer.allocate(Integer.BYTES + contentBytes)
        .putInt(contentBytes)
        .putInt(shard)
        .putLong(nextOffset)
        .putLong(nextOffset)
        .putLong(timeMs)
        .array();
  }

  /**
   * Encodes a non-empty prefix of the offsets from {@code firstOffset} up to {@code limitOffset}.
   * {@code firstOffset} must be at least the next offset of the shard's previous frame, if there is
   * one.
   */
  public EncodedFrame encodeFrame(
      int shard, ScoredRecords records, long firstOffset, long limitOffset) {
    return encodeStoredOffsets(
        shard, records, firstOffset - records.offsetShift(), limitOffset - records.offsetShift());
  }

  private EncodedFrame encodeStoredOffsets(
      int shard, ScoredRecords records, long firstOffset, long limitOffset) {
    long nextOffset =
        Math.min(
            findListEnd(records.messages(), firstOffset, limitOffset),
            findListEnd(records.scores(), firstOffset, limitOffset));
    long sentOffset = nextStoredOffsetByShard.getOrDefault(shard, Long.MIN_VALUE);
    nextStoredOffsetByShard.put(shard, nextOffset);
    BinaryWriter writer = new BinaryWriter(1024);
    writer.writeInt(0);
    writer.writeInt(shard);
    writer.writeLong(firstOffset);
    writer.writeLong(nextOffset);
    writer.writeLong(records.offsetShift());
    for (List<SegmentRecord> list : List.of(records.messages(), records.scores())) {
      writer.writeList(
          list.stream()
              .filter(record -> record.getEndOffset() > firstOffset)
              .filter(record -> record.getFirstOffset() < nextOffset)
              .filter(record -> record.getFirstOffset() >= sentOffset)
              .toList(),
          (record, target) -> target.writeBytes(record.getBytes()));
    }
    byte[] bytes = writer.toByteArray();
    ByteBuffer.wrap(bytes).putInt(bytes.length - Integer.BYTES);
    return new EncodedFrame(bytes, nextOffset + records.offsetShift());
  }

  private static long findListEnd(List<SegmentRecord> list, long firstOffset, long limitOffset) {
    long listBytes = 0;
    for (SegmentRecord record : list) {
      listBytes += record.getEndOffset() > firstOffset ? record.getBytes().length : 0;
      if (listBytes >= MAX_LIST_BYTES) {
        return Math.min(limitOffset, record.getEndOffset());
      }
    }
    return limitOffset;
  }
}
