package dev.headstart.broker.ingress;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.message.ZstdBlocks;
import java.util.Arrays;
import java.util.Optional;

/** The Zstandard frame of one chunk of a binary body. Its bytes are untrusted. */
final class ChunkFrame {
  static final byte[] MAGIC = {0x28, (byte) 0xB5, 0x2F, (byte) 0xFD};
  private static final int SINGLE_SEGMENT_FLAG = 0x20;

  /** RFC 8878 asks every decoder to support windows of up to 8 MiB. This descriptor gives that. */
  private static final int MAX_WINDOW_DESCRIPTOR = 13 << 3;

  private static final int GROWTH_FACTOR = 4;

  private final byte[] bytes;

  /** Negative if the frame's header has none. */
  private final long declaredBytes;

  /** Throws {@link InvalidInputException} unless {@code bytes} is exactly one frame. */
  ChunkFrame(byte[] bytes) {
    this.bytes = bytes;
    // The library would also accept skippable frames, and the formats before its version 0.8.
    if (bytes.length <= MAGIC.length
        || !Arrays.equals(bytes, 0, MAGIC.length, MAGIC, 0, MAGIC.length)) {
      throw new InvalidInputException("its data do not start with Zstandard's magic number");
    }
    long frameBytes;
    try {
      frameBytes = Zstd.findFrameCompressedSize(bytes);
    } catch (ZstdException e) {
      throw createDamageError(e);
    }
    // A frame after the first would be read as the chunk's list of keys.
    if (frameBytes != bytes.length) {
      throw new InvalidInputException(
          "its length is %d, but its Zstandard frame has %d bytes; a chunk is exactly one frame"
              .formatted(bytes.length, frameBytes));
    }
    declaredBytes = Zstd.getFrameContentSize(bytes);
  }

  /** Returns the content, or nothing if it exceeds {@code maxBytes}. */
  Optional<byte[]> decompressContent(int maxBytes) {
    if (declaredBytes > maxBytes) {
      return Optional.empty();
    }
    long capacity = declaredBytes >= 0 ? declaredBytes : (long) GROWTH_FACTOR * bytes.length;
    for (; ; capacity *= GROWTH_FACTOR) {
      byte[] content = new byte[(int) Math.min(capacity, maxBytes)];
      try {
        int length = ZstdBlocks.decompressInto(bytes, 0, bytes.length, content);
        return Optional.of(length == content.length ? content : Arrays.copyOf(content, length));
      } catch (ZstdException e) {
        if (declaredBytes >= 0 || Math.abs(e.getErrorCode()) != Zstd.errDstSizeTooSmall()) {
          throw createDamageError(e);
        } else if (capacity >= maxBytes) {
          return Optional.empty();
        }
      }
    }
  }

  /** Returns whether the frame saves space, and every reader of stored chunks can decode it. */
  boolean isStorable() {
    return bytes.length < declaredBytes
        && ((bytes[MAGIC.length] & SINGLE_SEGMENT_FLAG) != 0
            || (bytes[MAGIC.length + 1] & 0xFF) <= MAX_WINDOW_DESCRIPTOR);
  }

  byte[] getBytes() {
    return bytes;
  }

  private static InvalidInputException createDamageError(ZstdException cause) {
    return new InvalidInputException(
        "its Zstandard frame is truncated or damaged, or needs a dictionary: " + cause.getMessage(),
        cause);
  }
}
