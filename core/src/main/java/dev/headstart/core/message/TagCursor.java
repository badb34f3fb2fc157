package dev.headstart.core.message;

import dev.headstart.core.io.CorruptDataException;

/**
 * Reads the tags of one message without allocating: a name and a value for each, which are strings
 * of {@link MessageBlockWriter}. The slices are valid until the next call of {@link #next}. Not
 * thread-safe.
 */
public final class TagCursor {
  private final Utf8Slice name = new Utf8Slice();
  private final Utf8Slice value = new Utf8Slice();
  private byte[] bytes = {};
  private int position;
  private int end;

  /** Moves before the first of {@code tags}. An absent slice has none. */
  public TagCursor pointAt(Utf8Slice tags) {
    bytes = tags.getBytes();
    position = tags.getOffset();
    end = position + tags.getLength();
    return this;
  }

  /**
   * Advances to the next tag, or returns false after the last one.
   *
   * @throws CorruptDataException if a name or value is absent or truncated
   */
  public boolean next() {
    if (position >= end) {
      return false;
    }
    readString(name);
    readString(value);
    return true;
  }

  public Utf8Slice getName() {
    return name;
  }

  public Utf8Slice getValue() {
    return value;
  }

  private void readString(Utf8Slice target) {
    long prefix = 0;
    for (int shift = 0; shift < Integer.SIZE && position < end; shift += 7) {
      byte next = bytes[position++];
      prefix |= (next & 0x7FL) << shift;
      if (next >= 0) {
        if (prefix == 0 || prefix - 1 > end - position) {
          break;
        }
        target.set(bytes, position, (int) prefix - 1);
        position += target.getLength();
        return;
      }
    }
    throw new CorruptDataException("absent or truncated tag string before index " + position);
  }
}
