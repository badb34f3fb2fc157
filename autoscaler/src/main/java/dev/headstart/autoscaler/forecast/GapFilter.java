package dev.headstart.autoscaler.forecast;

import dev.headstart.autoscaler.signal.TrafficDigest;
import java.util.DoubleSummaryStatistics;

/**
 * Separates a match's demand from its producers' timing. Rates are in messages per second. Not
 * thread-safe.
 *
 * <p>Demand decays over many seconds, so a sudden fall is a pause, and a regular one is the time
 * between two flushes. Both are filled with the rate before them. Otherwise the fall would suspend
 * workers, and the return would look like an onset.
 */
final class GapFilter {
  private static final int MAX_GAP_INTERVALS = (int) (10_000 / TrafficDigest.INTERVAL_MS);
  private static final int STEADY_INTERVALS = 4;
  private static final double FALL_RATIO = 0.7;
  // A flush is scored within this long, which leaves room for a failover.
  private static final double FLUSH_DRAIN_INTERVALS = 1000.0 / TrafficDigest.INTERVAL_MS;

  private double previousRate;
  // The intervals since the latest fall.
  private DoubleSummaryStatistics cycle = new DoubleSummaryStatistics();
  private long flushPeriod;
  private double heldRate;
  private double flushCapacity;
  private int steadyCount;

  /**
   * Returns the demand of an interval with {@code rate}.
   *
   * @param lastingRate the recent demand, without a rise that may be a brief spike
   */
  double filterRate(double rate, double lastingRate) {
    boolean falls = rate < FALL_RATIO * previousRate;
    previousRate = rate;
    // The end of a flush may span two intervals.
    if (falls && cycle.getCount() > 1) {
      boolean flushed =
          cycle.getCount() < MAX_GAP_INTERVALS
              && cycle.getMin() < FALL_RATIO * cycle.getAverage()
              && cycle.getMax() > 2 * cycle.getAverage()
              && steadyCount <= STEADY_INTERVALS;
      flushPeriod = flushed ? cycle.getCount() : 0;
      heldRate = flushed ? cycle.getAverage() : rate < FALL_RATIO * lastingRate ? lastingRate : 0;
      double flushedSum = cycle.getSum() - cycle.getCount() * cycle.getMin();
      flushCapacity = flushed ? cycle.getMin() + flushedSum / FLUSH_DRAIN_INTERVALS : 0;
      cycle = new DoubleSummaryStatistics();
    }
    cycle.accept(rate);
    steadyCount = rate >= FALL_RATIO * heldRate && rate > 0 ? steadyCount + 1 : 0;
    if (steadyCount > STEADY_INTERVALS || cycle.getCount() > MAX_GAP_INTERVALS) {
      heldRate = 0;
      flushCapacity = 0;
    }
    return heldRate == 0
        ? rate
        : Math.max(heldRate, cycle.getSum() / Math.max(cycle.getCount(), flushPeriod));
  }

  /** Returns the capacity that scores each flush in time, or 0 if producers send continuously. */
  double getFlushCapacity() {
    return flushCapacity;
  }
}
