package dev.headstart.core.config;

import java.util.List;

/**
 * The {@code autoscaler.signals} section.
 *
 * @param sentiment whether a sentiment swing opens an alert
 * @param keywordVelocity whether a rise in the share of any tokens opens an alert
 * @param events whether a match event opens an alert
 * @param keywords words that are also counted together, so that a rise spread over them is detected
 *     sooner; words outside this list are detected too
 * @param minKeywordShare smallest share of a match's messages with surging tokens that is a warning
 * @param minSentimentSwing smallest change of the mean lexicon score that is a warning
 */
public record SignalsConfig(
    boolean sentiment,
    boolean keywordVelocity,
    boolean events,
    List<String> keywords,
    double minKeywordShare,
    double minSentimentSwing) {
  public static final SignalsConfig DEFAULTS =
      new SignalsConfig(
          true,
          true,
          true,
          List.of("goal", "gol", "golazo", "penalty", "penal", "red", "roja", "foul", "scores"),
          0.04,
          0.1);

  public SignalsConfig {
    keywords = List.copyOf(keywords);
    ConfigChecks.require(
        minKeywordShare > 0 && minKeywordShare <= 0.4,
        "min_keyword_share",
        "must be greater than 0 and at most 0.4");
    ConfigChecks.requirePositive(minSentimentSwing, "min_sentiment_swing");
  }
}
