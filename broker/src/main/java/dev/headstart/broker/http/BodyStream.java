package dev.headstart.broker.http;

/**
 * Produces a chunked response body. Once it is open, every method is called on {@link
 * BodySink#getExecutor}.
 */
public interface BodyStream {
  /** False for a stream that computes little, which then runs on its connection's event loop. */
  default boolean needsThread() {
    return true;
  }

  /** Called once, after the response headers were written. */
  void onOpen(BodySink sink);

  /** Called when {@link BodySink#isWritable} becomes true again. */
  void onWritable();

  /** Called exactly once, when the body ends or the connection closes, even if it never opened. */
  void onClose();
}
