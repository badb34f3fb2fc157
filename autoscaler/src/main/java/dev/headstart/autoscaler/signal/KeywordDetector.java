package dev.headstart.autoscaler.signal;

import dev.headstart.core.config.SignalsConfig;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Detects a rise in the share of messages that contain any surging token. Not thread-safe.
 *
 * <p>A token surges when its recent share is significantly above its baseline share, so no word
 * list is needed. Testing tokens one by one misses a warning spread over many words and fires on
 * one trending word; the share of messages with any surging token does neither.
 */
final class KeywordDetector {
  // The tokenizer never produces a token with a space.
  private static final String ANY_KEYWORD = "configured keywords";
  private static final double MIN_BASELINE_OBSERVATIONS = 30;
  private static final double MEASURABLE_RECENT_OBSERVATIONS = 140;
  private static final double MEASURABLE_BASELINE_OBSERVATIONS = 3000;
  private static final double SURGE_LOG_LIKELIHOOD = 4.5;
  private static final double NEW_SURGE_LOG_LIKELIHOOD = 6;
  // A diluted warning has few observations, and this test runs only for minutes after a burst.
  private static final double NEW_SURGE_SENSITIVITY = 2;
  private static final int BASELINE_SAMPLE_COUNT = 500;
  private static final double BACKGROUND_MEASUREMENT_STRENGTH = 0.5;
  private static final int REPORTED_KEYWORD_COUNT = 5;

  private record CountedSample(List<TokenTable.Counts> tokens, double weight) {}

  private record Interval(
      List<CountedSample> samples,
      double observationCount,
      double surgingCount,
      double newlySurgingCount,
      boolean tested) {}

  private final Set<String> keywords = new HashSet<>();
  private final TokenTable table = new TokenTable();
  private final Deque<Interval> unlearnedIntervals = new ArrayDeque<>();
  private final Map<String, TokenTable.Counts> surgingTokens = new HashMap<>();
  private final Deque<CountedSample> baselineSamples = new ArrayDeque<>();
  // Spans 1 to 4 s, depending on the number of observations.
  private final MovingAverage excessShare = new MovingAverage(150);
  private final BaselineShareDetector surge = new BaselineShareDetector();
  private final BaselineShareDetector newSurge = new BaselineShareDetector();
  private final ShareStepDetector step = new ShareStepDetector();
  private final double minShare;

  KeywordDetector(SignalsConfig config) {
    config.keywords().forEach(keyword -> keywords.addAll(Tokenizer.splitTokens(keyword)));
    minShare = config.minKeywordShare();
  }

  /** Adds one interval's normalized samples. The baseline changes only while {@code learning}. */
  void addSamples(List<TextSample> samples, double dilution, boolean learning) {
    double observationCount = 0;
    for (TextSample sample : samples) {
      observationCount += sample.weight();
    }
    table.advanceWindow(TokenTable.Window.RECENT, observationCount);
    surgingTokens.values().removeIf(counts -> !isSurging(counts, dilution));
    Interval interval = countTokens(samples, observationCount, dilution);
    if (interval.tested() && observationCount > 0) {
      surge.addObservations(interval.surgingCount(), observationCount, minShare);
      step.addObservations(interval.surgingCount(), observationCount);
      newSurge.addObservations(interval.newlySurgingCount(), observationCount, minShare / dilution);
      double backgroundShare =
          Math.min(0.5, Math.max(surge.getBaselineShare(), measureBackgroundShare()));
      excessShare.addValue(
          (interval.surgingCount() / observationCount - backgroundShare) / (1 - backgroundShare),
          Math.max(10, Math.min(observationCount, 40)));
    }
    unlearnedIntervals.add(interval);
    if (unlearnedIntervals.size() > TextSignals.LEARNING_LAG_INTERVALS) {
      learnInterval(unlearnedIntervals.remove(), learning);
    }
  }

  /** Returns the strength of the surge against the baseline. */
  double getStrength() {
    return surge.getStrength();
  }

  /** Returns the strength of the surge against both the baseline and the preceding seconds. */
  double getNewSurgeStrength() {
    return newSurge.getStrength() * NEW_SURGE_SENSITIVITY;
  }

  /** Returns the strength of a further rise during a surge. */
  double getStepStrength() {
    return Math.min(step.getStrength(), surge.getStrength());
  }

  /** Returns whether the windows hold enough observations to find most of the surging tokens. */
  boolean isShareMeasurable() {
    return table.getObservationCount(TokenTable.Window.RECENT) >= MEASURABLE_RECENT_OBSERVATIONS
        && table.getObservationCount(TokenTable.Window.BASELINE)
            >= MEASURABLE_BASELINE_OBSERVATIONS;
  }

