package dev.headstart.autoscaler.signal;

import dev.headstart.core.config.SignalsConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The sentiment and keyword detectors of one match, and the rules for their baselines. Not
 * thread-safe.
 *
 * <p>Baselines learn with a lag and pause while a detector fires. Otherwise repeated decoys, or a
 * burst, would become the baseline and hide a real warning in the same words.
 */
public final class TextSignals {
  static final int LEARNING_LAG_INTERVALS = 16;
  private static final long MAX_SAMPLE_AGE_MS = 5000;
  // Reactions in the same words make a warning look smaller and shorter than it is.
  private static final double GAIN_AMID_REACTIONS = 1.35;
  private static final double STRONG_SENTIMENT_STRENGTH = 1.25;
  private static final double REPEATED_TEXT_FRACTION = 0.3;
  private static final double REPEATED_TEXT_DURATION_WEIGHT = 0.25;

  private final SignalsConfig config;
  private final long maxFiringMs;
  private final SampleNormalizer normalizer = new SampleNormalizer();
  private final KeywordDetector keywords;
  private final SentimentDetector sentiment;
  private final FiringTracker keywordTracker;
  private final FiringTracker sentimentTracker;
  private long sampleAgeMs;

  /** A signal that lasts longer than {@code maxLead} is a change of topic, and not a warning. */
  public TextSignals(SignalsConfig config, Duration maxLead) {
    this.config = config;
    maxFiringMs = maxLead.toMillis();
    keywords = new KeywordDetector(config);
    sentiment = new SentimentDetector(config);
    long minDurationMs = config.minWarningDuration().toMillis();
    keywordTracker = new FiringTracker(SignalKind.KEYWORD, minDurationMs);
    sentimentTracker = new FiringTracker(SignalKind.SENTIMENT, minDurationMs);
  }

  /**
   * Adds the samples of one digest interval.
   *
   * @param burstRising whether the texts are reactions to a rising burst, which are no warning
   */
  public void addSamples(
      List<TextSample> samples, RateDetector rates, boolean burstRising, long nowMs) {
    sampleAgeMs = samples.isEmpty() ? sampleAgeMs + TrafficDigest.INTERVAL_MS : 0;
    Optional<TextFiring> firing = keywordTracker.getFiring().or(sentimentTracker::getFiring);
    boolean topicChanged = firing.isPresent() && nowMs - firing.get().renewedMs() > maxFiringMs;
    if (topicChanged && !burstRising) {
      keywords.discountLearnedTexts();
      sentiment.resetBaseline();
    }
    boolean learning = firing.isEmpty() || topicChanged;
    List<TextSample> normalized = normalizer.normalizeWeights(samples);
    if (burstRising) {
      keywords.addBurstSamples(normalized);
    } else {
      double addedRateShare = 1 - rates.getBaselineRate() / Math.max(1, rates.getRate(1));
      keywords.addSamples(normalized, Math.max(0, addedRateShare), learning);
    }
    sentiment.addSamples(normalized, learning && !keywords.hasReactions());
    trackFirings(nowMs);
  }

  /** Returns the current outputs of these detectors together with those of {@code rates}. */
  public SignalReading createReading(RateDetector rates) {
    List<TextFiring> firings = new ArrayList<>();
    if (config.sentiment()) {
      sentimentTracker.getFiring().ifPresent(firings::add);
    }
    if (config.keywordVelocity()) {
      keywordTracker.getFiring().ifPresent(firings::add);
    }
    return new SignalReading(
        rates.getRate(1),
        rates.getSlope(),
        rates.getBaselineRate(),
        sentiment.getSentiment(),
        getSentimentStrength(),
        getKeywordStrength(),
        keywords.getExcessShare(),
        firings,
        getKeywordStrength() >= 1 ? keywords.getTopKeywords() : List.of());
  }

  private void trackFirings(long nowMs) {
    double share = keywords.getExcessShare();
    double strongShare = config.warningShare() + keywords.getNoiseMargin();
    double durationWeight =
        normalizer.getRepeatedShare() > REPEATED_TEXT_FRACTION * Math.max(share, strongShare)
            ? REPEATED_TEXT_DURATION_WEIGHT
            : 1;
    double gain = keywords.hasReactions() ? GAIN_AMID_REACTIONS : 1;
    keywordTracker.addInterval(
        getKeywordStrength(), gain * share / strongShare, gain * durationWeight, nowMs);
    double sentimentStrength = getSentimentStrength();
    sentimentTracker.addInterval(
        sentimentStrength, sentimentStrength / STRONG_SENTIMENT_STRENGTH, durationWeight, nowMs);
    // A signal of unknown size may be real, unless the match's noise can explain it.
    if (!keywords.isShareMeasurable() && keywords.getNoiseMargin() < config.minKeywordShare()) {
      keywordTracker.confirmFiring();
      sentimentTracker.confirmFiring();
    }
  }

  private double getKeywordStrength() {
    return sampleAgeMs > MAX_SAMPLE_AGE_MS ? 0 : keywords.getStrength();
  }

  private double getSentimentStrength() {
    return sampleAgeMs > MAX_SAMPLE_AGE_MS || keywords.hasReactions()
        ? 0
        : sentiment.getStrength(keywords.getNoiseMargin());
  }
}
