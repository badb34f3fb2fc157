package dev.headstart.autoscaler.signal;

import dev.headstart.core.config.SignalsConfig;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Maps a text to its features: its hashed tokens, the whole of a short text, its sentiment and
 * whether it has a configured keyword. Hashing bounds the memory for any vocabulary. Immutable.
 */
final class TopicFeatures {
  static final int FEATURE_COUNT = 1 << 16;
  private static final int FIRST_TEXT_FEATURE = 6;
  private static final int FIRST_TOKEN_FEATURE = 1 << 12;
  private static final double[] POLARITY_LEVELS = {0.2, 0.6};
  private static final int MAX_SHORT_TEXT_TOKEN_COUNT = 3;

  /** Features that are tested together. In one test, a subset's noise would mask the others. */
  enum Subset {
    POSITIVE(SignalKind.SENTIMENT, 0, 2),
    NEGATIVE(SignalKind.SENTIMENT, 2, 4),
    CONFIGURED_KEYWORD(SignalKind.KEYWORD, 4, 5),
    /** Marks a text that is unlike the baseline, and so finds more of an earlier topic. */
    NEW_TOPIC(SignalKind.KEYWORD, 5, FIRST_TEXT_FEATURE),
    /** Tokens and short texts that recur in the recent texts, weighted by their excess. */
    REPEATED_TOKENS(SignalKind.KEYWORD, FIRST_TEXT_FEATURE, FEATURE_COUNT),
    /** Tokens that the reference lacks and a recent text has, which needs no frequent word. */
    UNSEEN_TOKENS(SignalKind.KEYWORD, FIRST_TOKEN_FEATURE, FEATURE_COUNT);

    final SignalKind signal;
    final int firstFeature;
    final int endFeature;

    Subset(SignalKind signal, int firstFeature, int endFeature) {
      this.signal = signal;
      this.firstFeature = firstFeature;
      this.endFeature = endFeature;
    }

    /** Returns whether a text's features in this subset are independent of the history. */
    boolean hasFixedFeatures() {
      return endFeature <= NEW_TOPIC.firstFeature;
    }

    boolean hasTokens() {
      return endFeature == FEATURE_COUNT;
    }
  }

  private final Set<String> keywords = new HashSet<>();

  TopicFeatures(SignalsConfig config) {
    config.keywords().forEach(keyword -> keywords.addAll(Tokenizer.splitTokens(keyword)));
  }

  private static char hashToken(String token) {
    return hashFeature(token, FIRST_TOKEN_FEATURE, FEATURE_COUNT);
  }

  private static char hashFeature(Object value, int firstFeature, int endFeature) {
    int mixed = (value.hashCode() * 0x9E3779B1) >>> 8;
    return (char) (firstFeature + mixed % (endFeature - firstFeature));
  }

  static char[] markNewTopic(char[] features) {
    char[] extended = Arrays.copyOf(features, features.length + 1);
    extended[features.length] = (char) Subset.NEW_TOPIC.firstFeature;
    return extended;
  }

  boolean hasKeyword(List<String> tokens) {
    return !Collections.disjoint(keywords, tokens);
  }

  char[] extractFeatures(TextSample sample) {
    List<String> tokens = sample.tokens();
    char[] features = new char[tokens.size() + FIRST_TEXT_FEATURE];
    int count = 0;
    for (String token : tokens) {
      if (!token.equals(Tokenizer.LINK_TOKEN)) {
        features[count++] = hashToken(token);
      }
    }
    if (count <= MAX_SHORT_TEXT_TOKEN_COUNT) {
      Object text = count == 0 ? sample.hash() : tokens;
      features[count++] = hashFeature(text, FIRST_TEXT_FEATURE, FIRST_TOKEN_FEATURE);
    }
    if (hasKeyword(tokens)) {
      features[count++] = (char) Subset.CONFIGURED_KEYWORD.firstFeature;
    }
    Subset polarity = sample.sentiment() > 0 ? Subset.POSITIVE : Subset.NEGATIVE;
    for (int level = 0; level < POLARITY_LEVELS.length; level++) {
      if (Math.abs(sample.sentiment()) > POLARITY_LEVELS[level]) {
        features[count++] = (char) (polarity.firstFeature + level);
      }
    }
    return Arrays.copyOf(features, count);
  }
}
