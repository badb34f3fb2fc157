package dev.headstart.client;

import org.jspecify.annotations.Nullable;

/**
 * One record of the scored output.
 *
 * @param score in [-1, 1]; null if the message could not be scored, and then {@code error} is set
 * @param keyScore the key's running score; null until one of the key's messages has a score
 * @param receivedMs the Unix time at which the shard's log took the message; null, like {@code
 *     model}, in records that releases before 0.3 stored
 * @param model the name and version of the scorer that gave {@code score}
 */
public record ScoredMessage(
    int shard,
    long offset,
    String match,
    @Nullable String player,
    @Nullable String id,
    @Nullable Long timeMs,
    String text,
    @Nullable Float score,
    @Nullable String error,
    long keySequence,
    @Nullable Double keyScore,
    @Nullable Long receivedMs,
    @Nullable String model,
    @Nullable String lang) {
  /** Creates a record without {@code receivedMs}, {@code model} and {@code lang}. */
  public ScoredMessage(
      int shard,
      long offset,
      String match,
      @Nullable String player,
      @Nullable String id,
      @Nullable Long timeMs,
      String text,
      @Nullable Float score,
      @Nullable String error,
      long keySequence,
      @Nullable Double keyScore) {
    this(
        shard,
        offset,
        match,
        player,
        id,
        timeMs,
        text,
        score,
        error,
        keySequence,
        keyScore,
        null,
        null,
        null);
  }
}
