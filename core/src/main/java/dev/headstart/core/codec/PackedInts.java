package dev.headstart.core.codec;

import dev.headstart.core.io.CorruptDataException;

/** Encodes values from 0 to {@code limit - 1} with the fewest bits that hold any of them. */
public final class PackedInts {
  private PackedInts() {}

  /** Writes the first {@code count} of {@code values}. The reader must know count and limit. */
  public static void writeValues(int[] values, int count, int limit, BinaryWriter writer) {
    int width = computeWidth(limit);
    byte[] packed = new byte[computeLength(count, width)];
    long pending = 0;
    int pendingBits = 0;
    int position = 0;
    for (int index = 0; index < count; index++) {
      pending |= (long) values[index] << pendingBits;
      for (pendingBits += width; pendingBits >= Byte.SIZE; pendingBits -= Byte.SIZE) {
        packed[position++] = (byte) pending;
        pending >>>= Byte.SIZE;
      }
    }
    if (pendingBits > 0) {
      packed[position] = (byte) pending;
    }
    writer.writeRange(packed, 0, packed.length);
  }

  public static int[] readValues(BinaryReader reader, int count, int limit) {
    int width = computeWidth(limit);
    byte[] packed = reader.readRange(computeLength(count, width));
    int[] values = new int[count];
    long pending = 0;
    int pendingBits = 0;
    int position = 0;
    for (int index = 0; index < count; index++) {
      for (; pendingBits < width; pendingBits += Byte.SIZE) {
        pending |= (packed[position++] & 0xFFL) << pendingBits;
      }
      values[index] = (int) (pending & ((1L << width) - 1));
      if (values[index] >= limit) {
        throw new CorruptDataException(
            "expected a value below " + limit + ", found " + values[index]);
      }
      pending >>>= width;
      pendingBits -= width;
    }
    return values;
  }

  private static int computeWidth(int limit) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(0, limit - 1));
  }

  private static int computeLength(int count, int width) {
    return (int) (((long) count * width + Byte.SIZE - 1) / Byte.SIZE);
  }
}
