package dev.headstart.core.message;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Appends messages to a block: the encoding that messages keep from ingress to output.
 *
 * <p>A message is its match, player, id and text, then {@code time_ms}. Each string is a varint of
 * (length + 1), or 0 if absent, followed by UTF-8 bytes. {@code time_ms} is a varint of (zigzag
 * value + 1), or 0 if absent. A message with a language starts with a 0 byte, which no match does,
 * and that string. Before that, a message with tags has two 0 bytes and a string whose content is
 * that of {@link TagCursor}. A block has no header, so any range of whole messages is a block too.
 * Blocks are stored, so a change here needs new versions of the formats that hold them. Not
 * thread-safe.
 */
public final class MessageBlockWriter {
  /** The {@code timeMs} of a message without one. */
  public static final long NO_TIME = Long.MIN_VALUE;

  static final byte PREFIX_MARKER = 0;

  private static final int MAX_OVERHEAD_BYTES = 4 * 5 + 10;

  private byte[] bytes;
  private int size;
  private int count;

  public MessageBlockWriter() {
    this(1024);
  }

  public MessageBlockWriter(int capacityBytes) {
    bytes = new byte[capacityBytes];
  }

  public void append(MessageFields fields) {
    writeTags(fields.tags);
    writeLanguage(fields.language);
    append(fields.match, fields.player, fields.id, fields.text, fields.timeMs);
  }

  /**
   * Appends the {@code messageCount} messages of {@code block} from {@code start} to {@code end}.
   */
  public void appendEncoded(byte[] block, int start, int end, int messageCount) {
    reserveBytes(end - start);
    System.arraycopy(block, start, bytes, size, end - start);
    size += end - start;
    count += messageCount;
  }

  public void append(Utf8Slice match, Utf8Slice player, Utf8Slice id, Utf8Slice text, long timeMs) {
    reserveBytes(match.getLength() + player.getLength() + id.getLength() + text.getLength());
    writeField(match);
    writeField(player);
    writeField(id);
    writeField(text);
    size = writeVarint(((timeMs << 1) ^ (timeMs >> 63)) + 1, bytes, size);
    count++;
  }

  public void append(
      String match, @Nullable String player, @Nullable String id, String text, long timeMs) {
    append(Utf8Slice.of(match), Utf8Slice.of(player), Utf8Slice.of(id), Utf8Slice.of(text), timeMs);
  }

  /**
   * Gives the next message the encoded {@code tags}, if present. Precedes {@link #writeLanguage}.
   */
  public void writeTags(Utf8Slice tags) {
    if (tags.isPresent()) {
      reserveBytes(tags.getLength());
      bytes[size++] = PREFIX_MARKER;
      bytes[size++] = PREFIX_MARKER;
      writeField(tags);
    }
  }

  /** Gives the next message that is appended {@code language}, unless that is absent. */
  public void writeLanguage(Utf8Slice language) {
    if (language.isPresent()) {
      reserveBytes(language.getLength());
      bytes[size++] = PREFIX_MARKER;
      writeField(language);
    }
  }

  public int getCount() {
    return count;
  }

  public int getSize() {
    return size;
  }

  /** Returns the internal buffer, whose first {@link #getSize} bytes are the block. */
  public byte[] getBuffer() {
    return bytes;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }

  public void reset() {
    size = 0;
    count = 0;
  }

  private void reserveBytes(int fieldBytes) {
    int required = size + MAX_OVERHEAD_BYTES + fieldBytes;
    if (required > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(required, 2 * bytes.length));
    }
  }

  private void writeField(Utf8Slice field) {
    size = writeField(field, bytes, size);
  }

  /** Writes a string at {@code index} of {@code target}, and returns the index after it. */
  static int writeField(Utf8Slice field, byte[] target, int index) {
    int start = writeVarint(field.isPresent() ? field.getLength() + 1L : 0, target, index);
    System.arraycopy(field.getBytes(), field.getOffset(), target, start, field.getLength());
    return start + field.getLength();
  }

  private static int writeVarint(long value, byte[] target, int index) {
    int position = index;
    long remaining = value;
    while ((remaining & ~0x7FL) != 0) {
      target[position++] = (byte) (remaining | 0x80);
      remaining >>>= 7;
    }
    target[position++] = (byte) remaining;
    return position;
  }
}
