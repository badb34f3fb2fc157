package dev.headstart.core.message;

import dev.headstart.core.io.CorruptDataException;

/**
 * Reads a block from {@link MessageBlockWriter} without allocating. The slices are valid until the
 * next call of {@link #next}. Not thread-safe.
 */
public final class MessageCursor {
  private final Utf8Slice match = new Utf8Slice();
  private final Utf8Slice player = new Utf8Slice();
  private final Utf8Slice id = new Utf8Slice();
  private final Utf8Slice text = new Utf8Slice();
  private final Utf8Slice language = new Utf8Slice();
  private final Utf8Slice tags = new Utf8Slice();
  private final byte[] bytes;
  private final int end;
  private int position;
  private int messageStart;
  private int keyStart;
  private int keyEnd;
  private long timeMs;

  public MessageCursor(byte[] block) {
    this(block, 0, block.length);
  }

  public MessageCursor(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    this.position = offset;
    this.end = offset + length;
  }

  /**
   * Advances to the next message, or returns false at the end of the block.
   *
   * @throws CorruptDataException if the block ends inside a message
   */
  public boolean next() {
    if (position >= end) {
      return false;
    }
    int previousStart = messageStart;
    messageStart = position;
    if (keyStart != previousStart) {
      language.clear();
      tags.clear();
    }
    if (bytes[position] == MessageBlockWriter.PREFIX_MARKER) {
      readPrefixes();
    }
    keyStart = position;
    readField(match);
    readField(player);
    keyEnd = position;
    readField(id);
    readField(text);
    long zigzag = readVarint() - 1;
    timeMs = (zigzag >>> 1) ^ -(zigzag & 1);
    return true;
  }

  public Utf8Slice getMatch() {
    return match;
  }

  public Utf8Slice getPlayer() {
    return player;
  }

  public Utf8Slice getId() {
    return id;
  }

  public Utf8Slice getText() {
    return text;
  }

  public Utf8Slice getLanguage() {
    return language;
  }

  /** Returns the encoding that {@link TagCursor} reads, which is absent without tags. */
  public Utf8Slice getTags() {
    return tags;
  }

  /** Returns {@code time_ms}, or {@link MessageBlockWriter#NO_TIME}. */
  public long getTimeMs() {
    return timeMs;
  }

  /** Returns the array index of the message's first byte. */
  public int getMessageStart() {
    return messageStart;
  }

  /**
   * Returns the start of the encoded key, after any tags and language. Equal bytes mean equal keys.
   */
  public int getKeyStart() {
    return keyStart;
  }

  public int getKeyEnd() {
    return keyEnd;
  }

  /** Returns the array index after the message's last byte. */
  public int getMessageEnd() {
    return position;
  }

  private void readPrefixes() {
    position++;
    readField(language);
    if (!language.isPresent()) {
      readField(tags);
      if (position < end && bytes[position] == MessageBlockWriter.PREFIX_MARKER) {
        position++;
        readField(language);
      }
    }
  }

  private void readField(Utf8Slice field) {
    long length = readVarint() - 1;
    if (length == -1) {
      field.clear();
    } else if (length < 0 || length > end - position) {
      throw new CorruptDataException(
          "field of " + length + " bytes at index " + position + " exceeds the block");
    } else {
      field.set(bytes, position, (int) length);
      position += (int) length;
    }
  }

  private long readVarint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE && position < end; shift += 7) {
      byte next = bytes[position++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new CorruptDataException("unterminated varint before index " + position);
  }
}
