package dev.headstart.core.message;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import dev.headstart.core.io.CorruptDataException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Optional;

/** Compresses a chunk into one Zstandard frame; see journal/storage-format.md. Thread-safe. */
public final class ZstdBlocks {
  private static final int LEVEL = 1;
  private static final int SKIPPABLE_FRAME_MAGIC = 0x184D2A50;
  private static final int SKIPPABLE_HEADER_BYTES = 2 * Integer.BYTES;
  private static final int MAX_CONTENT_BYTES = 16 << 20;
  private static final ThreadLocal<ZstdCompressCtx> COMPRESSOR =
      ThreadLocal.withInitial(() -> new ZstdCompressCtx().setLevel(LEVEL));
  private static final ThreadLocal<ZstdDecompressCtx> DECOMPRESSOR =
      ThreadLocal.withInitial(ZstdDecompressCtx::new);

  private ZstdBlocks() {}

  /** Unpacks the native library now, so that a full temporary directory cannot fail it later. */
  public static void loadLibrary() {
    Native.load();
  }

  public static byte[] compress(byte[] bytes) {
    return compress(bytes, 0, bytes.length);
  }

  public static byte[] compress(byte[] bytes, int offset, int length) {
    byte[] output = new byte[(int) Zstd.compressBound(length)];
    return Arrays.copyOf(
        output,
        COMPRESSOR.get().compressByteArray(output, 0, output.length, bytes, offset, length));
  }

  /** Adds a skippable frame to the result of {@link #compress}. Every decoder ignores it. */
  public static byte[] appendMetadata(byte[] frame, byte[] metadata) {
    return ByteBuffer.allocate(frame.length + SKIPPABLE_HEADER_BYTES + metadata.length)
        .order(ByteOrder.LITTLE_ENDIAN)
        .put(frame)
        .putInt(SKIPPABLE_FRAME_MAGIC)
        .putInt(metadata.length)
        .put(metadata)
        .array();
  }

  /** Returns what {@link #appendMetadata} has added to the frame that starts at {@code offset}. */
  public static Optional<ByteBuffer> findMetadata(byte[] bytes, int offset) {
    try {
      int start =
          offset + (int) Zstd.findFrameCompressedSize(bytes, offset) + SKIPPABLE_HEADER_BYTES;
      return start > bytes.length
          ? Optional.empty()
          : Optional.of(ByteBuffer.wrap(bytes).position(start));
    } catch (ZstdException e) {
      throw new CorruptDataException("malformed frame of " + (bytes.length - offset) + " bytes", e);
    }
  }

  public static byte[] decompress(byte[] bytes) {
    return decompress(bytes, 0, bytes.length);
  }

  /** Reverses {@link #compress}, or throws {@link CorruptDataException}. */
  public static byte[] decompress(byte[] bytes, int offset, int length) {
    long contentBytes = length > 0 ? Zstd.getFrameContentSize(bytes, offset, length) : -1;
    if (contentBytes < 0 || contentBytes > MAX_CONTENT_BYTES) {
      throw new CorruptDataException(
          "a frame of " + length + " bytes declares length " + contentBytes);
    }
    byte[] output = new byte[(int) contentBytes];
    try {
      DECOMPRESSOR.get().decompressByteArray(output, 0, output.length, bytes, offset, length);
      return output;
    } catch (ZstdException e) {
      throw new CorruptDataException("malformed frame of " + length + " bytes", e);
    }
  }
}
