package dev.headstart.core.config;

import dev.headstart.core.message.MatchEventType;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * The {@code autoscaler.signals} section.
 *
 * @param sentiment whether a sentiment swing opens an alert
 * @param keywordVelocity whether a rise in the share of any tokens opens an alert
 * @param warningEvents the match events that open an alert
 * @param keywords words that are also counted together, so that a rise spread over them is detected
 *     sooner; words outside this list are detected too
 * @param minKeywordShare smallest share of a match's messages with surging tokens that fires
 * @param minSentimentSwing smallest change of the mean lexicon score that fires
 * @param noiseMargin multiple of a match's noise floor, the share of its messages with surging
 *     tokens at ordinary times, that is added to the text thresholds; 0 adds nothing
 * @param warningShare share of a match's messages with surging tokens at which a signal is strong
 * @param minWarningDuration time for which a text signal must stay near its peak if its alert is to
 *     outlast it; 0s treats every firing as a full warning
 * @param maxSilence time after a text warning stops firing at which its alert ends. Unset by
 *     default, because a warning that fades before its burst would lose its hedge. Set it, to 10s
 *     for example, if recorded traffic shows that text warnings last until the onset: decoys then
 *     cost less. See journal/hedge.md.
 */
public record SignalsConfig(
    boolean sentiment,
    boolean keywordVelocity,
    List<MatchEventType> warningEvents,
    List<String> keywords,
    double minKeywordShare,
    double minSentimentSwing,
    double noiseMargin,
    double warningShare,
    Duration minWarningDuration,
    Optional<Duration> maxSilence) {
  public static final SignalsConfig DEFAULTS =
      new SignalsConfig(
          true,
          true,
          List.of(
              MatchEventType.GOAL,
              MatchEventType.RED_CARD,
              MatchEventType.PENALTY,
              MatchEventType.VAR_REVIEW),
          List.of("goal", "gol", "golazo", "penalty", "penal", "red", "roja", "foul", "scores"),
          0.04,
          0.1,
          14,
          0.1,
          Duration.ofSeconds(6),
          Optional.empty());

  public SignalsConfig {
    warningEvents = List.copyOf(warningEvents);
    keywords = List.copyOf(keywords);
    ConfigChecks.require(
        minKeywordShare > 0 && minKeywordShare <= 0.4,
        "min_keyword_share",
        "must be greater than 0 and at most 0.4");
    ConfigChecks.requirePositive(minSentimentSwing, "min_sentiment_swing");
    ConfigChecks.require(
        noiseMargin >= 0 && noiseMargin <= 100, "noise_margin", "must be between 0 and 100");
    ConfigChecks.require(
        warningShare > 0 && warningShare <= 0.8,
        "warning_share",
        "must be greater than 0 and at most 0.8");
  }
}
