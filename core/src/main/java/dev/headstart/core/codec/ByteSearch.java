package dev.headstart.core.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Searches byte arrays eight bytes at a time. Each search returns the index of the first match from
 * {@code start}, or {@code end} if there is none.
 */
public final class ByteSearch {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private ByteSearch() {}

  /** Returns the 8 bytes from {@code start} in little-endian order, with 0 from {@code end} on. */
  public static long readWord(byte[] bytes, int start, int end) {
    if (start <= end - Long.BYTES) {
      return (long) WORDS.get(bytes, start);
    }
    long word = 0;
    for (int index = end - 1; index >= start; index--) {
      word = (word << Byte.SIZE) | (bytes[index] & 0xFF);
    }
    return word;
  }

  public static int findNewline(byte[] bytes, int start, int end) {
    return findAscii(bytes, start, end, '\n');
  }

  public static int findAscii(byte[] bytes, int start, int end, char value) {
    int index = start;
    for (; index <= end - Long.BYTES; index += Long.BYTES) {
      long matches = markEqualBytes((long) WORDS.get(bytes, index), value);
      if (matches != 0) {
        return index + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
      }
    }
    while (index < end && bytes[index] != value) {
      index++;
    }
    return index;
  }

  /** Finds a line feed, or a byte that is not ASCII. */
  public static int findNewlineOrNonAscii(byte[] bytes, int start, int end) {
    int index = start;
    for (; index <= end - Long.BYTES; index += Long.BYTES) {
      long word = (long) WORDS.get(bytes, index);
      long matches = markEqualBytes(word, '\n') | (word & HIGH_BITS);
      if (matches != 0) {
        return index + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
      }
    }
    while (index < end && bytes[index] != '\n' && bytes[index] >= 0) {
      index++;
    }
    return index;
  }

  public static int findNonAscii(byte[] bytes, int start, int end) {
    int index = start;
    for (; index <= end - Long.BYTES; index += Long.BYTES) {
      long matches = (long) WORDS.get(bytes, index) & HIGH_BITS;
      if (matches != 0) {
        return index + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
      }
    }
    while (index < end && bytes[index] >= 0) {
      index++;
    }
    return index;
  }

  /** Finds a byte that a JSON string must escape: a quote, a backslash or a control character. */
  public static int findJsonSpecialByte(byte[] bytes, int start, int end) {
    return findJsonSpecialOrMasked(bytes, start, end, 0);
  }

  /** Like {@link #findJsonSpecialByte}, and also finds a byte that is not ASCII. */
  public static int findJsonSpecialOrNonAscii(byte[] bytes, int start, int end) {
    return findJsonSpecialOrMasked(bytes, start, end, HIGH_BITS);
  }

  private static int findJsonSpecialOrMasked(byte[] bytes, int start, int end, long highBitMask) {
    int index = start;
    // A word may extend past end, so that a short field takes one step.
    for (; index < end && index <= bytes.length - Long.BYTES; index += Long.BYTES) {
      long word = (long) WORDS.get(bytes, index);
      long matches =
          markEqualBytes(word, '"')
              | markEqualBytes(word, '\\')
              | markBytesBelow(word, ' ')
              | (word & highBitMask);
      if (matches != 0) {
        return Math.min(end, index + Long.numberOfTrailingZeros(matches) / Byte.SIZE);
      }
    }
    while (index < end
        && bytes[index] != '"'
        && bytes[index] != '\\'
        && (bytes[index] & 0xFF) >= ' '
        && (bytes[index] & highBitMask) == 0) {
      index++;
    }
    return Math.min(end, index);
  }

  private static long markEqualBytes(long word, char value) {
    return markBytesBelow(word ^ (LOW_BITS * value), 1);
  }

  /** Sets the high bit of the lowest byte below {@code limit}; higher marks may be spurious. */
  private static long markBytesBelow(long word, int limit) {
    return (word - LOW_BITS * limit) & ~word & HIGH_BITS;
  }
}
