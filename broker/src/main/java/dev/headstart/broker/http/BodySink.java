package dev.headstart.broker.http;

import java.io.OutputStream;
import java.util.concurrent.Executor;

/** The destination of a {@link BodyStream}. Call it only on {@link #getExecutor}. */
public interface BodySink {
  Executor getExecutor();

  /** Returns false while the client has not read enough of what was written. */
  boolean isWritable();

  /** Returns a stream that sends each write as one chunk, and drops writes after the body's end. */
  OutputStream getOutputStream();

  /** Sends the last chunk, which tells the client that the body is complete. */
  void finishBody();

  /** Closes the connection without the last chunk, so that the client sees a truncated body. */
  void abortBody();
}
