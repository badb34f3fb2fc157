package dev.headstart.autoscaler.signal;

import dev.headstart.autoscaler.signal.TopicFeatures.Subset;
import dev.headstart.core.config.SignalsConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The text detector of a small match: one CUSUM test for each hashed feature. It takes 32 KB, and
 * constant time for each token, so thousands fit where {@link TextSignals} would not. It misses
 * weak and diffuse topics. Not thread-safe.
 *
 * <p>The rate of a CUSUM test's false alarms is proportional to {@code exp(-threshold)}. The
 * threshold includes the logarithm of the number of screens, so that the sum of their rates is
 * constant. See journal/many-matches.md.
 */
public final class TopicScreen {
  private static final int BUCKET_COUNT = 2048;

  /** Counts the texts with any token that has recently risen, which finds a topic of many words. */
  private static final int RISEN_TOKEN_BUCKET = Subset.NEW_TOPIC.firstFeature;

  private static final int FIRST_TOKEN_BUCKET = Subset.REPEATED_TOKENS.firstFeature;
  private static final int MAX_TEXTS_PER_INTERVAL = 24;
  private static final int MIN_BASELINE_TEXT_COUNT = 200;
  private static final int MAX_BASELINE_TEXT_COUNT = 8000;
  private static final double RECENT_TEXT_COUNT = 150;
  private static final double RISEN_TOKEN_RATIO = 4;

  /** The share of the texts that the tested topic replaces. */
  private static final double TOPIC_SHARE = 0.2;

  private static final double EVIDENCE_PER_MISS = Math.log(1 - TOPIC_SHARE);

  /** About the logarithm of the tokens that one screen tests in a night. */
  private static final double SINGLE_SCREEN_THRESHOLD = 16;

  private static final double MAX_STRENGTH = 1.2;

  private final SignalsConfig config;
  private final long maxFiringMs;
  private final TopicFeatures extractor;
  private final CopyFilter copies = new CopyFilter();
  private final float[] baselineCounts = new float[BUCKET_COUNT];

  // These two hold their values as of the bucket's entry in lastTextIndexes.
  private final float[] recentCounts = new float[BUCKET_COUNT];
  private final float[] evidence = new float[BUCKET_COUNT];
  private final int[] lastTextIndexes = new int[BUCKET_COUNT];
  private final Firing sentiment = new Firing(SignalKind.SENTIMENT);
  private final Firing keyword = new Firing(SignalKind.KEYWORD);
  private int textIndex;
  private int baselineTextCount;
  private double threshold = SINGLE_SCREEN_THRESHOLD;

  /** Follows the bucket with the most evidence for one signal. */
  private final class Firing {
    final SignalKind signal;
    int bucket;
    boolean isFiring;
    boolean isConfirmed;
    long startMs;

    Firing(SignalKind signal) {
      this.signal = signal;
      bucket = signal == SignalKind.SENTIMENT ? 0 : RISEN_TOKEN_BUCKET;
    }

    double getStrength() {
      return getEvidence(bucket) / threshold;
    }

    void updateState(long nowMs) {
      double strength = getStrength();
      if (!isFiring && strength >= 1) {
        startMs = nowMs;
        isConfirmed = false;
      }
      isFiring =
          strength >= (isFiring ? DetectorParameters.DEFAULTS.confirmation().releaseStrength() : 1);
      isConfirmed |= strength >= 1 && nowMs - startMs >= config.minWarningDuration().toMillis();
    }
  }

  public TopicScreen(SignalsConfig config, Duration maxLead) {
    this.config = config;
    maxFiringMs = maxLead.toMillis();
    extractor = new TopicFeatures(config);
  }

