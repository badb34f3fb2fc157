package dev.headstart.broker.shard;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.SecureRandom;

/**
 * A 64-bit hash of bytes. Its seeds are random in each process, so that clients cannot choose
 * colliding keys, and so nothing that is stored or sent may depend on it.
 */
public final class SeededHash {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long[] SEEDS = new SecureRandom().longs(2).toArray();
  private static final long INITIAL_STATE = SEEDS[0];
  private static final long MULTIPLIER = SEEDS[1] | 1L << 62 | 1;

  private SeededHash() {}

  public static long hashRange(byte[] bytes, int start, int end) {
    long state = mixBits(INITIAL_STATE + (end - start));
    int position = start;
    for (; end - position >= Long.BYTES; position += Long.BYTES) {
      state = mixBits(state ^ (long) LONGS.get(bytes, position));
    }
    long tail = 0;
    if (bytes.length - position >= Long.BYTES) {
      tail = (long) LONGS.get(bytes, position) & ((1L << (Byte.SIZE * (end - position))) - 1);
    } else {
      for (int index = end - 1; index >= position; index--) {
        tail = tail << Byte.SIZE | (bytes[index] & 0xFF);
      }
    }
    return mixBits(mixBits(state ^ tail));
  }

  private static long mixBits(long value) {
    return Math.multiplyHigh(value, MULTIPLIER) ^ (value * MULTIPLIER);
  }
}
