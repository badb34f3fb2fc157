package dev.headstart.autoscaler.signal;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * One distinct text of a digest's sample.
 *
 * @param hash identifies the text, so that copies seen by different brokers merge into one sample
 * @param weight number of offered messages that this sample represents
 * @param sentiment lexicon score in [-1, 1]
 * @param tokens distinct normalized words, emoji and character bigrams, for the detectors
 * @param termMask has the bit of each index of {@code tokens} that is also a term for display
 * @param otherTerms the terms that are no token. Most are, so the two lists are not sent in full.
 */
public record TextSample(
    int hash,
    double weight,
    float sentiment,
    List<String> tokens,
    int termMask,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> otherTerms) {
  public TextSample {
    otherTerms = Objects.requireNonNullElse(otherTerms, List.of());
  }

  /** Creates a sample without terms. */
  public TextSample(int hash, double weight, float sentiment, List<String> tokens) {
    this(hash, weight, sentiment, tokens, 0, List.of());
  }

  TextSample addWeight(double addedWeight) {
    return new TextSample(hash, weight + addedWeight, sentiment, tokens, termMask, otherTerms);
  }

  TextSample withTerms(List<String> terms) {
    int mask = 0;
    List<String> others = new ArrayList<>();
    for (String term : terms) {
      int index = tokens.indexOf(term);
      if (index < 0) {
        others.add(term);
      } else {
        mask |= 1 << index;
      }
    }
    return new TextSample(hash, weight, sentiment, tokens, mask, others);
  }

  boolean hasTerms() {
    return termMask != 0 || !otherTerms.isEmpty();
  }

  List<String> listTerms() {
    List<String> terms = new ArrayList<>(otherTerms);
    for (int mask = termMask; mask != 0; mask &= mask - 1) {
      terms.add(tokens.get(Integer.numberOfTrailingZeros(mask)));
    }
    return terms;
  }

  /** Returns whether equal texts probably come from a bot or a repost, and not from many fans. */
  boolean isCopyable() {
    return tokens.contains(Tokenizer.LINK_TOKEN) || tokens.indexOf("rt") == 0;
  }
}
