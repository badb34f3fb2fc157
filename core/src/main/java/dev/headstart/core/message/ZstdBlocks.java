package dev.headstart.core.message;

import static java.util.Objects.requireNonNullElseGet;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.io.CorruptDataException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedDeque;

/** Compresses a chunk into one Zstandard frame; see journal/storage-format.md. Thread-safe. */
public final class ZstdBlocks {
  private static final int LEVEL = 1;
  private static final int SKIPPABLE_FRAME_MAGIC = 0x184D2A50;
  private static final int PLACEHOLDER_FRAME_MAGIC = 0x184D2A5F;
  private static final int SUBSTITUTE_METADATA_MAGIC = 0x184D2A5E;
  private static final int SKIPPABLE_HEADER_BYTES = 2 * Integer.BYTES;
  private static final int MAX_CONTENT_BYTES = 16 << 20;

  // Idle contexts. Each holds native memory until it is closed, so one per thread would leak.
  private static final Deque<ZstdCompressCtx> COMPRESSORS = new ConcurrentLinkedDeque<>();
  private static final Deque<ZstdDecompressCtx> DECOMPRESSORS = new ConcurrentLinkedDeque<>();

  private ZstdBlocks() {}

  /** Unpacks the native library now, so that the temporary directory cannot fail it later. */
  public static void loadLibrary() {
    try {
      Native.load();
    } catch (LinkageError e) {
      throw new InvalidInputException(
          "cannot load the Zstandard library from java.io.tmpdir=%s, which must be writable and not mounted noexec; add -Djava.io.tmpdir=DIRECTORY to HEADSTART_JAVA_OPTS or the JVM's options (%s)"
              .formatted(
                  System.getProperty("java.io.tmpdir"),
                  String.valueOf(e.getMessage()).lines().findFirst().orElse("")),
          e);
    }
  }

  public static byte[] compress(byte[] bytes) {
    return compress(bytes, 0, bytes.length);
  }

  public static byte[] compress(byte[] bytes, int offset, int length) {
    byte[] output = new byte[(int) Zstd.compressBound(length)];
    ZstdCompressCtx compressor =
        requireNonNullElseGet(COMPRESSORS.poll(), () -> new ZstdCompressCtx().setLevel(LEVEL));
    try {
      return Arrays.copyOf(
          output, compressor.compressByteArray(output, 0, output.length, bytes, offset, length));
    } finally {
      COMPRESSORS.push(compressor);
    }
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

  /** Reverses {@link #replaceFrame} for the chunk at {@code offset}, which ends with the array. */
  public static byte[] restoreFrame(byte[] bytes, int offset, byte[] frame) {
    int metadataStart =
        offset
            + SKIPPABLE_HEADER_BYTES
            + Integer.reverseBytes(ByteBuffer.wrap(bytes).getInt(offset + Integer.BYTES));
    return ByteBuffer.allocate(frame.length + bytes.length - metadataStart)
        .put(frame)
        .put(bytes, metadataStart, bytes.length - metadataStart)
        .array();
  }

  /** Like {@link #restoreFrame}, for another frame than the original. The chunk needs metadata. */
  public static byte[] substituteFrame(byte[] bytes, int offset, byte[] frame) {
    byte[] chunk = restoreFrame(bytes, offset, frame);
    ByteBuffer.wrap(chunk)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(frame.length, SUBSTITUTE_METADATA_MAGIC);
    return chunk;
  }

  /** True if the chunk at {@code offset} is a result of {@link #substituteFrame}. */
  public static boolean hasSubstituteFrame(byte[] bytes, int offset) {
    return findMetadata(bytes, offset)
        .filter(
            metadata ->
                Integer.reverseBytes(metadata.getInt(metadata.position() - SKIPPABLE_HEADER_BYTES))
                    == SUBSTITUTE_METADATA_MAGIC)
        .isPresent();
  }

  /** Returns the length of the frame with which {@code chunk} starts. */
  public static int measureFrameBytes(byte[] chunk) {
    return (int) Zstd.findFrameCompressedSize(chunk, 0);
  }

  /** Replaces the first {@code frameBytes} of {@code chunk} with a skippable frame. */
  public static byte[] replaceFrame(byte[] chunk, int frameBytes, byte[] placeholder) {
    return ByteBuffer.allocate(
            SKIPPABLE_HEADER_BYTES + placeholder.length + chunk.length - frameBytes)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(PLACEHOLDER_FRAME_MAGIC)
        .putInt(placeholder.length)
        .put(placeholder)
        .put(chunk, frameBytes, chunk.length - frameBytes)
        .array();
  }

  /** Returns what {@link #replaceFrame} has put at {@code offset}, followed by any later frames. */
  public static Optional<ByteBuffer> findPlaceholder(byte[] bytes, int offset) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    return bytes.length - offset >= SKIPPABLE_HEADER_BYTES
            && Integer.reverseBytes(buffer.getInt(offset)) == PLACEHOLDER_FRAME_MAGIC
        ? Optional.of(buffer.position(offset + SKIPPABLE_HEADER_BYTES))
        : Optional.empty();
  }

  public static byte[] decompress(byte[] bytes) {
    return decompress(bytes, 0, bytes.length);
  }

  /** Reverses {@link #compress}, or throws {@link CorruptDataException}. */
  public static byte[] decompress(byte[] bytes, int offset, int length) {
    return decompress(bytes, offset, length, MAX_CONTENT_BYTES);
  }

  /** Like {@link #decompress(byte[], int, int)}, for content of up to {@code maxBytes}. */
  public static byte[] decompress(byte[] bytes, int offset, int length, int maxBytes) {
    if (findPlaceholder(bytes, offset).isPresent()) {
      throw new CorruptDataException("expected a data frame, found a reference to one");
    }
    long contentBytes = length > 0 ? Zstd.getFrameContentSize(bytes, offset, length) : -1;
    if (contentBytes < 0 || contentBytes > maxBytes) {
      throw new CorruptDataException(
          "a frame of " + length + " bytes declares length " + contentBytes);
    }
    byte[] output = new byte[(int) contentBytes];
    try {
      decompressInto(bytes, offset, length, output);
      return output;
    } catch (ZstdException e) {
      throw new CorruptDataException("malformed frame of " + length + " bytes", e);
    }
  }

  /** Returns the content's length, or throws {@link ZstdException}, also if it does not fit. */
  public static int decompressInto(byte[] bytes, int offset, int length, byte[] output) {
    ZstdDecompressCtx decompressor =
        requireNonNullElseGet(DECOMPRESSORS.poll(), ZstdDecompressCtx::new);
    try {
      return decompressor.decompressByteArray(output, 0, output.length, bytes, offset, length);
    } finally {
      DECOMPRESSORS.push(decompressor);
    }
  }
}
