package dev.headstart.core.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/** Appends big-endian values to a growing array, for {@link BinaryReader}. Not thread-safe. */
public final class BinaryWriter {
  private static final int MAX_VARINT_BYTES = 10;

  private byte[] bytes;
  private ByteBuffer buffer;

  public BinaryWriter(int expectedBytes) {
    bytes = new byte[expectedBytes];
    buffer = ByteBuffer.wrap(bytes);
  }

  public void writeByte(int value) {
    reserveBytes(Byte.BYTES).put((byte) value);
  }

  public void writeInt(int value) {
    reserveBytes(Integer.BYTES).putInt(value);
  }

  public void writeLong(long value) {
    reserveBytes(Long.BYTES).putLong(value);
  }

  public void writeDouble(double value) {
    writeLong(Double.doubleToLongBits(value));
  }

  public void writeBytes(byte[] values) {
    writeInt(values.length);
    reserveBytes(values.length).put(values);
  }

  /** Writes groups of 7 bits, the lowest first. A negative value takes 10 bytes. */
  public void writeVarint(long value) {
    ByteBuffer target = reserveBytes(MAX_VARINT_BYTES);
    long remaining = value;
    for (; (remaining & ~0x7FL) != 0; remaining >>>= 7) {
      target.put((byte) (remaining | 0x80));
    }
    target.put((byte) remaining);
  }

  /** Writes a range of {@code values} without its length. */
  public void writeRange(byte[] values, int start, int end) {
    reserveBytes(end - start).put(values, start, end - start);
  }

  public int getLengthBytes() {
    return buffer.position();
  }

  public void writeString(String value) {
    writeBytes(value.getBytes(UTF_8));
  }

  /** Writes every NaN with the same bits, so that replicas write identical files. */
  public void writeFloats(float[] values) {
    writeInt(values.length);
    ByteBuffer target = reserveBytes(values.length * Float.BYTES);
    for (float value : values) {
      target.putInt(Float.floatToRawIntBits(value));
    }
  }

  public <T> void writeList(List<T> values, BiConsumer<T, BinaryWriter> encoder) {
    writeInt(values.size());
    for (T value : values) {
      encoder.accept(value, this);
    }
  }

  /** Returns the bytes written. The writer must not be used afterwards. */
  public byte[] toByteArray() {
    return buffer.hasRemaining() ? Arrays.copyOf(bytes, buffer.position()) : bytes;
  }

  private ByteBuffer reserveBytes(int length) {
    if (buffer.remaining() < length) {
      int position = buffer.position();
      bytes = Arrays.copyOf(bytes, Math.max(position + length, 2 * bytes.length));
      buffer = ByteBuffer.wrap(bytes).position(position);
    }
    return buffer;
  }
}
