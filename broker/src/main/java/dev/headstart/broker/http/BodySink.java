package dev.headstart.broker.http;

import java.util.concurrent.ScheduledExecutorService;

/** The destination of a {@link BodyStream}. Call it only on {@link #getEventLoop}. */
public interface BodySink {
  ScheduledExecutorService getEventLoop();

  /** Returns false while the client has not read enough of what was written. */
  boolean isWritable();

  /** Copies and sends the first {@code length} bytes as one chunk. */
  void writeChunk(byte[] bytes, int length);

  /** Sends the last chunk, which tells the client that the body is complete. */
  void finishBody();

  /** Closes the connection without the last chunk, so that the client sees a truncated body. */
  void abortBody();
}
