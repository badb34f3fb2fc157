package dev.headstart.autoscaler.signal;

import static java.util.Objects.requireNonNull;

import dev.headstart.autoscaler.signal.TopicDetector.Thresholds;
import dev.headstart.autoscaler.signal.TopicFeatures.Subset;
import dev.headstart.autoscaler.signal.TopicModel.Reference;
import dev.headstart.core.config.SignalsConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * Runs a {@link TopicDetector} for each {@link Subset} on one match's texts. Not thread-safe.
 *
 * <p>Each subset is tested against the baseline, which finds a warning of any shape. While the
 * texts already differ from the baseline, it is also tested against the recent context, which finds
 * a second warning. Only that test may fire once the difference is explained: by a burst, or by
 * having lasted longer than {@code max_lead}. {@link TopicState} lists the states.
 */
public final class TextSignals {
  /** Signals that begin within this time of each other belong to one incident. */
  public static final long SAME_INCIDENT_MS = 5000;

  private static final DetectorParameters PARAMETERS = DetectorParameters.DEFAULTS;
  private static final int SETTLING_INTERVALS = PARAMETERS.windows().getSettlingIntervals();

  private final SignalsConfig config;
  private final TopicTracker topic;
  private final CopyFilter copies = new CopyFilter();
  private final TopicFeatures extractor;
  private final TextHistory history = new TextHistory(PARAMETERS.windows());
  private final Map<Subset, TopicDetector> againstBaseline = new EnumMap<>(Subset.class);
  private final Map<Subset, TopicDetector> againstContext = new EnumMap<>(Subset.class);
  private final EarlierTopic earlierTopic = new EarlierTopic(PARAMETERS.topic());
  private final MovingAverage sentiment = new MovingAverage(500);
  private final MovingAverage topicShare = new MovingAverage(SETTLING_INTERVALS);
  private final MovingAverage unseenShare = new MovingAverage(SETTLING_INTERVALS);

  private double ordinaryRate;
  private long incidentStartMs = Long.MIN_VALUE;

  public TextSignals(SignalsConfig config, Duration maxLead) {
    this.config = config;
    topic = new TopicTracker(SETTLING_INTERVALS, maxLead);
    extractor = new TopicFeatures(config);
    long minDurationMs = config.minWarningDuration().toMillis();
    for (Subset subset : Subset.values()) {
      if (subset.signal == SignalKind.KEYWORD || config.sentiment()) {
        againstBaseline.put(
            subset,
            new TopicDetector(PARAMETERS, history, subset, minDurationMs, config.warningShare()));
        // A signal enters the context soon, and so seems shorter than it is.
        againstContext.put(
            subset,
            new TopicDetector(
                PARAMETERS, history, subset, 2 * minDurationMs / 3, config.warningShare()));
      }
    }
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
      texts.add(extractor.extractFeatures(sample));
      sentiment.addValue(sample.sentiment());
    }
    // The baseline rate absorbs a small rise and a long tail.
    boolean hasTopic = topic.getState() != TopicState.ORDINARY;
    ordinaryRate = Math.min(hasTopic ? ordinaryRate : Double.MAX_VALUE, rates.getBaselineRate());
    double ordinaryShare =
        topic.getState().isExplained()
            ? Math.min(1, ordinaryRate / Math.max(1, rates.getRate(2)))
            : 1;
    if (history.baseline.getTextCount() >= PARAMETERS.windows().minBaselineTextCount()) {
      long startMs = nowMs <= incidentStartMs + SAME_INCIDENT_MS ? incidentStartMs : nowMs;
      testTexts(texts, ordinaryShare, burstRising, startMs);
      incidentStartMs =
          streamFirings().mapToLong(TextFiring::startMs).reduce(incidentStartMs, Math::max);
    }

