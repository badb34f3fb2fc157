package dev.headstart.autoscaler.signal;

import dev.headstart.core.config.SignalsConfig;
import java.util.List;

/**
 * The sentiment and keyword detectors of one match, and the rules for their baselines. Not
 * thread-safe.
 *
 * <p>Baselines learn with a lag and pause while a detector fires. Otherwise repeated decoys, or a
 * burst, would become the baseline and hide a real warning in the same words.
 */
public final class TextSignals {
  static final int LEARNING_LAG_INTERVALS = 16;
  private static final long MAX_LEARNING_PAUSE_MS = 150_000;
  private static final long MAX_LEARNING_PAUSE_AFTER_BURST_MS = 400_000;
  private static final long MAX_SAMPLE_AGE_MS = 5000;
  private static final double SETTLED_STRENGTH = 0.3;
  private static final long SETTLING_MS = 10_000;
  private static final double MAX_DILUTION = 12;

  private final SampleNormalizer normalizer = new SampleNormalizer();

  private final KeywordDetector keywords;
  private final SentimentDetector sentiment;
  private long firingMs;
  private long settledMs;
  private long sampleAgeMs;
  private boolean afterBurst;

  public TextSignals(SignalsConfig config) {
    keywords = new KeywordDetector(config);
    sentiment = new SentimentDetector(config);
  }

  /** Adds the samples of one digest interval. */
  public void addSamples(List<TextSample> samples, RateDetector rates) {
    double strength = Math.max(keywords.getStrength(), sentiment.getStrength());
    settledMs =
        keywords.getStrength() < SETTLED_STRENGTH && strength < 1
            ? settledMs + TrafficDigest.INTERVAL_MS
            : 0;
    firingMs = settledMs > 0 ? 0 : firingMs + TrafficDigest.INTERVAL_MS;
    sampleAgeMs = samples.isEmpty() ? sampleAgeMs + TrafficDigest.INTERVAL_MS : 0;
    afterBurst &= settledMs < SETTLING_MS;
    boolean learning =
        strength < 1
            || firingMs > (afterBurst ? MAX_LEARNING_PAUSE_AFTER_BURST_MS : MAX_LEARNING_PAUSE_MS);
    double dilution = afterBurst ? rates.getRate(2) / Math.max(1, rates.getBaselineRate()) : 1;
    List<TextSample> normalized = normalizer.normalizeWeights(samples);
    keywords.addSamples(normalized, Math.max(1, Math.min(dilution, MAX_DILUTION)), learning);
    sentiment.addSamples(normalized, learning);
  }

  /**
   * Declares the current text a reaction to a rising burst, which is not a warning. Until the text
   * returns to its baseline, only tokens that also surge against the preceding seconds fire.
   */
  public void markBurstText() {
    afterBurst = true;
    settledMs = 0;
    firingMs = 0;
    keywords.discountPrecedingText();
  }

  /** Returns the current outputs of these detectors together with those of {@code rates}. */
  public SignalReading createReading(RateDetector rates) {
    boolean current = sampleAgeMs <= MAX_SAMPLE_AGE_MS;
    double keywordStrength = afterBurst ? keywords.getNewSurgeStrength() : keywords.getStrength();
    return new SignalReading(
        rates.getRate(1),
        rates.getSlope(),
        rates.getBaselineRate(),
        sentiment.getSentiment(),
        current && !afterBurst ? sentiment.getStrength() : 0,
        current ? keywordStrength : 0,
        current ? keywords.getStepStrength() : 0,
        keywords.getExcessShare(),
        normalizer.getRepeatedShare(),
        getTextQuality(),
        current && keywordStrength >= 1 ? keywords.getTopKeywords() : List.of());
  }

  private SignalReading.TextQuality getTextQuality() {
    if (afterBurst) {
      return SignalReading.TextQuality.AFTER_BURST;
    }
    return keywords.isShareMeasurable()
        ? SignalReading.TextQuality.MEASURABLE
        : SignalReading.TextQuality.SPARSE;
  }
}
