package dev.headstart.autoscaler.forecast;

import dev.headstart.autoscaler.signal.TrafficDigest;
import java.util.Arrays;

/**
 * Separates a match's demand from its producers' timing. Rates are in messages per second. Not
 * thread-safe.
 *
 * <p>Demand decays over many seconds, so a sudden fall is a pause or the end of a flush. A pause is
 * filled with the rate before it, and regular flushes are spread over their period. Otherwise each
 * fall would suspend workers, and each return would look like an onset.
 */
final class GapFilter {
  static final long MAX_GAP_MS = 10_000;
  private static final int MAX_GAP_INTERVALS = (int) (MAX_GAP_MS / TrafficDigest.INTERVAL_MS);
  private static final int INTERVALS_PER_SECOND = (int) (1000 / TrafficDigest.INTERVAL_MS);
  private static final double FALL_RATIO = 0.7;

  // Newest first. A flush spans at most a second.
  private final double[] rates = new double[INTERVALS_PER_SECOND + 1];
  private int intervalsSinceFall;
  private double sumSinceFall;
  private double pausedRate;
  private boolean flushed;
  // The excess rates of the latest flush, summed; 0 unless flushes are regular.
  private double flushSum;
  private double expectedFlushSum;
  private int flushPeriod;

  /**
   * Returns the demand of an interval with {@code rate}.
   *
   * @param lastingRate the recent demand, without a rise that may be a brief spike
   * @param noiseMargin the largest fall that noise explains
   */
  double filterRate(double rate, double lastingRate, double noiseMargin) {
    System.arraycopy(rates, 0, rates, 1, rates.length - 1);
    rates[0] = rate;
    double floor = Arrays.stream(rates).min().orElseThrow();
    double earlierFloor = Arrays.stream(rates, 1, rates.length).min().orElseThrow();
    intervalsSinceFall++;
    // lastingRate includes filled rates, so noise at a lower level would renew a pause forever.
    boolean lastingRateOccurred =
        Arrays.stream(rates).max().orElseThrow() >= FALL_RATIO * lastingRate;
    // The end of a flush may span two intervals.
    boolean fell = rate < Math.min(FALL_RATIO * rates[1], rates[1] - noiseMargin);
    if (fell && intervalsSinceFall > 1 && lastingRateOccurred) {
      boolean flushedBefore = flushed && intervalsSinceFall < MAX_GAP_INTERVALS;
      flushed = 2 * earlierFloor < rates[1];
      int count = Math.min(intervalsSinceFall, INTERVALS_PER_SECOND);
      flushSum =
          flushed && flushedBefore ? Arrays.stream(rates, 0, count).sum() - count * floor : 0;
      expectedFlushSum = flushSum / FALL_RATIO;
      flushPeriod = intervalsSinceFall;
      pausedRate = flushSum == 0 && rate < FALL_RATIO * lastingRate ? lastingRate : 0;
      intervalsSinceFall = 0;
      sumSinceFall = 0;
    }
    sumSinceFall += rate;
    if (floor >= FALL_RATIO * pausedRate || intervalsSinceFall > MAX_GAP_INTERVALS) {
      pausedRate = 0;
    }
    flushSum = intervalsSinceFall > 2 * flushPeriod ? 0 : flushSum;
    if (flushSum == 0) {
      return pausedRate == 0 ? rate : Math.max(pausedRate, sumSinceFall / (intervalsSinceFall + 1));
    }
    // Only a flush that is due is removed, so that an onset at any other time shows at once.
    boolean due =
        intervalsSinceFall == 0 || intervalsSinceFall >= flushPeriod - INTERVALS_PER_SECOND;
    double removedRate = due ? Math.min(rate - floor, expectedFlushSum) : 0;
    expectedFlushSum -= intervalsSinceFall == 0 ? 0 : removedRate;
    return rate - removedRate + flushSum / flushPeriod;
  }

  /** Returns the capacity above the demand that scores each flush within a second. */
  double getFlushCapacity() {
    return flushSum == 0
        ? 0
        : Math.max(0, flushSum / INTERVALS_PER_SECOND - flushSum / flushPeriod);
  }
}
