package dev.headstart.autoscaler.signal;

import dev.headstart.autoscaler.signal.TopicDetector.Thresholds;
import dev.headstart.autoscaler.signal.TopicFeatures.Group;
import dev.headstart.core.config.SignalsConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Runs the {@link TopicDetector} on one match's texts. Not thread-safe.
 *
 * <p>Each signal is tested against the baseline, which finds a warning of any shape. While the
 * texts already differ from the baseline, it is also tested against the recent context, which finds
 * a second warning. Only that test may fire once the difference is explained: by a burst, or by
 * having lasted longer than {@code max_lead}.
 */
public final class TextSignals {
  private static final int MIN_BASELINE_TEXT_COUNT = 50;
  // Both the long window and the context's lag have then passed the start of a topic.
  private static final int SETTLING_INTERVALS = 2 * TextHistory.MIN_LAG_INTERVALS;
  private static final int MAX_TAIL_INTERVALS = 1200;
  private static final double MIN_NEW_TOPIC_SCORE = 2;
  private static final double MIN_DILUTION = 0.15;
  private static final int REPORTED_KEYWORD_COUNT = 5;
  private static final long MAX_CONTEXT_FIRING_MS = 25_000;
  private static final double TOLERATED_NOISE_FLOOR = 0.012;
  private static final double MAX_NOISE_SHARE = 0.3;

  private record Detectors(TopicDetector againstBaseline, TopicDetector againstContext) {}

  private final SignalsConfig config;
  private final long maxFiringIntervals;
  private final CopyFilter copies = new CopyFilter();
  private final TopicFeatures extractor;
  private final TextHistory history = new TextHistory();
  private final Map<SignalKind, Detectors> detectors = new EnumMap<>(SignalKind.class);
  private final Detectors pooled;
  private final Detectors polarity;
  // Drifting topics do not affect the configured keywords, so their test has no noise floor.
  private final TopicDetector configuredKeywords;
  private final EarlierTopic earlierTopic = new EarlierTopic();
  private final NoiseFloorEstimator noiseFloor = new NoiseFloorEstimator();
  private final MovingAverage sentiment = new MovingAverage(500);
  private final MovingAverage topicShare = new MovingAverage(SETTLING_INTERVALS);
  private List<String> keywords = List.of();
  private boolean explained;
  private int topicIntervalCount;
  private int ordinaryIntervalCount;
  private double ordinaryRate;

  public TextSignals(SignalsConfig config, Duration maxLead) {
    this.config = config;
    maxFiringIntervals = maxLead.toMillis() / TrafficDigest.INTERVAL_MS;
    extractor = new TopicFeatures(config);
    pooled = addDetectors(SignalKind.KEYWORD, TopicFeatures.FEATURE_COUNT);
    polarity = addDetectors(SignalKind.SENTIMENT, Group.CONFIGURED_KEYWORD.feature);
    configuredKeywords =
        new TopicDetector(
            new TopicModel(history, Group.CONFIGURED_KEYWORD.feature, Group.UNSEEN_TOKEN.feature),
            new FiringTracker(
                SignalKind.KEYWORD, config.minWarningDuration().toMillis(), Long.MAX_VALUE));
  }

  /**
   * Adds the samples of one digest interval.
   *
   * @param burstRising whether the texts are reactions to a rising burst, which are no warning
   */
  public void addSamples(
      List<TextSample> samples, RateDetector rates, boolean burstRising, long nowMs) {
    List<char[]> texts = new ArrayList<>();
    for (TextSample sample : copies.listObservations(samples, extractor)) {
      texts.add(extractor.extractFeatures(sample, history.baseline));
      sentiment.addValue(sample.sentiment());
    }
    // The baseline rate absorbs a long tail.
    ordinaryRate = Math.min(explained ? ordinaryRate : Double.MAX_VALUE, rates.getBaselineRate());
    double ordinaryShare =
        explained ? Math.min(1, ordinaryRate / Math.max(1, rates.getRate(2))) : 1;
    if (history.baseline.getTextCount() >= MIN_BASELINE_TEXT_COUNT) {
      testTexts(texts, ordinaryShare, burstRising, nowMs);
    }
    keywords = listKeywords(samples);
    boolean ordinary = updateState(ordinaryShare, burstRising);
    // While the baseline adopts an explained topic, only the context shows what else is new.
    if (ordinary || !explained) {
      noiseFloor.addInterval(selectDetector(pooled).getShare() * texts.size(), texts.size());
    }
    // The older a topic, the slower it fades, and the more gradual a warning can be told from it.
    history.addInterval(texts, topicIntervalCount / 6, ordinary);
  }

  /** Returns the current outputs of these detectors together with those of {@code rates}. */
  public SignalReading createReading(RateDetector rates) {
    List<TextFiring> firings = new ArrayList<>();
    detectors.forEach(
        (signal, pair) -> {
          if (signal == SignalKind.KEYWORD ? config.keywordVelocity() : config.sentiment()) {
            pair.againstBaseline.getFiring().ifPresent(firings::add);
            pair.againstContext.getFiring().ifPresent(firings::add);
          }
        });
    if (config.keywordVelocity()) {
      configuredKeywords.getFiring().ifPresent(firings::add);
    }
    return new SignalReading(
        rates.getRate(1),
        rates.getSlope(),
        rates.getBaselineRate(),
        sentiment.getMean(),
        selectDetector(polarity).getStrength(),
        selectDetector(pooled).getStrength(),
        selectDetector(pooled).getShare(),
        firings,
        keywords);
  }

