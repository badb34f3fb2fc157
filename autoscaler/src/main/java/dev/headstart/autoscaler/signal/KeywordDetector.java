package dev.headstart.autoscaler.signal;

import dev.headstart.autoscaler.signal.TokenTable.Token;
import dev.headstart.autoscaler.signal.TokenTable.TokenizedText;
import dev.headstart.autoscaler.signal.TokenTable.Window;
import dev.headstart.core.config.SignalsConfig;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Detects a rise in the share of messages that contain any surging token. Not thread-safe.
 *
 * <p>No word list is needed. Testing tokens one by one misses a warning spread over many words and
 * fires on one trending word; the share of messages with any surging token does neither.
 */
final class KeywordDetector {
  // The tokenizer never produces a token with a space.
  private static final String ANY_KEYWORD = "configured keywords";
  private static final double MIN_BASELINE_OBSERVATIONS = 30;
  private static final double MEASURABLE_RECENT_OBSERVATIONS = 140;
  private static final double MEASURABLE_BASELINE_OBSERVATIONS = 3000;
  private static final double MEASURABLE_ORDINARY_SHARE = 0.7;
  private static final double MIN_ORDINARY_SHARE = 0.1;
  private static final double MIN_EXPECTED_EXCESS = 0.003;
  // Chance alone, at 25 texts a second, causes this noise floor.
  private static final double TOLERATED_NOISE_FLOOR = 0.018;
  private static final double MAX_NOISE_MARGIN = 0.25;
  // Evidence that takes minutes to accumulate is no warning.
  private static final double LEAK_PER_INTERVAL = 0.125;
  // A diluted warning has few observations, and the lower threshold applies only for a minute.
  private static final double DILUTED_SENSITIVITY_GAIN = 0.6;
  private static final double TOPIC_ADOPTION_DECAY = 1.05;
  private static final int REPORTED_KEYWORD_COUNT = 5;

  /** An interval's texts, and those of them that {@code window} is to learn. */
  private record UnlearnedInterval(
      List<TokenizedText> texts, List<TokenizedText> windowTexts, Window window) {}

  private final SignalsConfig config;
  private final Set<String> keywords = new HashSet<>();
  private final TokenTable table = new TokenTable();
  private final SurgingTokens surgingTokens = new SurgingTokens(table);
  private final Deque<UnlearnedInterval> unlearnedIntervals = new ArrayDeque<>();
  private final NoiseFloorEstimator noiseFloor = new NoiseFloorEstimator();
  private final ShareCusum cusum = new ShareCusum(8);
  // Spans 1 to 3 s, depending on the number of observations.
  private final MovingAverage excessShare = new MovingAverage(100);
  private @Nullable ReactionModel reactions;

  KeywordDetector(SignalsConfig config) {
    this.config = config;
    config.keywords().forEach(keyword -> keywords.addAll(Tokenizer.splitTokens(keyword)));
  }

  /** Adds one interval of a rising burst, whose texts define its reactions and are no warning. */
  void addBurstSamples(List<TextSample> samples) {
    if (reactions == null || reactions.isTrained()) {
      table.clearWindow(Window.REACTIONS);
    }
    reactions = new ReactionModel(table);
    while (!unlearnedIntervals.isEmpty()) {
      table.addInterval(unlearnedIntervals.remove().texts(), Window.REACTIONS);
    }
    List<TokenizedText> texts = tokenizeSamples(samples);
    table.addInterval(texts, Window.RECENT);
    table.addInterval(texts, Window.REACTIONS);
    cusum.resetSum();
  }

  /**
   * Adds one interval's normalized samples.
   *
   * @param addedRateShare the share of the match's rate that is above its baseline rate
   * @param learning whether the expected shares may change
   */
  void addSamples(List<TextSample> samples, double addedRateShare, boolean learning) {
    List<TokenizedText> texts = tokenizeSamples(samples);
    double observationCount = TokenTable.sumWeights(texts);
    if (reactions == null || reactions.hasDecayed()) {
      reactions = null;
      unlearnedIntervals.add(new UnlearnedInterval(texts, texts, Window.BASELINE));
    } else {
      List<TokenizedText> reactionTexts =
          reactions.classifyInterval(texts, addedRateShare, getNoiseMargin());
      unlearnedIntervals.add(new UnlearnedInterval(texts, reactionTexts, Window.REACTIONS));
    }
    double flaggedCount = surgingTokens.addTexts(texts, 1 - getOrdinaryShare());
    if (table.getObservationCount(Window.BASELINE) >= MIN_BASELINE_OBSERVATIONS) {
      testShare(flaggedCount, observationCount, surgingTokens.measureBackgroundShare());
    }
    if (unlearnedIntervals.size() > TextSignals.LEARNING_LAG_INTERVALS) {
      UnlearnedInterval oldest = unlearnedIntervals.remove();
      if (learning || isTraining()) {
        table.addInterval(oldest.windowTexts(), oldest.window());
        surgingTokens.addBackground(oldest.texts());
      }
    }
  }

