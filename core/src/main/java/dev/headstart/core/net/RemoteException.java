package dev.headstart.core.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.Failures;
import java.io.IOException;
import java.nio.ByteBuffer;

/** The peer received a request and failed it. */
public final class RemoteException extends IOException {
  private static final long serialVersionUID = 2L;

  private final ErrorCode code;

  public RemoteException(String message) {
    this(ErrorCode.HANDLER_FAILED, message);
  }

  public RemoteException(ErrorCode code, String message) {
    super(message);
    this.code = code;
  }

  public ErrorCode getCode() {
    return code;
  }

  /** Encodes a handler's failure as its error code (1 byte) and its UTF-8 message. */
  static byte[] encodeFailure(Throwable failure) {
    Throwable cause = Failures.unwrapFailure(failure);
    RemoteException error =
        cause instanceof RemoteException remote ? remote : new RemoteException(cause.toString());
    byte[] message = String.valueOf(error.getMessage()).getBytes(UTF_8);
    return ByteBuffer.allocate(1 + message.length).put(error.code.getValue()).put(message).array();
  }

  static RemoteException decodeFailure(byte[] payload) {
    return new RemoteException(
        ErrorCode.fromValue(payload[0]), new String(payload, 1, payload.length - 1, UTF_8));
  }
}