    boolean confirmed = streamFirings(selectDetectors()).anyMatch(TextFiring::confirmed);
    updateTopic(burstRising);
    boolean ordinary = !confirmed && mayEnterBaseline(ordinaryShare);
    // A baseline that still lacks an explained topic shows no ordinary share.
    if (ordinary || !topic.getState().isExplained()) {
      againstBaseline.values().forEach(detector -> detector.updateNoiseFloor(texts.size()));
    }
    // The older a topic, the slower it fades, and the more gradual a warning can be told from it.
    history.addInterval(texts, topic.getAgeIntervals() / 3, ordinary);
  }

  /** Returns the current outputs of these detectors together with those of {@code rates}. */
  public SignalReading createReading(RateDetector rates) {
    return new SignalReading(
        rates.getRate(1),
        rates.getSlope(),
        rates.getBaselineRate(),
        sentiment.getMean(),
        findMax(SignalKind.SENTIMENT, TopicDetector::getStrength),
        findMax(SignalKind.KEYWORD, TopicDetector::getStrength),
        findMax(SignalKind.KEYWORD, TopicDetector::getShare),
        streamFirings()
            .filter(firing -> firing.signal() != SignalKind.KEYWORD || config.keywordVelocity())
            .toList());
  }

  private Map<Subset, TopicDetector> selectDetectors() {
    return topic.getState().isExplained() ? againstContext : againstBaseline;
  }

  private static TopicDetector getTokenDetector(Map<Subset, TopicDetector> detectors) {
    return requireNonNull(detectors.get(Subset.REPEATED_TOKENS));
  }

  private Stream<TextFiring> streamFirings() {
    return Stream.concat(streamFirings(againstBaseline), streamFirings(againstContext));
  }

  private static Stream<TextFiring> streamFirings(Map<Subset, TopicDetector> detectors) {
    return detectors.values().stream().flatMap(detector -> detector.getFiring().stream());
  }

  private double findMax(SignalKind signal, ToDoubleFunction<TopicDetector> output) {
    return selectDetectors().values().stream()
        .filter(detector -> detector.subset.signal == signal)
        .mapToDouble(output)
        .reduce(0, Math::max);
  }

  /** Runs the tests, and marks the texts that belong to {@link Subset#NEW_TOPIC}. */
  private void testTexts(
      List<char[]> texts, double ordinaryShare, boolean burstRising, long startMs) {
    TopicDetector tokens = getTokenDetector(againstBaseline);
    boolean drifting = tokens.getNoiseFloor() > config.minKeywordShare();
    againstBaseline.values().forEach(detector -> detector.selectEvidenceThreshold(drifting));
    againstContext.values().forEach(detector -> detector.selectEvidenceThreshold(drifting));
    testAgainstBaseline(texts, burstRising, startMs);
    int topicCount = 0;
    for (int index = 0; index < texts.size(); index++) {
      if (tokens.model.computeScore(texts.get(index)) > PARAMETERS.topic().minScore()) {
        texts.set(index, TopicFeatures.markNewTopic(texts.get(index)));
        topicCount++;
      }
    }
    earlierTopic.addInterval(topicCount, texts.size(), ordinaryShare, topic.getState().isSettled());
    testAgainstContext(texts, ordinaryShare, startMs);
  }

  private void testAgainstBaseline(List<char[]> texts, boolean burstRising, long startMs) {
    List<SignalKind> confirmedSignals =
        streamFirings(againstBaseline)
            .filter(TextFiring::confirmed)
            .map(TextFiring::signal)
            .toList();
    for (TopicDetector detector : againstBaseline.values()) {
      boolean diffuse =
          detector.subset == Subset.UNSEEN_TOKENS
              && topicShare.getMean() < unseenShare.getMean() / 2;
      double coverage = diffuse ? PARAMETERS.confirmation().diffuseTopicCoverage() : 1;
      detector.addTexts(
          texts,
          Reference.BASELINE,
          createThresholds(coverage * config.warningShare(), 1),
          mayFire(detector, confirmedSignals, burstRising),
          startMs);
    }
    topicShare.addValue(getTokenDetector(againstBaseline).getShare());
    unseenShare.addValue(requireNonNull(againstBaseline.get(Subset.UNSEEN_TOKENS)).getShare());
  }

  /** A slower test that began to fire for a confirmed topic would only prolong its alert. */
  private boolean mayFire(
      TopicDetector detector, List<SignalKind> confirmedSignals, boolean burstRising) {
    boolean isFiring = detector.getFiring().isPresent();
    if (burstRising) {
      return isFiring || confirmedSignals.isEmpty();
    }
    // The other signal may be a second warning, which the context would absorb before its test.
    boolean repeatsConfirmedSignal =
        topic.getAgeIntervals() > PARAMETERS.windows().minLagIntervals()
            && confirmedSignals.contains(detector.subset.signal);
    return !topic.getState().isExplained() && (isFiring || !repeatsConfirmedSignal);
  }

  private void testAgainstContext(List<char[]> texts, double ordinaryShare, long startMs) {
    Reference reference = earlierTopic.computeReference(history);
    for (TopicDetector detector : againstContext.values()) {
      switch (topic.getState()) {
        case ORDINARY, EMERGING -> detector.resetEvidence();
        case BURST_RISING, EARLY_TAIL -> {
          // New tokens show once the context consists of the burst's reactions.
          if (detector.subset.hasTokens()
              && reference.contextWeight() < PARAMETERS.topic().maxContextWeight()) {
            detector.addTexts(
                texts, reference, createThresholds(config.warningShare(), 1), true, startMs);
          } else {
            detector.resetEvidence();
          }
        }
        case ESTABLISHED, LATE_TAIL -> {
          detector.addTexts(
              texts, reference, createDilutedThresholds(ordinaryShare), true, startMs);
          detector.updateNoiseFloor(texts.size());
        }
      }
    }
  }

  private Thresholds createThresholds(double strongShare, double dilution) {
    return new Thresholds(config.minKeywordShare(), strongShare, config.noiseMargin(), dilution);
  }

  private Thresholds createDilutedThresholds(double ordinaryShare) {
    // Amid reactions, the share of a warning in their words cannot be measured.
    return createThresholds(
        1 - ordinaryShare > 2 * config.warningShare() ? 0 : config.warningShare(),
        Math.max(PARAMETERS.topic().minDilution(), ordinaryShare));
  }

  private void updateTopic(boolean burstRising) {
    double releaseStrength = PARAMETERS.confirmation().releaseStrength();
    topic.addInterval(
        burstRising,
        againstBaseline.values().stream()
            .anyMatch(detector -> detector.getStrength() >= releaseStrength),
        streamFirings(againstBaseline).findAny().isPresent());
  }

  /** Reactions in the baseline would hide a later warning in the same words. */
  private boolean mayEnterBaseline(double ordinaryShare) {
    return switch (topic.getState()) {
      case ORDINARY, EMERGING, ESTABLISHED -> true;
      case BURST_RISING, EARLY_TAIL -> false;
      case LATE_TAIL ->
          topic.getAgeIntervals() > PARAMETERS.topic().maxTailIntervals()
              || Math.min(1 - ordinaryShare, topicShare.getMean()) < config.warningShare();
    };
  }
}
