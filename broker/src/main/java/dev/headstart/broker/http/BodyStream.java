package dev.headstart.broker.http;

import java.util.Optional;
import java.util.concurrent.Executor;

/**
 * Produces a chunked response body. Once it is open, every method is called on {@link
 * BodySink#getExecutor}.
 */
public interface BodyStream {
  /**
   * Returns an executor that runs one task at a time, in order. A stream that computes little has
   * none, and runs on its connection's event loop.
   */
  default Optional<Executor> findExecutor() {
    return Optional.empty();
  }

  /** Called once, after the response headers were written. */
  void onOpen(BodySink sink);

  /** Called when {@link BodySink#isWritable} becomes true again. */
  void onWritable();

  /** Called exactly once, when the body ends or the connection closes, even if it never opened. */
  void onClose();
}
