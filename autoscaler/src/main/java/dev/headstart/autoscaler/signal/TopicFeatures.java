package dev.headstart.autoscaler.signal;

import dev.headstart.core.config.SignalsConfig;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Maps a text to its features: its hashed tokens, the whole of a short text, and the groups that it
 * belongs to. Hashing bounds the memory for any vocabulary. Immutable.
 */
final class TopicFeatures {
  static final int FEATURE_COUNT = 1 << 15;

  /** The features below {@link Group#CONFIGURED_KEYWORD} are the sentiment's. */
  enum Group {
    POSITIVE,
    NEGATIVE,
    CONFIGURED_KEYWORD,
    /** The text has a token that the baseline lacks. */
    UNSEEN_TOKEN,
    /** The text is unlike the baseline, as a warning or a reaction to a burst is. */
    NEW_TOPIC;

    @SuppressWarnings("EnumOrdinal") // Feature indexes are never stored.
    final char feature = (char) ordinal();
  }

  static final int FIRST_HASHED_FEATURE = Group.values().length;
  private static final double MIN_POLARITY = 0.2;
  private static final int MAX_SHORT_TEXT_TOKEN_COUNT = 3;

  private final boolean usesSentiment;
  private final Set<String> keywords = new HashSet<>();

  TopicFeatures(SignalsConfig config) {
    usesSentiment = config.sentiment();
    config.keywords().forEach(keyword -> keywords.addAll(Tokenizer.splitTokens(keyword)));
  }

  static char hashFeature(Object value) {
    int mixed = (value.hashCode() * 0x9E3779B1) >>> 8;
    return (char) (FIRST_HASHED_FEATURE + mixed % (FEATURE_COUNT - FIRST_HASHED_FEATURE));
  }

  static char[] addGroup(char[] features, Group group) {
    char[] extended = Arrays.copyOf(features, features.length + 1);
    extended[features.length] = group.feature;
    return extended;
  }

  boolean hasKeyword(List<String> tokens) {
    return !Collections.disjoint(keywords, tokens);
  }

  char[] extractFeatures(TextSample sample, TextWindow baseline) {
    List<String> tokens = sample.tokens();
    char[] features = new char[tokens.size() + FIRST_HASHED_FEATURE];
    int count = 0;
    boolean hasUnseenToken = false;
    for (String token : tokens) {
      if (!token.equals(Tokenizer.LINK_TOKEN)) {
        char feature = hashFeature(token);
        features[count++] = feature;
        hasUnseenToken |= baseline.getCount(feature) == 0;
      }
    }
    if (count == 0) {
      features[count++] = hashFeature(sample.hash());
    } else if (count <= MAX_SHORT_TEXT_TOKEN_COUNT) {
      features[count++] = hashFeature(tokens);
    }
    if (hasKeyword(tokens)) {
      features[count++] = Group.CONFIGURED_KEYWORD.feature;
    }
    if (hasUnseenToken) {
      features[count++] = Group.UNSEEN_TOKEN.feature;
    }
    if (usesSentiment && Math.abs(sample.sentiment()) > MIN_POLARITY) {
      features[count++] = (sample.sentiment() > 0 ? Group.POSITIVE : Group.NEGATIVE).feature;
    }
    return Arrays.copyOf(features, count);
  }
}
