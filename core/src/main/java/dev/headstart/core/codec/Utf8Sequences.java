package dev.headstart.core.codec;

/** Checks and writes UTF-8 in byte arrays, without allocating. */
public final class Utf8Sequences {
  private Utf8Sequences() {}

  /** Returns whether the range is strict UTF-8: no overlong form, surrogate or truncation. */
  public static boolean isValid(byte[] bytes, int start, int end) {
    for (int index = ByteSearch.findNonAscii(bytes, start, end); index < end; ) {
      int length = measureSequence(bytes, index, end);
      if (length == 0) {
        return false;
      }
      index += length;
      if (index < end && bytes[index] >= 0) {
        index = ByteSearch.findNonAscii(bytes, index, end);
      }
    }
    return true;
  }

  /** Returns the length of the multi-byte sequence at {@code index}, or 0 if it is invalid. */
  public static int measureSequence(byte[] bytes, int index, int end) {
    int lead = bytes[index] & 0xFF;
    int length = lead < 0xE0 ? 2 : lead < 0xF0 ? 3 : 4;
    if (lead < 0xC2 || lead > 0xF4 || length > end - index) {
      return 0;
    }
    int second = bytes[index + 1] & 0xFF;
    int minSecond = lead == 0xE0 ? 0xA0 : lead == 0xF0 ? 0x90 : 0x80;
    int maxSecond = lead == 0xED ? 0x9F : lead == 0xF4 ? 0x8F : 0xBF;
    boolean isValid =
        second >= minSecond
            && second <= maxSecond
            && (length < 3 || (bytes[index + 2] & 0xC0) == 0x80)
            && (length < 4 || (bytes[index + 3] & 0xC0) == 0x80);
    return isValid ? length : 0;
  }

  /** Writes up to 4 bytes at {@code index}, and returns the index after them. */
  public static int writeCodePoint(int codePoint, byte[] target, int index) {
    if (codePoint < 0x80) {
      target[index] = (byte) codePoint;
      return index + 1;
    }
    int continuationCount = codePoint < 0x800 ? 1 : codePoint < 0x10000 ? 2 : 3;
    target[index] = (byte) ((0xFF80 >> continuationCount) | (codePoint >> (6 * continuationCount)));
    for (int count = 1; count <= continuationCount; count++) {
      target[index + count] =
          (byte) (0x80 | ((codePoint >> (6 * (continuationCount - count))) & 0x3F));
    }
    return index + continuationCount + 1;
  }
}
