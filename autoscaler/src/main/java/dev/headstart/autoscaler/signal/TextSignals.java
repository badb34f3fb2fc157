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
 * having lasted longer than {@code max_lead}.
 */
public final class TextSignals {
  /** Signals that begin within this time of each other belong to one incident. */
  public static final long SAME_INCIDENT_MS = 5000;

  private static final int MIN_BASELINE_TEXT_COUNT = 50;
  // Both the long window and the context's lag have then passed the start of a topic.
  private static final int SETTLING_INTERVALS = 2 * TextHistory.MIN_LAG_INTERVALS;
  private static final int MAX_TAIL_INTERVALS = 1200;
  private static final double MIN_NEW_TOPIC_SCORE = 2;
  private static final double MIN_DILUTION = 0.15;
  // A token counts from its second occurrence, so a topic of rare tokens shows only in part.
  private static final double DIFFUSE_TOPIC_COVERAGE = 0.6;

  private final SignalsConfig config;
  private final long maxFiringIntervals;
  private final CopyFilter copies = new CopyFilter();
  private final TopicFeatures extractor;
  private final TextHistory history = new TextHistory();
  private final Map<Subset, TopicDetector> againstBaseline = new EnumMap<>(Subset.class);
  private final Map<Subset, TopicDetector> againstContext = new EnumMap<>(Subset.class);
  private final EarlierTopic earlierTopic = new EarlierTopic();
  private final MovingAverage sentiment = new MovingAverage(500);
  private final MovingAverage topicShare = new MovingAverage(SETTLING_INTERVALS);
  private final MovingAverage unseenShare = new MovingAverage(SETTLING_INTERVALS);

  private boolean explained;
  private int topicIntervalCount;
  private int ordinaryIntervalCount;
  private double ordinaryRate;
  private long incidentStartMs = Long.MIN_VALUE;

  public TextSignals(SignalsConfig config, Duration maxLead) {
    this.config = config;
    maxFiringIntervals = maxLead.toMillis() / TrafficDigest.INTERVAL_MS;
    extractor = new TopicFeatures(config);
    long minDurationMs = config.minWarningDuration().toMillis();
    for (Subset subset : Subset.values()) {
      if (subset.signal == SignalKind.KEYWORD || config.sentiment()) {
        againstBaseline.put(
            subset, new TopicDetector(history, subset, minDurationMs, config.warningShare()));
        // A signal enters the context soon, and so seems shorter than it is.
        againstContext.put(
            subset,
            new TopicDetector(history, subset, 2 * minDurationMs / 3, config.warningShare()));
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
    boolean hasTopic = explained || topicIntervalCount > 0;
    ordinaryRate = Math.min(hasTopic ? ordinaryRate : Double.MAX_VALUE, rates.getBaselineRate());
    double ordinaryShare =
        explained ? Math.min(1, ordinaryRate / Math.max(1, rates.getRate(2))) : 1;
    if (history.baseline.getTextCount() >= MIN_BASELINE_TEXT_COUNT) {
      long startMs = nowMs <= incidentStartMs + SAME_INCIDENT_MS ? incidentStartMs : nowMs;
      testTexts(texts, ordinaryShare, burstRising, startMs);
      incidentStartMs =
          streamFirings().mapToLong(TextFiring::startMs).reduce(incidentStartMs, Math::max);
    }

    boolean ordinary = updateState(ordinaryShare, burstRising);
    // A baseline that still lacks an explained topic shows no ordinary share.
    if (ordinary || !explained) {
      againstBaseline.values().forEach(detector -> detector.updateNoiseFloor(texts.size()));
    }
    // The older a topic, the slower it fades, and the more gradual a warning can be told from it.
    history.addInterval(texts, topicIntervalCount / 3, ordinary);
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
    return explained ? againstContext : againstBaseline;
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
    Thresholds thresholds =
        new Thresholds(config.minKeywordShare(), config.warningShare(), config.noiseMargin(), 1);
    Thresholds diffuseThresholds =
        new Thresholds(
            thresholds.firing(),
            DIFFUSE_TOPIC_COVERAGE * thresholds.strong(),
            config.noiseMargin(),
            1);
    TopicDetector tokens = getTokenDetector(againstBaseline);
    boolean drifting = tokens.getNoiseFloor() > config.minKeywordShare();
    againstBaseline.values().forEach(detector -> detector.selectEvidenceThreshold(drifting));
    againstContext.values().forEach(detector -> detector.selectEvidenceThreshold(drifting));
    // A slower test that fires for a confirmed topic would only prolong its alert. Outside a burst,
    // the other signal may be a second warning, which the context would absorb before its test.
    List<SignalKind> confirmedSignals =
        streamFirings(againstBaseline)
            .filter(TextFiring::confirmed)
            .map(TextFiring::signal)
            .toList();
    for (TopicDetector detector : againstBaseline.values()) {
      boolean known =
          burstRising
              ? !confirmedSignals.isEmpty()
              : topicIntervalCount > TextHistory.MIN_LAG_INTERVALS
                  && confirmedSignals.contains(detector.subset.signal);
      boolean mayFire = (burstRising || !explained) && (!known || detector.getFiring().isPresent());
      boolean diffuse =
          detector.subset == Subset.UNSEEN_TOKENS
              && topicShare.getMean() < unseenShare.getMean() / 2;
      detector.addTexts(
          texts, Reference.BASELINE, diffuse ? diffuseThresholds : thresholds, mayFire, startMs);
    }
    topicShare.addValue(tokens.getShare());
    unseenShare.addValue(requireNonNull(againstBaseline.get(Subset.UNSEEN_TOKENS)).getShare());
    int topicCount = 0;
    for (int index = 0; index < texts.size(); index++) {
      if (tokens.model.computeScore(texts.get(index)) > MIN_NEW_TOPIC_SCORE) {
        texts.set(index, TopicFeatures.markNewTopic(texts.get(index)));
        topicCount++;
      }
    }
    // The model takes longer to learn all the tokens of a burst.
    boolean settled = topicIntervalCount > (explained ? 2 : 1) * SETTLING_INTERVALS;
    earlierTopic.addInterval(topicCount, texts.size(), ordinaryShare, settled);
    double dilution = Math.max(MIN_DILUTION, ordinaryShare);
    // Amid reactions, the share of a warning in their words cannot be measured.
    double strongShare = 1 - ordinaryShare > 2 * config.warningShare() ? 0 : config.warningShare();
    Thresholds diluted =
        new Thresholds(thresholds.firing(), strongShare, config.noiseMargin(), dilution);
    Reference reference = earlierTopic.computeReference(history);
    // Before a burst has settled, new tokens show once the context consists of its reactions.
    boolean hasReactions = explained && reference.contextWeight() < EarlierTopic.MAX_CONTEXT_WEIGHT;
    for (TopicDetector detector : againstContext.values()) {
      if (settled || (hasReactions && detector.subset.hasTokens())) {
        detector.addTexts(texts, reference, settled ? diluted : thresholds, true, startMs);
      } else {
        detector.resetEvidence();
      }
      if (settled) {
        detector.updateNoiseFloor(texts.size());
      }
    }
  }

  /** Returns whether the latest texts may enter the baseline. */
  private boolean updateState(double ordinaryShare, boolean burstRising) {
    boolean differs =
        againstBaseline.values().stream()
            .anyMatch(detector -> detector.getStrength() >= FiringTracker.RELEASE_STRENGTH);
    boolean firing = streamFirings(againstBaseline).findAny().isPresent();
    boolean confirmed = streamFirings(selectDetectors()).anyMatch(TextFiring::confirmed);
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
}