  private Detectors addDetectors(SignalKind signal, int featureCount) {
    long minDurationMs = config.minWarningDuration().toMillis();
    Detectors pair =
        new Detectors(
            new TopicDetector(
                new TopicModel(history, 0, featureCount),
                new FiringTracker(signal, minDurationMs, Long.MAX_VALUE)),
            // A signal enters the context soon, and so seems shorter than it is.
            new TopicDetector(
                new TopicModel(history, 0, featureCount),
                new FiringTracker(signal, 2 * minDurationMs / 3, MAX_CONTEXT_FIRING_MS)));
    detectors.put(signal, pair);
    return pair;
  }

  private TopicDetector selectDetector(Detectors pair) {
    return explained ? pair.againstContext : pair.againstBaseline;
  }

  /** Runs the tests, and adds {@link Group#NEW_TOPIC} to the texts that belong to it. */
  private void testTexts(
      List<char[]> texts, double ordinaryShare, boolean burstRising, long nowMs) {
    double noise =
        Math.min(
            MAX_NOISE_SHARE,
            config.noiseMargin() * Math.max(0, noiseFloor.getShare() - TOLERATED_NOISE_FLOOR));
    Thresholds thresholds =
        new Thresholds(config.minKeywordShare(), config.warningShare(), noise, 1);
    for (Detectors pair : detectors.values()) {
      pair.againstBaseline.addTexts(texts, 0, thresholds, !explained || burstRising, nowMs);
    }
    configuredKeywords.addTexts(
        texts,
        0,
        new Thresholds(config.warningShare(), config.warningShare(), 0, 1),
        noise > 0 && 1 - ordinaryShare < config.warningShare(),
        nowMs);
    topicShare.addValue(pooled.againstBaseline.getShare());
    int topicCount = 0;
    for (int index = 0; index < texts.size(); index++) {
      if (pooled.againstBaseline.model.computeScore(texts.get(index)) > MIN_NEW_TOPIC_SCORE) {
        texts.set(index, TopicFeatures.addGroup(texts.get(index), Group.NEW_TOPIC));
        topicCount++;
      }
    }
    // The model takes longer to learn all the tokens of a burst.
    boolean settled = topicIntervalCount > (explained ? 2 : 1) * SETTLING_INTERVALS;
    earlierTopic.addInterval(topicCount, texts.size(), ordinaryShare, settled);
    double dilution = Math.max(MIN_DILUTION, ordinaryShare);
    // Amid reactions, the share of a warning in their words cannot be measured.
    double strongShare = 1 - ordinaryShare > 2 * config.warningShare() ? 0 : config.warningShare();
    Thresholds diluted = new Thresholds(thresholds.firing(), strongShare, noise, dilution);
    for (Detectors pair : detectors.values()) {
      if (settled) {
        pair.againstContext.addTexts(
            texts, earlierTopic.computeContextWeight(history), diluted, true, nowMs);
      } else {
        pair.againstContext.resetEvidence(nowMs);
      }
    }
  }

  /** Returns whether the latest texts may enter the baseline. */
  private boolean updateState(double ordinaryShare, boolean burstRising) {
    boolean differs = false;
    boolean firing = false;
    boolean confirmed = false;
    for (Detectors pair : detectors.values()) {
      differs |= pair.againstBaseline.getStrength() >= FiringTracker.RELEASE_STRENGTH;
      firing |= pair.againstBaseline.getFiring().isPresent();
      confirmed |= selectDetector(pair).getFiring().filter(TextFiring::confirmed).isPresent();
    }
    ordinaryIntervalCount = differs ? 0 : ordinaryIntervalCount + 1;
    topicIntervalCount = !burstRising && (explained || firing) ? topicIntervalCount + 1 : 0;
    explained |= topicIntervalCount > maxFiringIntervals;
    explained = burstRising || (explained && ordinaryIntervalCount < SETTLING_INTERVALS);
    // Reactions in the baseline would hide a later warning in the same words.
    boolean tailEnded =
        topicIntervalCount > MAX_TAIL_INTERVALS
            || (topicIntervalCount > 2 * SETTLING_INTERVALS
                && Math.min(1 - ordinaryShare, topicShare.getMean()) < config.warningShare());
    return !confirmed && (!explained || tailEnded);
  }

  private List<String> listKeywords(List<TextSample> samples) {
    TopicDetector detector = selectDetector(pooled);
    if (detector.getFiring().isEmpty()) {
      return List.of();
    }
    return Stream.concat(
            keywords.stream(), samples.stream().flatMap(sample -> sample.tokens().stream()))
        .filter(token -> detector.model.getExcessCount(TopicFeatures.hashFeature(token)) > 1)
        .distinct()
        .sorted(
            Comparator.comparingDouble(
                token -> -detector.model.getExcessCount(TopicFeatures.hashFeature(token))))
        .limit(REPORTED_KEYWORD_COUNT)
        .toList();
  }
}
