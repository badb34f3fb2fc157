package dev.headstart.core.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.io.CorruptDataException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Reads the values of a {@link BinaryWriter}. Truncated input or an impossible length throws {@link
 * CorruptDataException} before anything is allocated for it. Not thread-safe.
 */
public final class BinaryReader {
  private final ByteBuffer buffer;

  public BinaryReader(ByteBuffer buffer) {
    this.buffer = buffer.duplicate();
  }

  public BinaryReader(byte[] bytes) {
    this(ByteBuffer.wrap(bytes));
  }

  /** Reads one byte, and checks that it is from {@code minVersion} to {@code maxVersion}. */
  public int readVersion(String formatName, int minVersion, int maxVersion) {
    int version = readByte();
    if (version < minVersion || version > maxVersion) {
      throw new IllegalStateException(
          "%s has format version %d; this release reads versions %d to %d"
              .formatted(formatName, version, minVersion, maxVersion));
    }
    return version;
  }

  public int readByte() {
    return Byte.toUnsignedInt(requireBytes(Byte.BYTES).get());
  }

  public int readInt() {
    return requireBytes(Integer.BYTES).getInt();
  }

  public long readLong() {
    return requireBytes(Long.BYTES).getLong();
  }

  public double readDouble() {
    return Double.longBitsToDouble(readLong());
  }

  public byte[] readBytes() {
    byte[] values = new byte[readCount(Byte.BYTES)];
    buffer.get(values);
    return values;
  }

  public long readVarint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (next & 0x7FL) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new CorruptDataException("unterminated varint before position " + buffer.position());
  }

  /** Reads a varint, and checks that it is from 0 to {@code maxValue}. */
  public int readVarint(int maxValue) {
    long value = readVarint();
    if (value < 0 || value > maxValue) {
      throw new CorruptDataException(
          "expected at most %d before position %d, found %d"
              .formatted(maxValue, buffer.position(), value));
    }
    return (int) value;
  }

  /** Returns the next byte without consuming it. */
  public int peekByte() {
    return Byte.toUnsignedInt(requireBytes(Byte.BYTES).get(buffer.position()));
  }

  public int getRemainingBytes() {
    return buffer.remaining();
  }

  /** Reverses {@link BinaryWriter#writeRange}. */
  public byte[] readRange(int length) {
    requireBytes(length);
    byte[] values = new byte[length];
    buffer.get(values);
    return values;
  }

  /** Skips {@code length} bytes, and returns whether they equal {@code expected}. */
  public boolean matchRange(int length, byte[] expected) {
    int start = buffer.position();
    skipBytes(length);
    if (length != expected.length) {
      return false;
    }
    // Names of one kind usually share a prefix, so they differ sooner from the end.
    for (int index = length - 1; index >= 0; index--) {
      if (buffer.get(start + index) != expected[index]) {
        return false;
      }
    }
    return true;
  }

  public void skipBytes(int length) {
    requireBytes(length).position(buffer.position() + length);
  }

  public String readString() {
    return new String(readBytes(), UTF_8);
  }

  public float[] readFloats() {
    float[] values = new float[readCount(Float.BYTES)];
    buffer.asFloatBuffer().get(values);
    buffer.position(buffer.position() + values.length * Float.BYTES);
    return values;
  }

  public <T> List<T> readList(Function<BinaryReader, T> decoder) {
    int count = readCount(Byte.BYTES);
    List<T> values = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      values.add(decoder.apply(this));
    }
    return values;
  }

  private int readCount(int minElementBytes) {
    int count = readInt();
    requireBytes((long) count * minElementBytes);
    return count;
  }

  private ByteBuffer requireBytes(long length) {
    if (length < 0 || length > buffer.remaining()) {
      throw new CorruptDataException(
          "expected "
              + length
              + " bytes at position "
              + buffer.position()
              + ", found "
              + buffer.remaining());
    }
    return buffer;
  }
}
