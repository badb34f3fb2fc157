package dev.headstart.core.record;

import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.io.CorruptDataException;
import dev.headstart.core.io.DurableFiles;
import dev.headstart.core.message.ZstdBlocks;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The data of consecutive offsets, in the form that it has in memory, on disk and between brokers.
 *
 * <p>The layout is a CRC-32C of the rest (4 bytes), the total length (4), the format version (1),
 * the first offset (8), the offset count (4), the log clock (8), the Unix time (8; not in version
 * 2) and the payload. Immutable.
 */
public final class SegmentRecord {
  private static final int MIN_HEADER_BYTES = 29;

  /** The time of a version 2 record, which releases before 0.3 wrote and their log entries give. */
  public static final long NO_TIME = Long.MIN_VALUE;

  private static final int MIN_FORMAT_VERSION = 2;
  private static final int FORMAT_VERSION = 3;
  private static final int CHECKSUM_BYTES = Integer.BYTES;
  private static final int VERIFICATION_BUFFER_BYTES = 64 << 10;

  private final byte[] bytes;
  private final long firstOffset;
  private final int count;
  private final long clockMs;
  private final long timeMs;
  private volatile @Nullable WeakReference<byte[]> decompressedPayload;

  private SegmentRecord(byte[] bytes, long firstOffset, int count, long clockMs, long timeMs) {
    this.timeMs = timeMs;
    this.bytes = bytes;
    this.firstOffset = firstOffset;
    this.count = count;
    this.clockMs = clockMs;
  }

  public static SegmentRecord create(
      long firstOffset, int count, long clockMs, long timeMs, byte[] payload) {
    byte[] bytes = new byte[getHeaderBytes(timeMs) + payload.length];
    ByteBuffer buffer = ByteBuffer.wrap(bytes).position(CHECKSUM_BYTES);
    buffer
        .putInt(bytes.length)
        .put((byte) (timeMs == NO_TIME ? MIN_FORMAT_VERSION : FORMAT_VERSION));
    buffer.putLong(firstOffset).putInt(count).putLong(clockMs);
    if (timeMs != NO_TIME) {
      buffer.putLong(timeMs);
    }
    buffer.put(payload);
    buffer.putInt(0, computeChecksum(bytes));
    return new SegmentRecord(bytes, firstOffset, count, clockMs, timeMs);
  }

  /** Verifies and wraps the result of {@link #getBytes}, or throws {@link CorruptDataException}. */
  public static SegmentRecord decode(byte[] bytes) {
    BinaryReader reader = new BinaryReader(bytes);
    if (reader.readInt() != computeChecksum(bytes) || reader.readInt() != bytes.length) {
      throw new CorruptDataException("a record of " + bytes.length + " bytes fails its checksum");
    }
    int version = reader.readVersion("a segment record", MIN_FORMAT_VERSION, FORMAT_VERSION);
    return new SegmentRecord(
        bytes,
        reader.readLong(),
        reader.readInt(),
        reader.readLong(),
        version == MIN_FORMAT_VERSION ? NO_TIME : reader.readLong());
  }

  /**
   * Decodes concatenated records, which must cover consecutive offsets from {@code firstOffset}.
   */
  public static List<SegmentRecord> decodeAll(byte[] bytes, long firstOffset) {
    List<SegmentRecord> records = new ArrayList<>();
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    long expectedOffset = firstOffset;
    for (int position = 0; position < bytes.length; ) {
      int remaining = bytes.length - position;
      int length = remaining < MIN_HEADER_BYTES ? 0 : buffer.getInt(position + CHECKSUM_BYTES);
      if (length < MIN_HEADER_BYTES || length > remaining) {
        throw new CorruptDataException(
            "the record of offset " + expectedOffset + " declares length " + length);
      }
      SegmentRecord record = decode(Arrays.copyOfRange(bytes, position, position + length));
      if (record.firstOffset != expectedOffset) {
        throw new CorruptDataException(
            "found the record of offset " + record.firstOffset + ", expected " + expectedOffset);
      }
      records.add(record);
      expectedOffset = record.getEndOffset();
      position += length;
    }
    return records;
  }