  /**
   * Shortens the learned windows for one interval, so that they adopt a lasting change of topic.
   */
  void discountLearnedTexts() {
    table.decayWindow(Window.BASELINE, TOPIC_ADOPTION_DECAY);
    reactions = null;
  }

  double getStrength() {
    if (reactions == null) {
      return cusum.getStrength();
    }
    double sensitivity = 1 + DILUTED_SENSITIVITY_GAIN * reactions.getExpectedShare();
    // New tokens and additional reactions are separate evidence of the same warning.
    return isTraining()
        ? 0
        : Math.hypot(sensitivity * cusum.getStrength(), reactions.getStrength());
  }

  /** Returns the recent share of ordinary texts that a new topic has replaced. */
  double getExcessShare() {
    double reactionExcess = reactions == null ? 0 : reactions.getExcessShare();
    return Math.max(excessShare.getMean(), reactionExcess) / Math.max(0.5, getOrdinaryShare());
  }

  /** Returns the share of texts by which this match's noise floor raises every threshold. */
  double getNoiseMargin() {
    double excessNoise = Math.max(0, noiseFloor.getShare() - TOLERATED_NOISE_FLOOR);
    return Math.min(MAX_NOISE_MARGIN, config.noiseMargin() * excessNoise);
  }

  /** Returns whether there are enough ordinary texts to find most of the surging tokens. */
  boolean isShareMeasurable() {
    return getOrdinaryShare() > MEASURABLE_ORDINARY_SHARE
        && table.getObservationCount(Window.RECENT) >= MEASURABLE_RECENT_OBSERVATIONS
        && table.getObservationCount(Window.BASELINE) >= MEASURABLE_BASELINE_OBSERVATIONS;
  }

  boolean hasReactions() {
    return reactions != null;
  }

  List<String> getTopKeywords() {
    return surgingTokens.listTokens().stream()
        .filter(token -> !token.equals(ANY_KEYWORD))
        .limit(REPORTED_KEYWORD_COUNT)
        .toList();
  }

  private boolean isTraining() {
    return reactions != null && !reactions.isTrained();
  }

  private double getOrdinaryShare() {
    return reactions == null ? 1 : 1 - reactions.getExpectedShare();
  }

  private List<TokenizedText> tokenizeSamples(List<TextSample> samples) {
    List<TokenizedText> texts = new ArrayList<>(samples.size());
    for (TextSample sample : samples) {
      List<Token> tokens = new ArrayList<>(sample.tokens().size() + 1);
      for (String token : sample.tokens()) {
        if (!token.equals(Tokenizer.LINK_TOKEN)) {
          tokens.add(table.getToken(token));
        }
      }
      if (!Collections.disjoint(keywords, sample.tokens())) {
        tokens.add(table.getToken(ANY_KEYWORD));
      }
      texts.add(new TokenizedText(tokens, sample.weight()));
    }
    return texts;
  }

  private void testShare(double flaggedCount, double observationCount, double backgroundShare) {
    double excessCount =
        (flaggedCount - backgroundShare * observationCount) / (1 - backgroundShare);
    noiseFloor.addInterval(excessCount, observationCount);
    if (observationCount > 0) {
      excessShare.addValue(
          excessCount / observationCount, Math.max(8, Math.min(observationCount, 30)));
    }
    // A warning replaces ordinary texts only, so reactions dilute it.
    double minShare = config.minKeywordShare() * Math.max(MIN_ORDINARY_SHARE, getOrdinaryShare());
    double expectedExcess =
        Math.min(
            0.5,
            Math.max(MIN_EXPECTED_EXCESS, minShare / 3) + noiseFloor.getShare() + getNoiseMargin());
    double raisedExcess = Math.min(0.95, 1.5 * expectedExcess + 2 * minShare);
    cusum.leakEvidence(LEAK_PER_INTERVAL * getOrdinaryShare());
    cusum.addInterval(
        flaggedCount,
        observationCount,
        backgroundShare + (1 - backgroundShare) * expectedExcess,
        backgroundShare + (1 - backgroundShare) * raisedExcess);
  }
}
