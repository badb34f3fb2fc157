package dev.headstart.workload.report;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Offered, refused and on-time messages by match and scheduled second. Not thread-safe. */
public final class TrafficCounts {
  /** The part of a second, and the counted messages, whose punctuality no broker knows. */
  record Unobserved(long durationMs, long messageCount) {}

  private static final Unobserved FULLY_OBSERVED = new Unobserved(0, 0);
  private static final Unobserved WHOLE_SECOND = new Unobserved(1000, 0);
  private static final MatchCounts NO_MESSAGES = new MatchCounts(0, 0, 0);

  /** One match's counters by second. Memory is allocated only for periods with traffic. */
  public static final class Series {
    private static final int PAGE_S = 256;
    private static final int OFFERED = 0;
    private static final int REFUSED = 1;
    private static final int ON_TIME = 2;
    private static final int COUNTER_COUNT = 3;

    private final long[][] pages;

    /** Refused messages that a retry saved, by the second of that. Only a history has them. */
    private final Map<Integer, MatchCounts> readmissionsBySecond = new HashMap<>();

    /** A shutdown leaves days of seconds unobserved, so these are paged too. */
    private final Map<Integer, Unobserved[]> unobservedByPage = new HashMap<>();

    private Series(int durationS) {
      pages = new long[durationS / PAGE_S + 1][];
    }

    public void addOffered(int second, long count) {
      addCount(OFFERED, second, count);
    }

    public void addRefused(int second, long count) {
      addCount(REFUSED, second, count);
    }

    public void addOnTime(int second, long count) {
      addCount(ON_TIME, second, count);
    }

    void addReadmitted(int second, long count, long onTimeCount) {
      MatchCounts previous = getReadmitted(second);
      readmissionsBySecond.put(
          second, new MatchCounts(previous.offered() + count, 0, previous.onTime() + onTimeCount));
    }

    MatchCounts getReadmitted(int second) {
      return readmissionsBySecond.getOrDefault(second, NO_MESSAGES);
    }

    /** The intervals of several producers overlap, so the longest one counts. */
    void addUnobserved(int second, long durationMs, long messageCount) {
      Unobserved previous = getUnobserved(second);
      Unobserved sum =
          new Unobserved(
              Math.max(previous.durationMs, durationMs), previous.messageCount + messageCount);
      Unobserved[] page =
          unobservedByPage.computeIfAbsent(second / PAGE_S, index -> new Unobserved[PAGE_S]);
      page[second % PAGE_S] = sum.equals(WHOLE_SECOND) ? WHOLE_SECOND : sum;
    }

    Unobserved getUnobserved(int second) {
      Unobserved[] page = unobservedByPage.get(second / PAGE_S);
      return page == null || page[second % PAGE_S] == null ? FULLY_OBSERVED : page[second % PAGE_S];
    }

    long getOffered(int second) {
      return getCount(OFFERED, second);
    }

    long getRefused(int second) {
      return getCount(REFUSED, second);
    }

    long getOnTime(int second) {
      return getCount(ON_TIME, second);
    }

    private void addCount(int counter, int second, long count) {
      if (pages[second / PAGE_S] == null) {
        pages[second / PAGE_S] = new long[COUNTER_COUNT * PAGE_S];
      }
      pages[second / PAGE_S][counter * PAGE_S + second % PAGE_S] += count;
    }

    private long getCount(int counter, int second) {
      long[] page = pages[second / PAGE_S];
      return page == null ? 0 : page[counter * PAGE_S + second % PAGE_S];
    }
  }

  /** With more matches than this, a timeline row omits those without messages. */
  private static final int MAX_DENSE_MATCH_COUNT = 16;

  private final int durationS;
  private final Map<String, Series> seriesByMatch = new LinkedHashMap<>();

  public TrafficCounts(int durationS) {
    this.durationS = durationS;
  }

  /** Returns the counters of {@code match}, which start at zero. */
  public Series getSeries(String match) {
    Series series = seriesByMatch.get(match);
    return series != null
        ? series
        : seriesByMatch.computeIfAbsent(match, key -> new Series(durationS));
  }

  int getDurationS() {
    return durationS;
  }

  Set<String> getMatches() {
    return new TreeSet<>(seriesByMatch.keySet());
  }

  /** Returns {@code counter} for each second of the trace. */
  LongStream streamSeconds(IntToLongFunction counter) {
    return IntStream.range(0, durationS).mapToLong(counter);
  }

  Series sumMatches() {
    Series total = new Series(durationS);
    for (Series series : seriesByMatch.values()) {
      for (int second = 0; second < durationS; second++) {
        total.addOffered(second, series.getOffered(second));
        total.addRefused(second, series.getRefused(second));
        total.addOnTime(second, series.getOnTime(second));
      }
      series.readmissionsBySecond.forEach(
          (second, counts) -> total.addReadmitted(second, counts.offered(), counts.onTime()));
    }
    return total;
  }

  Map<String, MatchCounts> getCounts(int second) {
    Map<String, MatchCounts> counts = new TreeMap<>();
    seriesByMatch.forEach(
        (match, series) -> {
          if (series.getOffered(second) > 0 || seriesByMatch.size() <= MAX_DENSE_MATCH_COUNT) {
            counts.put(
                match,
                new MatchCounts(
                    series.getOffered(second),
                    series.getRefused(second),
                    series.getOnTime(second)));
          }
        });
    return counts;
  }
}
