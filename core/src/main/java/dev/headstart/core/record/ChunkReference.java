package dev.headstart.core.record;

import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.io.DurableFiles;
import dev.headstart.core.message.ZstdBlocks;
import java.util.Optional;

/**
 * Names the data frame of a chunk that a lane stores. In a shard, the reference replaces that frame
 * with a skippable one, and the chunk's metadata frames follow unchanged.
 *
 * @param writerId the broker that led the lane when it stored the frame
 * @param checksum the frame's CRC-32C
 */
public record ChunkReference(int lane, long position, int writerId, int lengthBytes, int checksum) {
  private static final int ENCODED_BYTES = 4 * Integer.BYTES + Long.BYTES;

  public static ChunkReference describeFrame(int lane, long position, int writerId, byte[] frame) {
    return new ChunkReference(lane, position, writerId, frame.length, computeChecksum(frame));
  }

  /** Returns the reference in a message record, or nothing if its chunk is inline. */
  public static Optional<ChunkReference> findReference(SegmentRecord record) {
    return findReference(record.getBytes(), record.getPayloadOffset());
  }

  /** Returns the reference in the chunk that starts at {@code offset}, unless that is inline. */
  public static Optional<ChunkReference> findReference(byte[] bytes, int offset) {
    return ZstdBlocks.findPlaceholder(bytes, offset)
        .map(BinaryReader::new)
        .map(ChunkReference::readFrom);
  }

  public static ChunkReference readFrom(BinaryReader reader) {
    return new ChunkReference(
        reader.readInt(), reader.readLong(), reader.readInt(), reader.readInt(), reader.readInt());
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeInt(lane);
    writer.writeLong(position);
    writer.writeInt(writerId);
    writer.writeInt(lengthBytes);
    writer.writeInt(checksum);
  }

  /** Returns {@code chunk}, which starts with the described frame, with this reference instead. */
  public byte[] replaceFrame(byte[] chunk) {
    BinaryWriter writer = new BinaryWriter(ENCODED_BYTES);
    writeTo(writer);
    return ZstdBlocks.replaceFrame(chunk, lengthBytes, writer.toByteArray());
  }

  /** A lane that has lost its tail stores other frames at the same positions. */
  public boolean matchesFrame(byte[] frame) {
    return frame.length == lengthBytes && computeChecksum(frame) == checksum;
  }

  private static int computeChecksum(byte[] frame) {
    return DurableFiles.computeChecksum(frame, 0, frame.length);
  }
}
