package dev.headstart.broker.shard.lane;

import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * One entry of a lane's Raft log.
 *
 * @param clockMs only decides, with {@code rollPolicy}, where a segment file ends
 * @param releasedPosition no shard needs a frame below it
 * @param minPosition the lane skips to this position if it ends before it
 * @param frames get the next positions
 */
record LaneEntry(
    long clockMs,
    SegmentLog.RollPolicy rollPolicy,
    long releasedPosition,
    long minPosition,
    List<byte[]> frames) {
  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = Byte.BYTES + 4 * Long.BYTES + 2 * Integer.BYTES;

  static LaneEntry decode(ByteBuffer bytes) {
    BinaryReader reader = new BinaryReader(bytes);
    var unused = reader.readVersion("a lane log entry", FORMAT_VERSION, FORMAT_VERSION);
    return new LaneEntry(
        reader.readLong(),
        new SegmentLog.RollPolicy(reader.readInt(), reader.readLong()),
        reader.readLong(),
        reader.readLong(),
        reader.readList(BinaryReader::readBytes));
  }

  /** Returns the length of {@code frames} as elements of a list. */
  static int countBytes(List<byte[]> frames) {
    return frames.stream().mapToInt(frame -> Integer.BYTES + frame.length).sum();
  }

  byte[] encode() {
    BinaryWriter writer = new BinaryWriter(HEADER_BYTES + countBytes(frames));
    writer.writeByte(FORMAT_VERSION);
    writer.writeLong(clockMs);
    writer.writeInt(rollPolicy.maxBytes());
    writer.writeLong(rollPolicy.maxSpanMs());
    writer.writeLong(releasedPosition);
    writer.writeLong(minPosition);
    writer.writeList(frames, (frame, output) -> output.writeBytes(frame));
    return writer.toByteArray();
  }
}
