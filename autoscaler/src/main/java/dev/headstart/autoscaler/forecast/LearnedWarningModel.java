package dev.headstart.autoscaler.forecast;

import dev.headstart.autoscaler.signal.SignalReading;

/**
 * A logistic regression that estimates whether a text signal is a warning, from its first 10 s.
 *
 * <p>The features are the mean keyword share in five 2 s bins, the mean repeated share and the mean
 * sentiment strength. The weights were fitted (L2, C = 1, standardized features) to 622 firings of
 * reference nights 21 to 40 in the tuning vocabulary, labelled by the generator's ground truth.
 */
final class LearnedWarningModel {
  private static final int BIN_READING_COUNT = 8;
  private static final double[] SHARE_WEIGHTS = {-1.68, -0.35, 8.85, 15.84, 27.23};
  private static final int READING_COUNT = BIN_READING_COUNT * SHARE_WEIGHTS.length;
  private static final double REPEATED_WEIGHT = -35.51;
  private static final double SENTIMENT_WEIGHT = 4.36;
  private static final double INTERCEPT = -8.66;
  private static final double MIN_PROBABILITY = 0.05;

  private double logOdds = INTERCEPT;
  private int readingCount;

  void addReading(SignalReading reading) {
    if (!isDecided()) {
      logOdds +=
          SHARE_WEIGHTS[readingCount++ / BIN_READING_COUNT]
                  * reading.keywordShare()
                  / BIN_READING_COUNT
              + (REPEATED_WEIGHT * reading.repeatedShare()
                      + SENTIMENT_WEIGHT * reading.sentimentStrength())
                  / READING_COUNT;
    }
  }

  boolean isDecided() {
    return readingCount == READING_COUNT;
  }

  boolean predictsWarning() {
    return 1 / (1 + Math.exp(-logOdds)) >= MIN_PROBABILITY;
  }
}
