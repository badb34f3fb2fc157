package dev.headstart.client;

import java.io.IOException;

/** A broker skipped or repeated an offset, which breaks the output's guarantee. */
public final class OffsetSequenceException extends IOException {
  private static final long serialVersionUID = 1L;

  OffsetSequenceException(ScoredMessage message, long expectedOffset) {
    super(
        "shard "
            + message.shard()
            + " returned offset "
            + message.offset()
            + ", expected "
            + expectedOffset);
  }
}