  /** Adds the samples of one digest interval. {@code screenCount} includes this screen. */
  public void addSamples(List<TextSample> samples, int screenCount, long nowMs) {
    threshold = SINGLE_SCREEN_THRESHOLD + Math.log(Math.max(1, screenCount));
    List<TextSample> texts = copies.listObservations(samples, extractor);
    int count = Math.min(texts.size(), MAX_TEXTS_PER_INTERVAL);
    for (int index = 0; index < count; index++) {
      addText(extractor.extractFeatures(texts.get(index * texts.size() / count)));
    }
    for (Firing firing : List.of(sentiment, keyword)) {
      firing.updateState(nowMs);
      // A topic that outlasts max_lead is no warning, and neither is a match that has gone silent.
      if (firing.isFiring && nowMs - firing.startMs > maxFiringMs) {
        resetBaseline();
      }
    }
  }

  /** Returns {@code reading} with this screen's firings, and the higher of each strength. */
  public SignalReading extendReading(SignalReading reading) {
    List<TextFiring> firings = new ArrayList<>(reading.firings());
    for (Firing firing : List.of(sentiment, keyword)) {
      if (firing.isFiring && (firing == keyword ? config.keywordVelocity() : config.sentiment())) {
        firings.add(new TextFiring(firing.signal, firing.startMs, firing.isConfirmed));
      }
    }
    return reading.withFirings(
        firings, config.sentiment() ? sentiment.getStrength() : 0, keyword.getStrength());
  }

  private void addText(char[] features) {
    textIndex++;
    boolean isLearning = !sentiment.isFiring && !keyword.isFiring;
    boolean hasRisenToken = false;
    for (char feature : features) {
      int bucket =
          feature < FIRST_TOKEN_BUCKET
              ? feature
              : FIRST_TOKEN_BUCKET + feature % (BUCKET_COUNT - FIRST_TOKEN_BUCKET);
      if (lastTextIndexes[bucket] != textIndex) {
        hasRisenToken |= addOccurrence(bucket, isLearning) && bucket >= FIRST_TOKEN_BUCKET;
      }
    }
    if (hasRisenToken) {
      addOccurrence(RISEN_TOKEN_BUCKET, isLearning);
    }
    if (isLearning && ++baselineTextCount == MAX_BASELINE_TEXT_COUNT) {
      baselineTextCount /= 2;
      for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
        baselineCounts[bucket] /= 2;
      }
    }
  }

  /** Returns whether the earlier recent texts had {@code bucket} far more often than is usual. */
  private boolean addOccurrence(int bucket, boolean isLearning) {
    double share = (baselineCounts[bucket] + 1) / (baselineTextCount + 2);
    int missCount = textIndex - lastTextIndexes[bucket] - 1;
    double recentCount = recentCounts[bucket] * Math.exp(-(missCount + 1) / RECENT_TEXT_COUNT);
    if (baselineTextCount >= MIN_BASELINE_TEXT_COUNT) {
      double sum =
          Math.max(0, evidence[bucket] + missCount * EVIDENCE_PER_MISS)
              + Math.log(1 - TOPIC_SHARE + TOPIC_SHARE / share);
      evidence[bucket] = (float) Math.min(sum, MAX_STRENGTH * threshold);
    }
    lastTextIndexes[bucket] = textIndex;
    recentCounts[bucket] = (float) recentCount + 1;
    baselineCounts[bucket] += isLearning ? 1 : 0;
    Firing firing = bucket < Subset.NEGATIVE.endFeature ? sentiment : keyword;
    if (evidence[bucket] > getEvidence(firing.bucket)) {
      firing.bucket = bucket;
    }
    return recentCount > 1 + RISEN_TOKEN_RATIO * share * RECENT_TEXT_COUNT;
  }

  private double getEvidence(int bucket) {
    return Math.max(
        0, evidence[bucket] + (textIndex - lastTextIndexes[bucket]) * EVIDENCE_PER_MISS);
  }

  private void resetBaseline() {
    Arrays.fill(baselineCounts, 0);
    Arrays.fill(evidence, 0);
    baselineTextCount = 0;
    sentiment.isFiring = false;
    keyword.isFiring = false;
  }
}
