package dev.headstart.client;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes the body of one scores response. Not thread-safe. */
interface StreamDecoder {
  /** Reads as {@link java.io.InputStream#read(byte[], int, int)} does. */
  @FunctionalInterface
  interface ByteSource {
    int readBytes(byte[] buffer, int offset, int length) throws IOException;
  }

  /** Returns the next records, none after a keep-alive, or null at the end of the stream. */
  @Nullable List<ScoredMessage> readMessages() throws IOException;

  /** Returns the latest position. The broker has sent every selected record before it. */
  ScorePosition getPosition();
}
