package dev.headstart.workload.report;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Offered, refused and on-time messages by match and scheduled second. Not thread-safe. */
public final class TrafficCounts {
  /** One match's counters, indexed by second. */
  public static final class Series {
    final long[] offered;
    final long[] refused;
    final long[] onTime;

    private Series(int durationS) {
      offered = new long[durationS];
      refused = new long[durationS];
      onTime = new long[durationS];
    }

    public void addOffered(int second, long count) {
      offered[second] += count;
    }

    public void addRefused(int second, long count) {
      refused[second] += count;
    }

    public void addOnTime(int second, long count) {
      onTime[second] += count;
    }
  }

  private final int durationS;
  private final Map<String, Series> seriesByMatch = new LinkedHashMap<>();

  public TrafficCounts(int durationS) {
    this.durationS = durationS;
  }

  /** Returns the counters of {@code match}, which start at zero. */
  public Series getSeries(String match) {
    return seriesByMatch.computeIfAbsent(match, key -> new Series(durationS));
  }

  int getDurationS() {
    return durationS;
  }

  Set<String> getMatches() {
    return new TreeSet<>(seriesByMatch.keySet());
  }

  Series sumMatches() {
    Series total = new Series(durationS);
    for (Series series : seriesByMatch.values()) {
      for (int second = 0; second < durationS; second++) {
        total.addOffered(second, series.offered[second]);
        total.addRefused(second, series.refused[second]);
        total.addOnTime(second, series.onTime[second]);
      }
    }
    return total;
  }

  Map<String, MatchCounts> getCounts(int second) {
    Map<String, MatchCounts> counts = new TreeMap<>();
    seriesByMatch.forEach(
        (match, series) ->
            counts.put(
                match,
                new MatchCounts(
                    series.offered[second], series.refused[second], series.onTime[second])));
    return counts;
  }
}
