package dev.headstart.autoscaler.forecast;

import dev.headstart.autoscaler.signal.RateDetector;
import java.util.List;

/**
 * The rate of one match that {@code max_burst_ratio} multiplies. Not thread-safe.
 *
 * <p>It is measured when a warning opens, and then held, because a rise during an alert is the
 * burst itself. A rise beyond the ratio cannot be, so it counts as a larger audience.
 */
final class Audience {
  private static final int WINDOW_S = 4;

  private double rate;
  private long latestWarningMs = Long.MIN_VALUE;

  void updateRate(RateDetector rates, List<Warning> activeWarnings, double maxBurstRatio) {
    if (activeWarnings.isEmpty()) {
      rate = 0;
      latestWarningMs = Long.MIN_VALUE;
      return;
    }
    long warningMs = activeWarnings.get(activeWarnings.size() - 1).startMs();
    double currentRate = rates.getRate(WINDOW_S);
    if (warningMs > latestWarningMs || rate == 0 || currentRate > maxBurstRatio * rate) {
      // An audience that has grown in the last minute may grow as much again before the burst.
      double baselineRate = rates.getBaselineRate();
      rate = Math.max(rate, Math.max(baselineRate, 2 * currentRate - baselineRate));
    }
    latestWarningMs = Math.max(latestWarningMs, warningMs);
  }

  /** Raises the rate until the alert ends, for warnings that may belong to another match. */
  void raiseRate(double otherRate) {
    rate = Math.max(rate, otherRate);
  }

  /** Returns messages per second, or 0 without an alert. */
  double getRate() {
    return rate;
  }
}
