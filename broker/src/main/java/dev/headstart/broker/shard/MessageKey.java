package dev.headstart.broker.shard;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.headstart.core.io.CorruptDataException;
import dev.headstart.core.message.MessageBlockWriter;
import dev.headstart.core.message.MessageCursor;
import dev.headstart.core.message.Utf8Slice;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A (match, player) key in the encoding that it has in a message.
 *
 * <p>To look up a key for each message without allocating, {@link #pointAt} one probe instance at
 * the message, and store only a key that {@link #wrap}s a copy of its bytes. Keys are comparable,
 * so hash tables stay logarithmic under chosen collisions.
 */
public final class MessageKey implements Comparable<MessageKey> {
  /** The id, text and time of a message, all absent, encode as this many zero bytes. */
  private static final int ABSENT_FIELD_BYTES = 3;

  private byte[] bytes = {};
  private int start;
  private int end;
  private int hash;

  public static MessageKey of(Utf8Slice match, Utf8Slice player) {
    MessageBlockWriter writer = new MessageBlockWriter();
    writer.append(match, player, new Utf8Slice(), new Utf8Slice(), MessageBlockWriter.NO_TIME);
    return wrap(Arrays.copyOf(writer.getBuffer(), writer.getSize() - ABSENT_FIELD_BYTES));
  }

  /** Reverses {@link #toByteArray}. */
  @JsonCreator
  public static MessageKey wrap(byte[] encoded) {
    return new MessageKey().setRange(encoded, 0, encoded.length);
  }

  /** Makes this instance a view of the key of the cursor's current message in {@code block}. */
  public MessageKey pointAt(byte[] block, MessageCursor cursor) {
    return setRange(block, cursor.getKeyStart(), cursor.getKeyEnd());
  }

  /** Returns the index after the match or player whose length prefix is at {@code start}. */
  public static int findFieldEnd(byte[] bytes, int start) {
    long lengthCode = 0;
    int position = start;
    for (int shift = 0; shift < Integer.SIZE && position < bytes.length; shift += 7) {
      byte next = bytes[position++];
      lengthCode |= (next & 0x7FL) << shift;
      if (next >= 0 && lengthCode - 1 <= bytes.length - position) {
        return position + (int) Math.max(0, lengthCode - 1);
      } else if (next >= 0) {
        break;
      }
    }
    throw new CorruptDataException("the name at index " + start + " exceeds its array");
  }

  @JsonValue
  public byte[] toByteArray() {
    return Arrays.copyOfRange(bytes, start, end);
  }

  public String getMatch() {
    return decodeFields().getMatch().toString();
  }

  public @Nullable String getPlayer() {
    Utf8Slice player = decodeFields().getPlayer();
    return player.isPresent() ? player.toString() : null;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof MessageKey key
        && Arrays.equals(bytes, start, end, key.bytes, key.start, key.end);
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public int compareTo(MessageKey other) {
    return Arrays.compare(bytes, start, end, other.bytes, other.start, other.end);
  }

  private MessageKey setRange(byte[] bytes, int start, int end) {
    this.bytes = bytes;
    this.start = start;
    this.end = end;
    int rangeHash = 0;
    for (int i = start; i < end; i++) {
      rangeHash = 31 * rangeHash + bytes[i];
    }
    hash = rangeHash;
    return this;
  }

  private MessageCursor decodeFields() {
    MessageCursor cursor =
        new MessageCursor(Arrays.copyOf(toByteArray(), end - start + ABSENT_FIELD_BYTES));
    cursor.next();
    return cursor;
  }
}
