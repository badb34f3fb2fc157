package dev.headstart.report;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/**
 * Finds bursts in a trace that has no ground truth, for signal statistics and simulated failovers:
 * the contract of such a trace is judged by minutes. A burst is at least 10 consecutive seconds at
 * twice the match's median rate in the seconds with messages of the previous five minutes. Its
 * warning may lie in the 90 s before its onset.
 */
public final class BurstFinder {
  private static final int BASELINE_S = 300;
  private static final int MIN_HISTORY_S = 15;
  private static final int MIN_DURATION_S = 10;
  static final long MAX_LEAD_MS = 90_000;
  private static final double BURST_RATIO = 2;
  private static final double ONSET_RATIO = 1.25;

  private BurstFinder() {}

  static List<GroundTruth.Burst> findBursts(TrafficCounts traffic) {
    return findBursts(
        traffic.getMatches(),
        match -> traffic.streamSeconds(traffic.getSeries(match)::getOffered).toArray(),
        traffic.streamSeconds(traffic.sumMatches()::getOffered).toArray());
  }

  /** Returns the bursts in order of onset. Each array holds the offered messages of each second. */
  public static List<GroundTruth.Burst> findBursts(
      Iterable<String> matches, Function<String, long[]> ratesByMatch, long[] totalRates) {
    List<GroundTruth.Burst> bursts = new ArrayList<>();
    for (String match : matches) {
      long[] rates = ratesByMatch.apply(match);
      int startS = MIN_HISTORY_S;
      while (startS < rates.length) {
        long baseline = exceedsBaseline(rates, startS) ? computeBaseline(rates, startS) : 0;
        int endS = startS;
        int peakS = startS;
        int limitS = Math.min(rates.length, startS + BASELINE_S);
        while (baseline > 0 && endS < limitS && rates[endS] >= BURST_RATIO * baseline) {
          peakS = rates[endS] > rates[peakS] ? endS : peakS;
          endS++;
        }
        if (endS - startS >= MIN_DURATION_S) {
          long onsetMs = findOnsetS(rates, startS, baseline) * 1000L;
          bursts.add(
              new GroundTruth.Burst(
                  match,
                  "unknown",
                  Math.max(0, onsetMs - MAX_LEAD_MS),
                  onsetMs,
                  peakS * 1000L,
                  (double) totalRates[peakS],
                  0));
        }
        startS = endS + 1;
      }
    }
    bursts.sort(Comparator.comparingLong(GroundTruth.Burst::onsetMs));
    return bursts;
  }

  /**
   * Returns whether the rate is positive and {@link #BURST_RATIO} times the baseline, without a
   * sort.
   */
  private static boolean exceedsBaseline(long[] rates, int second) {
    int historyS = rates[second] == 0 ? 0 : Math.min(second, BASELINE_S);
    int activeCount = 0;
    int lowerCount = 0;
    for (int age = 1; age <= historyS; age++) {
      if (rates[second - age] > 0) {
        activeCount++;
        lowerCount += rates[second] >= BURST_RATIO * rates[second - age] ? 1 : 0;
      }
    }
    return activeCount >= MIN_HISTORY_S && lowerCount > activeCount / 2;
  }

  private static long computeBaseline(long[] rates, int second) {
    long[] history =
        Arrays.stream(rates, Math.max(0, second - BASELINE_S), second)
            .filter(rate -> rate > 0)
            .toArray();
    Arrays.sort(history);
    return history[history.length / 2];
  }

  private static int findOnsetS(long[] rates, int startS, long baseline) {
    int onsetS = startS;
    while (onsetS > 0 && rates[onsetS - 1] > ONSET_RATIO * baseline) {
      onsetS--;
    }
    return onsetS;
  }
}
