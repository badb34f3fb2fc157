package dev.headstart.broker.http;

import java.io.OutputStream;
import java.util.concurrent.Executor;

/** The destination of a {@link BodyStream}. Call it only on {@link #getExecutor}. */
public interface BodySink {
  /** How old the records are that a stream is writing, and whether it counts as catching up. */
  record Backlog(long ageMs, boolean isCatchingUp) {
    public static final Backlog NONE = new Backlog(0, false);
  }

  Executor getExecutor();

  /**
   * Waits until the running task may use a core. Call it before and during each long computation.
   */
  void awaitTimeSlice(Backlog backlog);

  /** Returns false while the client has not read enough of what was written. */
  boolean isWritable();

  /** Returns a stream that sends each write as one chunk, and drops writes after the body's end. */
  OutputStream getOutputStream();

  /** Sends the last chunk, which tells the client that the body is complete. */
  void finishBody();

  /** Closes the connection without the last chunk, so that the client sees a truncated body. */
  void abortBody();
}
