package dev.headstart.core.net;

import dev.headstart.core.Json;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * An ordered, two-way connection between nodes. Either side may send messages and requests. Methods
 * are thread-safe and never block. Callers must not modify a payload after passing it. Futures
 * complete on an I/O thread, so their callbacks must not block.
 */
public interface Connection extends AutoCloseable {
  /** Sends a one-way message. It is lost if the connection is closed or closes before delivery. */
  void send(MessageType type, byte[] payload);

  /**
   * Sends a request. The future fails with {@link java.util.concurrent.TimeoutException}, {@link
   * RemoteException}, or another {@link java.io.IOException} if the connection closes.
   */
  CompletableFuture<byte[]> request(MessageType type, byte[] payload, Duration timeout);

  default void sendJson(MessageType type, Object message) {
    send(type, Json.encode(message));
  }

  boolean isOpen();

  /**
   * Returns false while the peer is not reading what was sent. A connection whose send queue
   * reaches its bound of 64 MiB is closed.
   */
  boolean isWritable();

  /** Runs {@code action} once when the connection closes, or at once if it is closed. */
  void onClose(Runnable action);

  @Override
  void close();
}
