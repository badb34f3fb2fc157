package dev.headstart.core.task;

import dev.headstart.core.io.CorruptDataException;
import java.nio.ByteBuffer;

/**
 * The body of a call to a function.
 *
 * @param holdMs the least time for which the call occupies its instance
 * @param texts none in a warm-up call
 */
public record FunctionRequest(int holdMs, TextBatch texts) {
  /** The header that carries the secret of an {@code http} function. */
  public static final String SECRET_HEADER = "Headstart-Secret";

  /** Far above the largest task, and with Base64 below the 6 MB of a Lambda call. */
  public static final int MAX_BYTES = 4 << 20;

  public static final int MAX_HOLD_MS = 2000;
  static final byte VERSION = 1;

  public byte[] encode() {
    ByteBuffer buffer = ByteBuffer.allocate(1 + Integer.BYTES + texts.getEncodedSize());
    texts.writeTo(buffer.put(VERSION).putInt(holdMs));
    return buffer.array();
  }

  public static FunctionRequest decode(byte[] payload) {
    return Payloads.decode(
        payload,
        "function request",
        buffer -> {
          checkVersion(buffer);
          int holdMs = buffer.getInt();
          if (holdMs < 0 || holdMs > MAX_HOLD_MS) {
            throw new CorruptDataException(
                "holdMs must be between 0 and " + MAX_HOLD_MS + ", found " + holdMs);
          }
          return new FunctionRequest(holdMs, TextBatch.readFrom(buffer));
        });
  }

  static void checkVersion(ByteBuffer buffer) {
    byte version = buffer.get();
    if (version != VERSION) {
      throw new CorruptDataException(
          "the function protocol's version must be " + VERSION + ", found " + version);
    }
  }
}
