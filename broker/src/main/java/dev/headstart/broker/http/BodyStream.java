package dev.headstart.broker.http;

/** Produces a chunked response body. Every method is called on the connection's event loop. */
public interface BodyStream {
  /** Called once, after the response headers were written. */
  void onOpen(BodySink sink);

  /** Called when {@link BodySink#isWritable} becomes true again. */
  void onWritable();

  /** Called once after {@link #onOpen}, when the body has ended or the connection has closed. */
  void onClose();
}
