package dev.headstart.report;

import dev.headstart.core.history.LateCommit;
import dev.headstart.core.history.LatencyStage;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/**
 * Message latencies by scheduled second, with two significant digits. It stores only the values
 * that occur, because a histogram for each second of a long trace would not fit in memory. Not
 * thread-safe.
 */
final class LatencyCounts {
  private static final int SIGNIFICANT_DIGITS = 2;
  private static final List<LatencyStage> STAGES = List.of(LatencyStage.values());

  private final Histogram histogram = new Histogram(SIGNIFICANT_DIGITS);

  /** Pairs of a latency and its message count. */
  private final long[][] pairsBySecond;

  /** The milliseconds in each {@link LatencyStage}, and last the count of their messages. */
  private final NavigableMap<Integer, long[]> stageSumsBySecond = new TreeMap<>();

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

  void addLateCommit(int second, LateCommit late) {
    addLatency(second, late.loggedLatencyMs(), -late.count());
    addLatency(second, late.latencyMs(), late.count());
    getStageSums(second)[LatencyStage.COMMIT.index] +=
        late.count() * (late.latencyMs() - late.loggedLatencyMs());
  }

  private long[] getStageSums(int second) {
    return stageSumsBySecond.computeIfAbsent(second, key -> new long[STAGES.size() + 1]);
  }

  void addStages(int second, List<Long> sumsMs, long count) {
    long[] sums = getStageSums(second);
    STAGES.forEach(stage -> sums[stage.index] += sumsMs.get(stage.index));
    sums[STAGES.size()] += count;
  }

  /** Returns the mean milliseconds by stage, or nothing if no message has recorded stages. */
  Map<String, Double> computeStageMeans(int startS, int endS) {
    Collection<long[]> seconds = stageSumsBySecond.subMap(startS, endS).values();
    long count = seconds.stream().mapToLong(sums -> sums[STAGES.size()]).sum();
    Map<String, Double> means = new LinkedHashMap<>();
    for (LatencyStage stage : count == 0 ? List.<LatencyStage>of() : STAGES) {
      long sumMs = seconds.stream().mapToLong(sums -> sums[stage.index]).sum();
      means.put(stage.getWireName(), Math.round(10.0 * sumMs / count) / 10.0);
    }
    return means;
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
