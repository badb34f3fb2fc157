package dev.headstart.report;

import dev.headstart.core.history.LatencyStage;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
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
  private static final List<LatencyStage> STAGES = List.of(LatencyStage.values());

  /** One match's counters by second. Memory is allocated only for periods with traffic. */
  public static final class Series {
    private static final int PAGE_S = 256;
    private static final int OFFERED = 0;
    private static final int REFUSED = 1;
    private static final int ON_TIME = 2;
    private static final int COUNTER_COUNT = 3;

    private final long[][] pages;

    /**
     * Refused messages that a retry saved, by the second of the refusal. Only a history has them.
     */
    private final Map<Integer, MatchCounts> retriesBySecond = new HashMap<>();

    /** The same messages, by the second in which they were saved. */
    private final Map<Integer, Long> readmissionsBySecond = new HashMap<>();

    /** The late messages by their longest {@link LatencyStage}. */
    private final Map<Integer, long[]> lateCountsBySecond = new HashMap<>();

    /** The late messages that were output with an error. */
    private final NavigableMap<Integer, Long> errorCountsBySecond = new TreeMap<>();

    /** A shutdown leaves days of seconds unobserved, so these are paged too. */
    private final Map<Integer, Unobserved[]> unobservedByPage = new HashMap<>();

    /** The seconds in which the match's tenant was above its ceiling. */
    private final BitSet overQuotaSeconds = new BitSet();

    /** In a sum of matches, the refusals of those seconds. */
    private final Map<Integer, Long> quotaRefusalsBySecond = new HashMap<>();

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

    void addRetried(int second, long count, long onTimeCount) {
      MatchCounts previous = retriesBySecond.getOrDefault(second, NO_MESSAGES);
      retriesBySecond.put(
          second, new MatchCounts(previous.offered() + count, 0, previous.onTime() + onTimeCount));
    }

    void markOverQuota(int second) {
      overQuotaSeconds.set(second);
    }

    boolean isOverQuota(int second) {
      return overQuotaSeconds.get(second);
    }

    /** Returns the part of {@link #getRefused} that a tenant's ceiling permits. */
    long getQuotaRefused(int second) {
      return isOverQuota(second)
          ? getRefused(second)
          : quotaRefusalsBySecond.getOrDefault(second, 0L);
    }

    long getRetried(int second) {
      return retriesBySecond.getOrDefault(second, NO_MESSAGES).offered();
    }

    void addReadmitted(int second, long count) {
      readmissionsBySecond.merge(second, count, Long::sum);
    }

    long getReadmitted(int second) {
      return readmissionsBySecond.getOrDefault(second, 0L);
    }

    void addLate(int second, LatencyStage stage, long count) {
      lateCountsBySecond.computeIfAbsent(second, key -> new long[STAGES.size()])[stage.index] +=
          count;
    }

    void addErrors(int second, long count) {
      errorCountsBySecond.merge(second, count, Long::sum);
    }

    long countErrors(int startS, int endS) {
      return errorCountsBySecond.subMap(startS, endS).values().stream()
          .mapToLong(Long::longValue)
          .sum();
    }

    /** Returns the longest stage of most late messages, unless most have none recorded. */
    Optional<LatencyStage> findSlowestStage(int startS, int endS) {
      long[] counts = new long[STAGES.size()];
      long lateCount = 0;
      for (int second = startS; second < endS; second++) {
        lateCount += getLate(second);
        long[] added = lateCountsBySecond.get(second);
        for (int index = 0; added != null && index < counts.length; index++) {
          counts[index] += added[index];
        }
      }
      return 2 * LongStream.of(counts).sum() <= lateCount
          ? Optional.empty()
          : STAGES.stream().max(Comparator.comparingLong(stage -> counts[stage.index]));
    }

    /** Returns the messages that were neither refused nor on time. */
    long getLate(int second) {
      return getOffered(second) - getRefused(second) - getOnTime(second);
    }

    /**
     * {@code durationMs} is weighted by a producer's share, so those of several producers add up.
     */
    void addUnobserved(int second, long durationMs, long messageCount) {
      Unobserved previous = getUnobserved(second);
      Unobserved sum =
          new Unobserved(
              Math.min(1000, previous.durationMs + durationMs),
              previous.messageCount + messageCount);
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

  private int durationS;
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

  void endEarly(int endS) {
    durationS = endS;
  }

  int getDurationS() {
    return durationS;
  }

  boolean hasMatch(String match) {
    return seriesByMatch.containsKey(match);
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
      series.overQuotaSeconds.stream()
          .forEach(
              second ->
                  total.quotaRefusalsBySecond.merge(second, series.getRefused(second), Long::sum));
      series.readmissionsBySecond.forEach(total::addReadmitted);
      series.errorCountsBySecond.forEach(total::addErrors);
      series.retriesBySecond.forEach(
          (second, counts) -> total.addRetried(second, counts.offered(), counts.onTime()));
      series.lateCountsBySecond.forEach(
          (second, counts) ->
              STAGES.forEach(stage -> total.addLate(second, stage, counts[stage.index])));
    }
    return total;
  }

  /**
   * Counts the retried messages of {@code permittedSeconds}, and those above a quota, by their
   * score instead of as refused.
   */
  void acceptRetries(BitSet permittedSeconds) {
    for (Series series : seriesByMatch.values()) {
      series.retriesBySecond.forEach(
          (second, counts) -> {
            if (permittedSeconds.get(second) || series.isOverQuota(second)) {
              series.addRefused(second, -counts.offered());
              series.addOnTime(second, counts.onTime());
            }
          });
    }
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
