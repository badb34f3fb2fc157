package dev.headstart.broker.shard.segment;

import dev.headstart.core.record.SegmentRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/** Consecutive records of one segment that await one write call. Guarded by its log's lock. */
final class PendingWrite {
  private static final int MAX_BYTES = 256 << 10;

  private final Segment segment;
  private final int position;
  private final List<SegmentRecord> records = new ArrayList<>();
  private int lengthBytes;
  private boolean isSealed;

  PendingWrite(Segment segment, int position, SegmentRecord firstRecord) {
    this.segment = segment;
    this.position = position;
    records.add(firstRecord);
    lengthBytes = firstRecord.getBytes().length;
  }

  /** Adds {@code record}, unless it needs a write of its own. */
  boolean tryAdd(Segment target, SegmentRecord record) {
    if (isSealed || !target.equals(segment) || lengthBytes >= MAX_BYTES) {
      return false;
    }
    records.add(record);
    lengthBytes += record.getBytes().length;
    return true;
  }

  /** Refuses further records, so that {@link #writeTo} can run without the lock. */
  void seal() {
    isSealed = true;
  }

  /** Writes the records at their position. Repeating a failed or partial write is harmless. */
  void writeTo(Path directory) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(lengthBytes);
    records.forEach(record -> buffer.put(record.getBytes()));
    buffer.flip();
    try (FileChannel channel =
        FileChannel.open(
            directory.resolve(segment.getFileName()),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE)) {
      while (buffer.hasRemaining()) {
        channel.write(buffer, (long) position + buffer.position());
      }
    }
  }

  /** Makes the records readable from the file, and returns the offset after the last one. */
  long markWritten() {
    segment.setWrittenBytes(position + lengthBytes);
    return records.get(records.size() - 1).getEndOffset();
  }
}
