package dev.headstart.core.record;

import dev.headstart.core.message.MessageCursor;

/** Positions a cursor inside a decompressed chunk. */
public final class MessageChunks {
  private MessageChunks() {}

  /** Returns a cursor that has passed the first {@code skippedCount} messages of {@code chunk}. */
  public static MessageCursor openCursor(byte[] chunk, long skippedCount) {
    MessageCursor cursor = new MessageCursor(chunk);
    for (long i = 0; i < skippedCount; i++) {
      cursor.next();
    }
    return cursor;
  }
}
