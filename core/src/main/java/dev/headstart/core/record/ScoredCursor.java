package dev.headstart.core.record;

import dev.headstart.core.message.MessageCursor;
import org.jspecify.annotations.Nullable;

/** Reads scored records without an object for each. Not thread-safe. */
public interface ScoredCursor {
  /** Advances to the next record, or returns false after the last. */
  boolean next();

  /** Before the first record, returns that record's offset minus 1. */
  long getOffset();

  /** Returns the first offset of the compressed chunk that holds the current message. */
  long getChunkFirstOffset();

  long getChunkEndOffset();

  /**
   * Returns the current message, and decompresses its chunk if needed. Do not advance the result.
   */
  MessageCursor getMessage();

  /** Returns why the message has no score, or null if it has one. */
  @Nullable String getError();

  /** Returns whether the record has an error that a correction may follow. */
  default boolean isRetrying() {
    return getError() != null && ScoreCodes.isRetrying(getScore());
  }

  /** Returns whether the score is 0 because the scorer cannot read the text's language. */
  default boolean isUnreadable() {
    return false;
  }

  /** Returns whether a recovery has lost all of the message but its key. Its text is then empty. */
  default boolean isLost() {
    return false;
  }

  /** Returns the score. It is defined only if {@link #getError} is null. */
  float getScore();

  /** Returns the name and version of the scorer, or an empty string if the record has none. */
  String getModel();

  /** Returns {@code received_ms}, or {@link SegmentRecord#NO_TIME}. */
  long getReceivedMs();

  long getKeySequence();

  /** Returns false while every message of the key so far has had an error. */
  boolean hasKeyScore();

  double getKeyScore();
}
