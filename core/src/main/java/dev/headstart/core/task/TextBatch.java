package dev.headstart.core.task;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.io.CorruptDataException;
import dev.headstart.core.io.DurableFiles;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** An immutable sequence of UTF-8 texts in one array, with no object per text. */
public final class TextBatch {
  private final byte[] bytes;
  private final int[] endOffsets;

  private TextBatch(byte[] bytes, int[] endOffsets) {
    this.bytes = bytes;
    this.endOffsets = endOffsets;
  }

  public int getCount() {
    return endOffsets.length;
  }

  public int getTextBytes() {
    return bytes.length;
  }

  public String getText(int index) {
    return new String(bytes, getOffset(index), getLength(index), UTF_8);
  }

  /** Returns the CRC-32C of one text without decoding it. */
  public int computeChecksum(int index) {
    return DurableFiles.computeChecksum(bytes, getOffset(index), getLength(index));
  }

  public List<String> decodeTexts() {
    List<String> texts = new ArrayList<>(getCount());
    for (int index = 0; index < getCount(); index++) {
      texts.add(getText(index));
    }
    return Collections.unmodifiableList(texts);
  }

  /** Returns the texts at {@code indexes}, which must be strictly ascending. */
  public TextBatch selectTexts(int[] indexes) {
    if (indexes.length == getCount()) {
      return this;
    }
    Builder builder = new Builder();
    for (int index : indexes) {
      builder.append(bytes, getOffset(index), getLength(index));
    }
    return builder.build();
  }

  int getEncodedSize() {
    return Integer.BYTES * (2 + endOffsets.length) + bytes.length;
  }

  void writeTo(ByteBuffer buffer) {
    buffer.putInt(bytes.length).put(bytes).putInt(endOffsets.length);
    for (int endOffset : endOffsets) {
      buffer.putInt(endOffset);
    }
  }

  static TextBatch readFrom(ByteBuffer buffer) {
    byte[] bytes = Payloads.readBytes(buffer);
    int[] endOffsets = new int[Payloads.readLength(buffer, Integer.BYTES)];
    int previousEnd = 0;
    for (int index = 0; index < endOffsets.length; index++) {
      int end = buffer.getInt();
      if (end < previousEnd || end > bytes.length) {
        throw new CorruptDataException("text " + index + " has the invalid end offset " + end);
      }
      endOffsets[index] = end;
      previousEnd = end;
    }
    return new TextBatch(bytes, endOffsets);
  }

  private int getOffset(int index) {
    return index == 0 ? 0 : endOffsets[index - 1];
  }

  private int getLength(int index) {
    return endOffsets[index] - getOffset(index);
  }

  /** Collects texts in reusable buffers. Not thread-safe. */
  public static final class Builder {
    private byte[] bytes = new byte[1024];
    private int[] endOffsets = new int[32];
    private int size;
    private int count;

    public void append(byte[] source, int offset, int length) {
      if (size + length > bytes.length) {
        bytes = Arrays.copyOf(bytes, 2 * (size + length));
      }
      if (count == endOffsets.length) {
        endOffsets = Arrays.copyOf(endOffsets, 2 * count);
      }
      System.arraycopy(source, offset, bytes, size, length);
      size += length;
      endOffsets[count++] = size;
    }

    public int getCount() {
      return count;
    }

    public int getSize() {
      return size;
    }

    /** Returns the appended texts and empties the builder. */
    public TextBatch build() {
      TextBatch batch = new TextBatch(Arrays.copyOf(bytes, size), Arrays.copyOf(endOffsets, count));
      size = 0;
      count = 0;
      return batch;
    }
  }
}
