package dev.headstart.autoscaler.forecast;

import dev.headstart.autoscaler.signal.RateDetector;
import java.util.List;

/**
 * The rate of one match that {@code max_burst_ratio} multiplies. Not thread-safe.
 *
 * <p>It is measured when an alert opens. A rise during the alert is the burst itself, so the rate
 * is held through its decay, in which the reactions open further warnings. A rise that exceeds the
 * ratio, or that does not decay, counts as a larger audience.
 */
final class Audience {
  private static final int WINDOW_S = 4;
  private static final double MIN_RISE_RATIO = 1.5;

  /** A burst is below {@link #NEAR_PEAK_SHARE} after a ramp of 20 s and a half-life of 30 s. */
  private static final long MAX_NEAR_PEAK_MS = 50_000;

  private static final double NEAR_PEAK_SHARE = 0.7;

  /** The baseline rate has forgotten a burst after this time. */
  private static final long MAX_DECAY_MS = 300_000;

  private double rate;
  private long latestWarningMs = Long.MIN_VALUE;
  private long riseStartMs;

  /** The highest rate of the rise since {@code riseStartMs}, or 0 without a rise. */
  private double peakRate;

  void updateRate(
      RateDetector rates, List<Warning> activeWarnings, double maxBurstRatio, long nowMs) {
    double currentRate = rates.getRate(WINDOW_S);
    if (peakRate > 0 || (rate > 0 && currentRate > MIN_RISE_RATIO * rate)) {
      riseStartMs = peakRate > 0 ? riseStartMs : nowMs;
      peakRate = Math.max(peakRate, currentRate);
    }
    boolean isNearPeak = currentRate >= NEAR_PEAK_SHARE * peakRate;
    if (peakRate > 0 && nowMs - riseStartMs > (isNearPeak ? MAX_NEAR_PEAK_MS : MAX_DECAY_MS)) {
      measureRate(rates);
    }
    if (activeWarnings.isEmpty()) {
      rate = peakRate > 0 ? rate : 0;
      return;
    }
    Warning latest = activeWarnings.get(activeWarnings.size() - 1);
    boolean isNew = latest.startMs() > latestWarningMs;
    latestWarningMs = Math.max(latestWarningMs, latest.startMs());
    if (rate == 0
        || currentRate > maxBurstRatio * rate
        || (isNew && latest.event() != null && isNearPeak)) {
      measureRate(rates);
    } else if (isNew && peakRate == 0) {
      raiseRate(rates.getBaselineRate());
    }
  }

  /** Raises the rate until the alert ends, as for a warning that may belong to another match. */
  void raiseRate(double otherRate) {
    rate = Math.max(rate, otherRate);
  }

  /** Returns messages per second. It is defined only during an alert. */
  double getRate() {
    return rate;
  }

  /** An audience that has grown in the last minute may grow as much again before the burst. */
  private void measureRate(RateDetector rates) {
    double baselineRate = rates.getBaselineRate();
    raiseRate(Math.max(baselineRate, 2 * rates.getRate(WINDOW_S) - baselineRate));
    peakRate = 0;
  }
}
