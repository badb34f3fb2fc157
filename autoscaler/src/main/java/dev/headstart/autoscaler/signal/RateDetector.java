package dev.headstart.autoscaler.signal;

import java.util.Arrays;

/**
 * One match's offered rate, its slope and its noise. Not thread-safe.
 *
 * <p>A rise is the mean of the latest 0.25 to 2 s minus the mean of the 4 s before them, in
 * standard deviations. Steep ramps show first in the short windows and shallow ones in the long
 * windows. The deviation is measured, because batching and weighted trace lines make it far larger
 * than a Poisson model of the message count predicts.
 */
public final class RateDetector {
  private static final int INTERVALS_PER_SECOND = (int) (1000 / TrafficDigest.INTERVAL_MS);
  private static final int[] RISE_WINDOWS = {1, 2, 4, 8};
  private static final int REFERENCE_WINDOW = 4 * INTERVALS_PER_SECOND;
  private static final int MIN_REFERENCE_WINDOW = INTERVALS_PER_SECOND;
  private static final int DRIFT_WINDOW = 6 * INTERVALS_PER_SECOND;
  private static final int DRIFT_LAG = 10 * INTERVALS_PER_SECOND;
  private static final int BASELINE_WINDOW = 60 * INTERVALS_PER_SECOND;

  private final double[] rates = new double[DRIFT_LAG + DRIFT_WINDOW];
  // Variances are stored divided by the rate, which makes them comparable across rates.
  private final MovingAverage[] riseDispersions = new MovingAverage[RISE_WINDOWS.length];
  private final MovingAverage driftDispersion = new MovingAverage(3 * BASELINE_WINDOW);
  private final MovingAverage baseline = new MovingAverage(BASELINE_WINDOW);
  private long intervalCount;
  private long quietIntervalCount;

  public RateDetector() {
    Arrays.setAll(riseDispersions, unused -> new MovingAverage(BASELINE_WINDOW));
  }

  /** Appends one interval's rate. Baseline and noise are learned only while {@code quiet}. */
  public void addRate(double rate, boolean quiet) {
    rates[(int) (intervalCount++ % rates.length)] = rate;
    quietIntervalCount = quiet ? quietIntervalCount + 1 : 0;
    if (!quiet) {
      return;
    }
    baseline.addValue(rate);
    for (int index = 0; index < RISE_WINDOWS.length; index++) {
      int window = RISE_WINDOWS[index];
      if (quietIntervalCount >= window + REFERENCE_WINDOW) {
        riseDispersions[index].addValue(
            computeDispersion(getMean(0, window), getMean(window, REFERENCE_WINDOW)));
      }
    }
    if (quietIntervalCount >= rates.length) {
      driftDispersion.addValue(
          computeDispersion(getMean(0, DRIFT_WINDOW), getMean(DRIFT_LAG, DRIFT_WINDOW)));
    }
  }

  /** Returns the mean messages per second of the latest {@code seconds}. */
  public double getRate(int seconds) {
    return getMean(0, seconds * INTERVALS_PER_SECOND);
  }

  /** Returns the change of the one-second rate over the latest {@code seconds}. */
  public double getRise(int seconds) {
    int lag = (int) Math.min((long) seconds * INTERVALS_PER_SECOND, intervalCount - 1);
    return lag <= 0 ? 0 : getRate(1) - getMean(lag, INTERVALS_PER_SECOND);
  }

  /** Returns the change of the rate per second, over the latest two seconds. */
  public double getSlope() {
    return getRise(2) / 2;
  }

  /**
   * Returns the least slope of the latest three two-second intervals, which noise rarely makes
   * positive.
   */
  public double getSustainedSlope() {
    return Math.min(getRise(2), Math.min(getRise(4) - getRise(2), getRise(6) - getRise(4))) / 2;
  }

  public double getBaselineRate() {
    return baseline.getMean();
  }

  /** Returns the standard deviation of the rate's change over 10 s, without bursts. */
  public double getDriftDeviation() {
    return Math.sqrt(driftDispersion.getMean() * Math.max(getRate(4), getBaselineRate()));
  }

  /** Returns the most significant rise of at least {@code minRise}, in standard deviations. */
  public double getRiseSignificance(double minRise) {
    double significance = 0;
    for (int index = 0; index < RISE_WINDOWS.length; index++) {
      int window = RISE_WINDOWS[index];
      int referenceWindow = (int) Math.min(REFERENCE_WINDOW, intervalCount - window);
      if (referenceWindow < MIN_REFERENCE_WINDOW) {
        break;
      }
      double reference = getMean(window, referenceWindow);
      double rise = getMean(0, window) - reference;
      if (rise >= minRise) {
        double localVariance =
            estimateVariance(window, referenceWindow) * (1.0 / window + 1.0 / referenceWindow);
        double variance = Math.max(localVariance, riseDispersions[index].getMean() * reference);
        significance = Math.max(significance, rise / Math.sqrt(Math.max(variance, 1)));
      }
    }
    return significance;
  }

  private static double computeDispersion(double first, double second) {
    return (first - second) * (first - second) / Math.max(1, (first + second) / 2);
  }

  /** Estimates one interval's variance from second differences, which a trend does not affect. */
  private double estimateVariance(int firstAge, int window) {
    double sum = 0;
    for (int age = firstAge; age < firstAge + window - 2; age++) {
      double difference = getRateAt(age) - 2 * getRateAt(age + 1) + getRateAt(age + 2);
      sum += difference * difference;
    }
    return sum / (6 * (window - 2));
  }

  private double getMean(int firstAge, int window) {
    int endAge = (int) Math.min(firstAge + window, intervalCount);
    double sum = 0;
    for (int age = firstAge; age < endAge; age++) {
      sum += getRateAt(age);
    }
    return sum / Math.max(1, endAge - firstAge);
  }

  private double getRateAt(int age) {
    return rates[(int) ((intervalCount - 1 - age) % rates.length)];
  }
}
