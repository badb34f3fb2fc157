package dev.headstart.core.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A reusable view of one UTF-8 field in a byte array. An absent field has length 0. */
public final class Utf8Slice {
  private static final byte[] EMPTY = new byte[0];

  private byte[] bytes = EMPTY;
  private int offset;
  private int length;
  private boolean present;

  public static Utf8Slice of(@Nullable String text) {
    Utf8Slice slice = new Utf8Slice();
    if (text != null) {
      byte[] encoded = text.getBytes(UTF_8);
      slice.set(encoded, 0, encoded.length);
    }
    return slice;
  }

  public void set(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    this.offset = offset;
    this.length = length;
    this.present = true;
  }

  /** Makes this a view of the same field as {@code other}. */
  public void set(Utf8Slice other) {
    set(other.bytes, other.offset, other.length);
    present = other.present;
  }

  public boolean hasSameBytes(Utf8Slice other) {
    return Arrays.equals(
        bytes, offset, offset + length, other.bytes, other.offset, other.offset + other.length);
  }

  /** Marks the field as absent. */
  public void clear() {
    set(EMPTY, 0, 0);
    present = false;
  }

  public boolean isPresent() {
    return present;
  }

  /** Returns the text, or null if it is absent. */
  public @Nullable String decodeOptional() {
    return isPresent() ? toString() : null;
  }

  public byte[] getBytes() {
    return bytes;
  }

  public int getOffset() {
    return offset;
  }

  public int getLength() {
    return length;
  }

  @Override
  public String toString() {
    return new String(bytes, offset, length, UTF_8);
  }
}
