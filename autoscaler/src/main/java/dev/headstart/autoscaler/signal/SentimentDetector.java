package dev.headstart.autoscaler.signal;

import dev.headstart.core.config.SignalsConfig;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Detects a swing of the mean lexicon score, in either direction, that is both large and
 * statistically significant against the match's baseline. Not thread-safe.
 */
final class SentimentDetector {
  private static final double RECENT_WINDOW_MS = 3000;
  private static final double MIN_OBSERVATION_COUNT = 30;
  private static final double BASELINE_OBSERVATION_COUNT = 8000;
  private static final double MIN_VARIANCE = 0.02;
  private static final double MIN_STANDARD_SCORE = 4.5;
  private static final double TYPICAL_TOPIC_SCORE = 0.5;

  private final double minSwing;
  private final Deque<List<TextSample>> unlearnedIntervals = new ArrayDeque<>();
  private MovingAverage baseline = new MovingAverage(BASELINE_OBSERVATION_COUNT);
  private MovingAverage baselineSquare = new MovingAverage(BASELINE_OBSERVATION_COUNT);
  private double recentSum;
  private double recentWeight;
  private double recentSquaredWeight;

  SentimentDetector(SignalsConfig config) {
    this.minSwing = config.minSentimentSwing();
  }

  /** Adds one interval's normalized samples. The baseline changes only while {@code learning}. */
  void addSamples(List<TextSample> samples, boolean learning) {
    if (recentWeight > MIN_OBSERVATION_COUNT) {
      double decay = Math.exp(-TrafficDigest.INTERVAL_MS / RECENT_WINDOW_MS);
      recentSum *= decay;
      recentWeight *= decay;
      recentSquaredWeight *= decay * decay;
    }
    for (TextSample sample : samples) {
      recentSum += sample.weight() * sample.sentiment();
      recentWeight += sample.weight();
      recentSquaredWeight += sample.weight() * sample.weight();
    }
    unlearnedIntervals.add(samples);
    if (unlearnedIntervals.size() > TextSignals.LEARNING_LAG_INTERVALS) {
      List<TextSample> oldest = unlearnedIntervals.remove();
      if (learning) {
        for (TextSample sample : oldest) {
          baseline.addValue(sample.sentiment(), sample.weight());
          baselineSquare.addValue(sample.sentiment() * sample.sentiment(), sample.weight());
        }
      }
    }
  }

  double getSentiment() {
    return recentWeight > 0 ? recentSum / recentWeight : 0;
  }

  void resetBaseline() {
    baseline = new MovingAverage(BASELINE_OBSERVATION_COUNT);
    baselineSquare = new MovingAverage(BASELINE_OBSERVATION_COUNT);
  }

  /** Returns the strength of the swing beyond what {@code noiseMargin} of the texts can cause. */
  double getStrength(double noiseMargin) {
    if (baseline.getWeight() < MIN_OBSERVATION_COUNT) {
      return 0;
    }
    double swing = Math.abs(getSentiment() - baseline.getMean());
    double variance =
        Math.max(MIN_VARIANCE, baselineSquare.getMean() - baseline.getMean() * baseline.getMean());
    double standardError =
        Math.sqrt(
            variance
                * (recentSquaredWeight / (recentWeight * recentWeight) + 1 / baseline.getWeight()));
    return swing
        / (Math.max(minSwing, MIN_STANDARD_SCORE * standardError)
            + TYPICAL_TOPIC_SCORE * noiseMargin);
  }
}
