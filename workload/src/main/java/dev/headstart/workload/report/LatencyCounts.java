package dev.headstart.workload.report;

import java.util.Arrays;
import org.HdrHistogram.Histogram;

/**
 * Message latencies by scheduled second, with two significant digits. It stores only the values
 * that occur, because a histogram for each second of a long trace would not fit in memory. Not
 * thread-safe.
 */
final class LatencyCounts {
  private static final int SIGNIFICANT_DIGITS = 2;

  private final Histogram histogram = new Histogram(SIGNIFICANT_DIGITS);

  /** Pairs of a latency and its message count. */
  private final long[][] pairsBySecond;

  LatencyCounts(int durationS) {
    pairsBySecond = new long[durationS][0];
  }

  void addLatency(int second, long latencyMs, long count) {
    long value = histogram.lowestEquivalentValue(Math.max(0, latencyMs));
    long[] pairs = pairsBySecond[second];
    for (int index = pairs.length - 2; index >= 0; index -= 2) {
      if (pairs[index] == value) {
        pairs[index + 1] += count;
        return;
      }
    }
    if (count > 0) {
      pairsBySecond[second] = Arrays.copyOf(pairs, pairs.length + 2);
      pairsBySecond[second][pairs.length] = value;
      pairsBySecond[second][pairs.length + 1] = count;
    }
  }

  boolean hasLatency(int second) {
    return pairsBySecond[second].length > 0;
  }

  /** Returns the percentile from {@code startS} until before {@code endS}; 0 without messages. */
  long computePercentileMs(double percentile, int startS, int endS) {
    histogram.reset();
    for (int second = startS; second < Math.min(endS, pairsBySecond.length); second++) {
      long[] pairs = pairsBySecond[second];
      for (int index = 0; index < pairs.length; index += 2) {
        histogram.recordValueWithCount(pairs[index], pairs[index + 1]);
      }
    }
    return histogram.getValueAtPercentile(percentile);
  }
}
