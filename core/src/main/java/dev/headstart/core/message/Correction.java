package dev.headstart.core.message;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The later score of a record that was output with {@code "retrying": true}. The fields of the
 * message are those of that record, which {@code shard} and {@code offset} identify.
 *
 * @param correctionId ascends in each shard, with gaps; the position after this correction is
 *     {@code correctionId + 1}
 * @param correctedMs the Unix time at which the shard's log took the score
 * @param text null once retention has removed the record
 * @param unreadable whether {@code score} is 0 because the scorer cannot read the text's language
 */
public record Correction(
    int shard,
    long offset,
    long correctionId,
    long correctedMs,
    @Nullable Long receivedMs,
    String match,
    @Nullable String player,
    @Nullable String id,
    @Nullable Long timeMs,
    @Nullable String lang,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> tags,
    @Nullable String text,
    float score,
    String model,
    long keySequence,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unreadable) {

  public Correction {
    tags = Tags.copyMap(tags);
  }

  public Correction withScore(float newScore, String newModel, boolean newUnreadable) {
    return new Correction(
        shard,
        offset,
        correctionId,
        correctedMs,
        receivedMs,
        match,
        player,
        id,
        timeMs,
        lang,
        tags,
        text,
        newScore,
        newModel,
        keySequence,
        newUnreadable);
  }

  public Correction withCommit(
      long newCorrectionId, long newCorrectedMs, @Nullable String newText) {
    return new Correction(
        shard,
        offset,
        newCorrectionId,
        newCorrectedMs,
        receivedMs,
        match,
        player,
        id,
        timeMs,
        lang,
        tags,
        newText,
        score,
        model,
        keySequence,
        unreadable);
  }
}
