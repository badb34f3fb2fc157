package dev.headstart.autoscaler.signal;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The traffic offered for one match during one digest interval.
 *
 * @param messageCount all offered messages, sampled or not
 * @param samples a bounded sample of the distinct texts
 */
public record MatchDigest(
    String match,
    double messageCount,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<TextSample> samples) {
  public MatchDigest {
    samples = Objects.requireNonNullElse(samples, List.of());
  }

  /** Combines two digests of the same match. Samples of the same text become one sample. */
  public MatchDigest merge(MatchDigest other) {
    Map<Integer, TextSample> samplesByHash = new LinkedHashMap<>();
    for (List<TextSample> source : List.of(samples, other.samples)) {
      for (TextSample sample : source) {
        samplesByHash.merge(sample.hash(), sample, (first, next) -> first.addWeight(next.weight()));
      }
    }
    return new MatchDigest(
        match, messageCount + other.messageCount, List.copyOf(samplesByHash.values()));
  }
}
