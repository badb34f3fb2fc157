package dev.headstart.broker.output;

import dev.headstart.core.record.ScoredCursor;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The JSON lines of consecutive offsets. Immutable. */
final class EncodedLines implements RangeCache.Content {
  private static final int MAX_BYTES = 256 << 10;
  private static final ThreadLocal<JsonBuffer> BUFFERS = ThreadLocal.withInitial(JsonBuffer::new);

  private final long firstOffset;
  private final byte[] bytes;

  /** The index in {@link #bytes} of each line's start, and then of the last line's end. */
  private final int[] boundaries;

  private final byte @Nullable [] compressedBlocks;

  /** Encodes the cursor's next {@code maxCount} records, or fewer if their lines are long. */
  EncodedLines(int shard, ScoredCursor cursor, int maxCount, boolean compresses) {
    firstOffset = cursor.getOffset() + 1;
    JsonBuffer json = BUFFERS.get();
    json.clear();
    int[] indexes = new int[maxCount + 1];
    int count = 0;
    while (count < maxCount && json.getSize() < MAX_BYTES && cursor.next()) {
      RecordJson.appendLine(json, shard, cursor);
      indexes[++count] = json.getSize();
    }
    bytes = json.toByteArray();
    boundaries = Arrays.copyOf(indexes, count + 1);
    try {
      compressedBlocks =
          compresses ? SplicedZstdStream.compressBlocks(bytes, 0, bytes.length) : null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public long getEndOffset() {
    return firstOffset + boundaries.length - 1;
  }

  @Override
  public int getMemoryBytes() {
    return bytes.length
        + (compressedBlocks == null ? 0 : compressedBlocks.length)
        + Integer.BYTES * boundaries.length;
  }

  void appendRange(long startOffset, long endOffset, JsonBuffer json) {
    int start = boundaries[(int) (startOffset - firstOffset)];
    json.appendRange(bytes, start, boundaries[(int) (endOffset - firstOffset)] - start);
  }

  void writeRange(long startOffset, long endOffset, OutputStream output) throws IOException {
    int start = boundaries[(int) (startOffset - firstOffset)];
    int length = boundaries[(int) (endOffset - firstOffset)] - start;
    if (length == bytes.length
        && compressedBlocks != null
        && output instanceof SplicedZstdStream spliced) {
      spliced.writeBlocks(compressedBlocks);
    } else {
      output.write(bytes, start, length);
    }
  }
}
