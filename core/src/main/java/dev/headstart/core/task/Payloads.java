package dev.headstart.core.task;

import dev.headstart.core.io.CorruptDataException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.function.Function;

/** Bounds checks and field encodings that the binary messages share. */
final class Payloads {
  private Payloads() {}

  /** Applies {@code reader}, or throws {@link CorruptDataException} unless it reads every byte. */
  static <T> T decode(byte[] payload, String messageName, Function<ByteBuffer, T> reader) {
    ByteBuffer buffer = ByteBuffer.wrap(payload);
    T message;
    try {
      message = reader.apply(buffer);
    } catch (BufferUnderflowException e) {
      throw new CorruptDataException(
          messageName + " of " + payload.length + " bytes is truncated", e);
    }
    if (buffer.hasRemaining()) {
      throw new CorruptDataException(
          messageName + " has " + buffer.remaining() + " trailing bytes");
    }
    return message;
  }

  /** Reads the length of an array whose elements must fit in the rest of {@code buffer}. */
  static int readLength(ByteBuffer buffer, int elementBytes) {
    int length = buffer.getInt();
    if (length < 0 || length > buffer.remaining() / elementBytes) {
      throw new CorruptDataException(
          "array length " + length + " exceeds the remaining " + buffer.remaining() + " bytes");
    }
    return length;
  }

  static byte[] readBytes(ByteBuffer buffer) {
    byte[] bytes = new byte[readLength(buffer, 1)];
    buffer.get(bytes);
    return bytes;
  }

  static double readRate(ByteBuffer buffer) {
    double ratePerSecond = buffer.getDouble();
    if (!Double.isFinite(ratePerSecond) || ratePerSecond <= 0) {
      throw new CorruptDataException("rate " + ratePerSecond + " is not positive and finite");
    }
    return ratePerSecond;
  }

  static <E extends Enum<E>> E readEnum(ByteBuffer buffer, E[] constants) {
    int ordinal = Byte.toUnsignedInt(buffer.get());
    if (ordinal >= constants.length) {
      throw new CorruptDataException("ordinal " + ordinal + " is not below " + constants.length);
    }
    return constants[ordinal];
  }

  @SuppressWarnings("EnumOrdinal") // Constants are only appended.
  static byte encodeEnum(Enum<?> constant) {
    return (byte) constant.ordinal();
  }
}