  /**
   * Throws {@link CorruptDataException} unless {@code records} consists of intact records for
   * consecutive offsets. Holds no record in memory, because a damaged length can have any value.
   */
  public static void verifyAll(InputStream records) throws IOException {
    byte[] buffer = new byte[VERIFICATION_BUFFER_BYTES];
    Long expectedOffset = null;
    for (byte[] header = records.readNBytes(MIN_HEADER_BYTES);
        header.length > 0;
        header = records.readNBytes(MIN_HEADER_BYTES)) {
      BinaryReader reader = new BinaryReader(header);
      int expectedChecksum = reader.readInt();
      int lengthBytes = reader.readInt();
      CRC32C checksum = new CRC32C();
      checksum.update(header, CHECKSUM_BYTES, header.length - CHECKSUM_BYTES);
      long remainingBytes = (long) lengthBytes - header.length;
      while (remainingBytes > 0) {
        int byteCount = records.read(buffer, 0, (int) Math.min(buffer.length, remainingBytes));
        if (byteCount < 0) {
          break;
        }
        checksum.update(buffer, 0, byteCount);
        remainingBytes -= byteCount;
      }
      if (remainingBytes != 0 || (int) checksum.getValue() != expectedChecksum) {
        throw new CorruptDataException("a record of " + lengthBytes + " bytes fails its checksum");
      }
      var unused = reader.readVersion("a segment record", MIN_FORMAT_VERSION, FORMAT_VERSION);
      long firstOffset = reader.readLong();
      if (expectedOffset != null && firstOffset != expectedOffset) {
        throw new CorruptDataException(
            "found the record of offset " + firstOffset + ", expected " + expectedOffset);
      }
      expectedOffset = firstOffset + reader.readInt();
    }
  }

  /** Returns the header and the payload. Callers must not modify the array. */
  public byte[] getBytes() {
    return bytes;
  }

  public BinaryReader openPayload() {
    return new BinaryReader(ByteBuffer.wrap(bytes).position(getHeaderBytes(timeMs)));
  }

  /**
   * Returns the content of a payload that was compressed with {@link ZstdBlocks}. Callers share the
   * array until it is garbage-collected, and must not modify it.
   */
  public byte[] decompressPayload() {
    WeakReference<byte[]> reference = decompressedPayload;
    byte[] content = reference == null ? null : reference.get();
    if (content == null) {
      int headerBytes = getHeaderBytes(timeMs);
      content = ZstdBlocks.decompress(bytes, headerBytes, bytes.length - headerBytes);
      decompressedPayload = new WeakReference<>(content);
    }
    return content;
  }

  /** Returns the metadata of a payload that was compressed with {@link ZstdBlocks}. */
  public Optional<ByteBuffer> findPayloadMetadata() {
    return ZstdBlocks.findMetadata(bytes, getHeaderBytes(timeMs));
  }

  /** Replaces this record's {@link ChunkReference} with its frame, as if it had been inline. */
  public SegmentRecord withFrame(byte[] frame) {
    return create(
        firstOffset,
        count,
        clockMs,
        timeMs,
        ZstdBlocks.restoreFrame(bytes, getPayloadOffset(), frame));
  }

  /** Like {@link #withFrame}, for {@code messages} that replace those of a lost chunk. */
  public SegmentRecord withLostMessages(byte[] messages) {
    return create(
        firstOffset,
        count,
        clockMs,
        timeMs,
        ZstdBlocks.substituteFrame(bytes, getPayloadOffset(), ZstdBlocks.compress(messages)));
  }

  /** True for a result of {@link #withLostMessages}. */
  public boolean hasLostMessages() {
    return ZstdBlocks.hasSubstituteFrame(bytes, getPayloadOffset());
  }

  /** Returns the length of this message record, plus that of the frame that it may refer to. */
  public int getResolvedBytes() {
    return bytes.length
        + ChunkReference.findReference(this).map(ChunkReference::lengthBytes).orElse(0);
  }

  public long getFirstOffset() {
    return firstOffset;
  }

  public long getEndOffset() {
    return firstOffset + count;
  }

  /** Returns the log clock of the entry that created this record. */
  public long getClockMs() {
    return clockMs;
  }

  /** Returns the Unix time of the entry that created this record, or {@link #NO_TIME}. */
  public long getTimeMs() {
    return timeMs;
  }

  int getPayloadOffset() {
    return getHeaderBytes(timeMs);
  }

  private static int getHeaderBytes(long timeMs) {
    return MIN_HEADER_BYTES + (timeMs == NO_TIME ? 0 : Long.BYTES);
  }

  /** Returns the CRC-32C of the header and the payload. */
  public int getChecksum() {
    return ByteBuffer.wrap(bytes).getInt();
  }

  private static int computeChecksum(byte[] bytes) {
    return DurableFiles.computeChecksum(bytes, CHECKSUM_BYTES, bytes.length - CHECKSUM_BYTES);
  }
}
