package dev.headstart.broker.http;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import dev.headstart.core.message.ZstdBlocks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.OptionalInt;

/**
 * An untrusted body with {@code Content-Encoding: zstd}. It is decompressed directly into the
 * caller's array, so the window size that a frame declares allocates nothing.
 */
final class ZstdBody {
  private static final int SKIPPABLE_MAGIC = 0x184D2A50;
  private static final int SKIPPABLE_MAGIC_MASK = 0xFFFFFFF0;

  private final byte[] bytes;
  private final int length;
  private long minContentBytes;

  /** Throws unless the first {@code length} of {@code bytes} are whole frames of RFC 8878. */
  ZstdBody(byte[] bytes, int length) throws IOException {
    this.bytes = bytes;
    this.length = length;
    ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    for (int start = 0; start < length; ) {
      // The library would also accept the formats before its version 0.8.
      int magic = length - start < Integer.BYTES ? 0 : buffer.getInt(start);
      if (magic != Zstd.magicNumber() && (magic & SKIPPABLE_MAGIC_MASK) != SKIPPABLE_MAGIC) {
        throw new IOException("byte " + start + " does not start a Zstandard frame");
      }
      try {
        long contentBytes = Zstd.getFrameContentSize(bytes, start, length - start);
        minContentBytes += Math.max(0, Math.min(Integer.MAX_VALUE, contentBytes));
        start += (int) Zstd.findFrameCompressedSize(bytes, start, length - start);
      } catch (ZstdException e) {
        throw new IOException(e);
      }
    }
  }

  /** Returns the sum of the sizes that the frames declare, which is optional. */
  long getMinContentBytes() {
    return minContentBytes;
  }

  /** Returns the content's length, or nothing if it exceeds {@code output}. */
  OptionalInt decompressInto(byte[] output) throws IOException {
    try {
      return OptionalInt.of(ZstdBlocks.decompressInto(bytes, 0, length, output));
    } catch (ZstdException e) {
      if (Math.abs(e.getErrorCode()) != Zstd.errDstSizeTooSmall()) {
        throw new IOException(e);
      }
      return OptionalInt.empty();
    }
  }
}
