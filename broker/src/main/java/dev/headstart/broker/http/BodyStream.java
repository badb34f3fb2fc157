package dev.headstart.broker.http;

/** Produces a chunked response body. Every method is called on the connection's event loop. */
public interface BodyStream {
  /** Called once, after the response headers were written. */
  void onOpen(BodySink sink);

  /** Called when {@link BodySink#isWritable} becomes true again. */
  void onWritable();

  /** Called exactly once, when the body ends or the connection closes, even if it never opened. */
  void onClose();
}
