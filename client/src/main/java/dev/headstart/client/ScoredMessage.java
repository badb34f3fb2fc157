package dev.headstart.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One record of the scored output.
 *
 * @param score in [-1, 1]; null if the message could not be scored, and then {@code error} is set
 * @param keyScore the key's running score; null until one of the key's messages has a score
 * @param receivedMs the Unix time at which the shard's log took the message; null, like {@code
 *     model}, in records that releases before 0.3 stored
 * @param model the name and version of the scorer that gave {@code score}
 * @param tags in the order in which they were sent; empty if the message had none
 * @param retrying whether {@code error} is revocable, so that a {@link CorrectionConsumer} may
 *     deliver a score later
 * @param unreadable whether {@code score} is 0 because the scorer cannot read the text's language
 * @param lost whether a recovery has lost all of the message but its key, so {@code text} is empty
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
    @Nullable String lang,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> tags,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean retrying,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unreadable,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean lost) {

  public ScoredMessage {
    tags = Objects.requireNonNullElse(tags, Map.of()); // JSON omits an empty map.
  }

  /** Creates a record without tags that is not being retried, unreadable or lost. */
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
      @Nullable Double keyScore,
      @Nullable Long receivedMs,
      @Nullable String model,
      @Nullable String lang) {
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
        receivedMs,
        model,
        lang,
        Map.of(),
        /* retrying= */ false,
        /* unreadable= */ false,
        /* lost= */ false);
  }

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
