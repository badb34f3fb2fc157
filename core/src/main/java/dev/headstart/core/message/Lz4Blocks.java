package dev.headstart.core.message;

import dev.headstart.core.io.CorruptDataException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/** LZ4 block compression with a 4-byte prefix of the original length. Thread-safe. */
public final class Lz4Blocks {
  private static final int MAX_COMPRESSION_RATIO = 255;
  private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();
  private static final LZ4SafeDecompressor DECOMPRESSOR =
      LZ4Factory.fastestInstance().safeDecompressor();

  private Lz4Blocks() {}

  public static byte[] compress(byte[] bytes) {
    return compress(bytes, 0, bytes.length);
  }

  public static byte[] compress(byte[] bytes, int offset, int length) {
    byte[] output = new byte[Integer.BYTES + COMPRESSOR.maxCompressedLength(length)];
    ByteBuffer.wrap(output).putInt(length);
    return Arrays.copyOf(
        output, Integer.BYTES + COMPRESSOR.compress(bytes, offset, length, output, Integer.BYTES));
  }

  public static byte[] decompress(byte[] bytes) {
    return decompress(bytes, 0, bytes.length);
  }

  /** Reverses {@link #compress}, or throws {@link CorruptDataException}. */
  public static byte[] decompress(byte[] bytes, int offset, int length) {
    int expectedLength = length > Integer.BYTES ? ByteBuffer.wrap(bytes).getInt(offset) : -1;
    if (expectedLength < 0 || expectedLength > (long) length * MAX_COMPRESSION_RATIO) {
      throw new CorruptDataException(
          "LZ4 block of " + length + " bytes declares length " + expectedLength);
    }
    byte[] output = new byte[expectedLength];
    try {
      int actualLength =
          DECOMPRESSOR.decompress(bytes, offset + Integer.BYTES, length - Integer.BYTES, output, 0);
      if (actualLength != expectedLength) {
        throw new CorruptDataException(
            "LZ4 block holds " + actualLength + " bytes, expected " + expectedLength);
      }
      return output;
    } catch (LZ4Exception e) {
      throw new CorruptDataException("malformed LZ4 block of " + length + " bytes", e);
    }
  }
}
