package dev.headstart.simulator.policy;

import dev.headstart.autoscaler.signal.RateDetector;

/** Follows one match's rate through onset, peak and decay for {@link HedgedRule}. */
final class OnsetTracker {
  private static final double MIN_RISE_OF_CEILING = 0.015;
  private static final double MIN_BURST_OF_CEILING = 0.1;
  private static final double HEDGED_ONSET_SIGNIFICANCE = 3.5;
  private static final double QUIET_ONSET_SIGNIFICANCE = 6;
  private static final double SLOPE_MULTIPLIER = 1.5;
  private static final double QUIET_RATE_OF_BASELINE = 1.3;
  private static final long PEAK_AFTER_MS = 1500;
  private static final long MAX_COMMIT_MS = 22_000;
  private static final long MAX_DECAY_MS = 180_000;

  final RateDetector rates = new RateDetector();
  private final double ceiling;
  private final boolean commitsOnOnset;
  private boolean rising;
  private boolean quiet = true;
  private long onsetMs;
  private long lastRiseMs;
  private double onsetRate;
  private double peakRate;

  /** With {@code commitsOnOnset}, each onset forecasts the ceiling instead of its own slope. */
  OnsetTracker(double ceiling, boolean commitsOnOnset) {
    this.ceiling = ceiling;
    this.commitsOnOnset = commitsOnOnset;
  }

  void addRate(double rate, long nowMs) {
    rates.addRate(
        rate, quiet || (!rising && peakRate - onsetRate < MIN_BURST_OF_CEILING * ceiling));
    if (rates.getRiseSignificance(MIN_RISE_OF_CEILING * ceiling)
        >= (commitsOnOnset || rising ? HEDGED_ONSET_SIGNIFICANCE : QUIET_ONSET_SIGNIFICANCE)) {
      if (!rising) {
        onsetMs = nowMs;
        onsetRate = rates.getRate(4);
        peakRate = 0;
      }
      rising = true;
      quiet = false;
      lastRiseMs = nowMs;
    }
    if (!quiet) {
      if (rising && rates.getRate(1) > peakRate) {
        lastRiseMs = nowMs;
      }
      peakRate = Math.max(peakRate, rates.getRate(1));
      rising &= nowMs - lastRiseMs <= PEAK_AFTER_MS;
      quiet =
          !rising
              && (rates.getRate(4) < QUIET_RATE_OF_BASELINE * rates.getBaselineRate()
                  || nowMs - lastRiseMs > MAX_DECAY_MS);
    }
  }

  /** Returns the highest rate expected within {@code horizonMs}. */
  double forecastRate(long horizonMs, long nowMs) {
    if (!rising) {
      double slope = rates.getSustainedSlope();
      return slope > 0 ? rates.getRate(1) + slope * horizonMs / 1000 : getLoad();
    }
    return commitsOnOnset && nowMs - onsetMs < MAX_COMMIT_MS
        ? ceiling
        : getLoad() + SLOPE_MULTIPLIER * Math.max(0, rates.getSlope()) * horizonMs / 1000;
  }

  double getLoad() {
    return rates.getRate(quiet ? 6 : rising ? 1 : 2);
  }

  boolean isRising() {
    return rising;
  }
}
