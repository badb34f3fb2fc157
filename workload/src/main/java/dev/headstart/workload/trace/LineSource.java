package dev.headstart.workload.trace;

import org.jspecify.annotations.Nullable;

/** A stream of trace lines in time order. Not thread-safe. */
public interface LineSource extends AutoCloseable {
  /** Returns the next line, or null at the end of the trace. */
  @Nullable TraceLine readLine();

  @Override
  default void close() {}
}