  double getExcessShare() {
    return Math.max(0, excessShare.getMean());
  }

  List<String> getTopKeywords() {
    return surgingTokens.entrySet().stream()
        .filter(entry -> !entry.getKey().equals(ANY_KEYWORD))
        .sorted(
            Comparator.comparingDouble(
                entry -> -table.getCount(entry.getValue(), TokenTable.Window.RECENT)))
        .limit(REPORTED_KEYWORD_COUNT)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Shortens the preceding window, so that it follows the text of a burst that is still rising. */
  void discountPrecedingText() {
    table.decayWindow(TokenTable.Window.PRECEDING, 1.2);
  }

  /** Returns the share of baseline messages that contain one of the tokens that surge now. */
  private double measureBackgroundShare() {
    if (surge.getStrength() < BACKGROUND_MEASUREMENT_STRENGTH) {
      return 0;
    }
    double flaggedWeight = 0;
    double totalWeight = 0;
    for (CountedSample sample : baselineSamples) {
      totalWeight += sample.weight();
      for (TokenTable.Counts counts : sample.tokens()) {
        if (isSurging(counts, 1)) {
          flaggedWeight += sample.weight();
          break;
        }
      }
    }
    return flaggedWeight / Math.max(1, totalWeight);
  }

  private boolean isSurging(TokenTable.Counts counts, double dilution) {
    return table.isSurging(counts, TokenTable.Window.BASELINE, dilution, SURGE_LOG_LIKELIHOOD);
  }

  private Interval countTokens(List<TextSample> samples, double observationCount, double dilution) {
    List<CountedSample> counted = new ArrayList<>(samples.size());
    double surgingCount = 0;
    double newlySurgingCount = 0;
    for (TextSample sample : samples) {
      List<TokenTable.Counts> tokenCounts = new ArrayList<>(sample.tokens().size() + 1);
      boolean surging = false;
      boolean newlySurging = false;
      for (String token : appendKeywordToken(sample.tokens())) {
        TokenTable.Counts counts = table.getCounts(token);
        table.addCount(counts, TokenTable.Window.RECENT, sample.weight());
        tokenCounts.add(counts);
        if (isSurging(counts, dilution)) {
          surging = surging || dilution == 1 || isSurging(counts, 1);
          newlySurging =
              newlySurging
                  || table.isSurging(
                      counts, TokenTable.Window.PRECEDING, 1, NEW_SURGE_LOG_LIKELIHOOD);
          surgingTokens.put(token, counts);
        }
      }
      counted.add(new CountedSample(tokenCounts, sample.weight()));
      surgingCount += surging ? sample.weight() : 0;
      newlySurgingCount += newlySurging ? sample.weight() : 0;
    }
    boolean tested =
        table.getObservationCount(TokenTable.Window.BASELINE) >= MIN_BASELINE_OBSERVATIONS;
    return new Interval(counted, observationCount, surgingCount, newlySurgingCount, tested);
  }

  private List<String> appendKeywordToken(List<String> tokens) {
    if (Collections.disjoint(keywords, tokens)) {
      return tokens;
    }
    List<String> extended = new ArrayList<>(tokens);
    extended.add(ANY_KEYWORD);
    return extended;
  }

  private void learnInterval(Interval interval, boolean learning) {
    addToWindow(interval, TokenTable.Window.PRECEDING);
    step.learnPrecedingShare(interval.surgingCount(), interval.observationCount());
    // Also after a burst, whose smaller vocabulary flags fewer messages by chance.
    if (interval.tested() && getNewSurgeStrength() < 1) {
      newSurge.learnBaseline(interval.newlySurgingCount(), interval.observationCount());
    }
    if (learning) {
      addToWindow(interval, TokenTable.Window.BASELINE);
      baselineSamples.addAll(interval.samples());
      while (baselineSamples.size() > BASELINE_SAMPLE_COUNT) {
        baselineSamples.remove();
      }
      if (interval.tested()) {
        surge.learnBaseline(interval.surgingCount(), interval.observationCount());
      }
    }
  }

  private void addToWindow(Interval interval, TokenTable.Window window) {
    table.advanceWindow(window, interval.observationCount());
    for (CountedSample sample : interval.samples()) {
      for (TokenTable.Counts counts : sample.tokens()) {
        table.addCount(counts, window, sample.weight());
      }
    }
  }
}
