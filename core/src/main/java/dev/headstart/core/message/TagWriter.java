package dev.headstart.core.message;

import java.util.Arrays;

/** Encodes the tags of one message at a time for {@link TagCursor}. Not thread-safe. */
public final class TagWriter {
  private static final int MAX_PREFIX_BYTES = 5;

  private byte[] bytes = {};
  private int size;

  /** Starts the next message, which overwrites the slice of {@link #exportTags}. */
  public void reset() {
    size = 0;
  }

  public void addTag(Utf8Slice name, Utf8Slice value) {
    int requiredBytes = size + 2 * MAX_PREFIX_BYTES + name.getLength() + value.getLength();
    if (requiredBytes > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * requiredBytes);
    }
    size = MessageBlockWriter.writeField(name, bytes, size);
    size = MessageBlockWriter.writeField(value, bytes, size);
  }

  /** Points {@code target} at the added tags, or makes it absent if there are none. */
  public void exportTags(Utf8Slice target) {
    if (size == 0) {
      target.clear();
    } else {
      target.set(bytes, 0, size);
    }
  }
}
