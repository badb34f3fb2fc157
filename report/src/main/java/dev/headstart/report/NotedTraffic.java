package dev.headstart.report;

import dev.headstart.core.history.HistoryNote;
import dev.headstart.core.history.LatencyPage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Counts the traffic that no log has counted: that of a shadow cluster, and that which releases 0.3
 * and 0.4 stored. Their notes do not identify a batch's messages among the latencies, so others of
 * its match stand in for them. Seconds count from the start of the range. Not thread-safe.
 */
final class NotedTraffic {
  /** How far before its acknowledgement a readmitted batch is sought: a large one takes minutes. */
  private static final int MAX_SAVE_S = 600;

  private static final int COHORT_BYTES = 40;

  /** Messages of one match and second, with one latency, or -1 for an error. */
  private static final class Cohort {
    final int second;
    final long latencyMs;
    long count;

    Cohort(int second, long latencyMs, long count) {
      this.second = second;
      this.latencyMs = latencyMs;
      this.count = count;
    }

    /**
     * Returns these messages as offered in {@code offeredSecond}, {@code waitMs} before their
     * receipt.
     */
    Cohort addWait(int offeredSecond, long waitMs) {
      return new Cohort(offeredSecond, latencyMs < 0 ? -1 : latencyMs + waitMs, count);
    }
  }

  private record NotedRow(int second, HistoryNote.Traffic traffic) {}

  private final Map<String, NavigableMap<Integer, List<Cohort>>> cohortsByMatch = new HashMap<>();

  /** The refused messages of each match and second that no readmission has claimed. */
  private final Map<String, NavigableMap<Integer, Long>> refusalsByMatch = new HashMap<>();

  private final List<NotedRow> readmissions = new ArrayList<>();
  private final RangeCounts counts;
  private final ReportBudget budget;
  private final ObservationGaps gaps;
  private final long deadlineMs;

  NotedTraffic(RangeCounts counts, ReportBudget budget, ObservationGaps gaps, long deadlineMs) {
    this.counts = counts;
    this.budget = budget;
    this.gaps = gaps;
    this.deadlineMs = deadlineMs;
  }

  /** Adds the messages of {@code row} that are in none of its cohorts. Call it before any note. */
  void addRow(LatencyPage.Row row, int second) {
    Map<Integer, Long> countsByLatencyMs = new TreeMap<>(Map.of(-1, row.count()));
    row.countsByLatencyMs()
        .forEach(
            (latencyMs, count) -> {
              countsByLatencyMs.put(latencyMs, (long) count);
              countsByLatencyMs.merge(-1, (long) -count, Long::sum);
            });
    row.cohorts()
        .forEach(cohort -> countsByLatencyMs.merge(cohort.latencyMs(), -cohort.count(), Long::sum));
    countsByLatencyMs.forEach(
        (latencyMs, count) -> addCohort(row.match(), second, latencyMs, count));
  }

  /** {@code hasLatencies} is false if those of {@code second} were not read. */
  void addTraffic(int second, HistoryNote.Traffic traffic, boolean hasLatencies) {
    String match = traffic.match();
    traffic.refused().forEach((reason, count) -> counts.addRefusal(match, second, reason, count));
    if (traffic.countRefused() > 0) {
      budget.chargeBytes(ReportBudget.MAP_ENTRY_BYTES);
      refusalsByMatch
          .computeIfAbsent(match, key -> new TreeMap<>())
          .merge(second, traffic.countRefused(), Long::sum);
    }
    if (traffic.simulatedLatencyMs() != null) {
      addCohort(
          match, second, traffic.simulatedLatencyMs(), traffic.offered() - traffic.countRefused());
      // A refusal and its offer can be in different notes.
      var unused =
          takeMessages(
              getCohorts(match),
              second - MAX_SAVE_S,
              second,
              traffic.countRefused() - traffic.offered(),
              cohort -> true);
    }
    if (hasLatencies && traffic.readmitted() > 0) {
      budget.chargeBytes(2 * ReportBudget.MAP_ENTRY_BYTES);
      readmissions.add(new NotedRow(second, traffic));
    }
    addDelayedSaves(second, traffic, hasLatencies);
  }

  /** Counts the remaining messages. Call it after the last note. */
  void finishCounts() {
    readmissions.sort(Comparator.comparingInt(NotedRow::second));
    readmissions.forEach(
        row -> addReadmission(row.traffic.match(), row.second, row.traffic.readmitted()));
    cohortsByMatch.forEach(
        (match, cohorts) ->
            cohorts.values().forEach(list -> list.forEach(cohort -> addMessages(match, cohort))));
  }

  private NavigableMap<Integer, List<Cohort>> getCohorts(String match) {
    return cohortsByMatch.getOrDefault(match, new TreeMap<>());
  }

  private void addCohort(String match, int second, long latencyMs, long count) {
    if (count > 0) {
      budget.chargeMatch(match, second);
      NavigableMap<Integer, List<Cohort>> cohorts =
          cohortsByMatch.computeIfAbsent(match, key -> new TreeMap<>());
      budget.chargeBytes(
          COHORT_BYTES + (cohorts.containsKey(second) ? 0 : 3 * ReportBudget.MAP_ENTRY_BYTES / 2));
      gaps.addReceipts(match, second, count);
      cohorts
          .computeIfAbsent(second, key -> new ArrayList<>())
          .add(new Cohort(second, latencyMs, count));
    }
  }

  /** Takes the readmitted messages for the latest refused ones. */
  private void addReadmission(String match, int second, long count) {
    NavigableMap<Integer, Long> refusals = refusalsByMatch.getOrDefault(match, new TreeMap<>());
    Integer latestS = refusals.floorKey(second + 1);
    if (latestS != null && !gaps.hasReceipts(match, latestS + 2, second - 1)) {
      addBlockage(match, second, 1000L * (second - latestS - 1), 0, 0);
    }
    for (Cohort taken :
        takeMessages(getCohorts(match), second - MAX_SAVE_S, second, count, cohort -> true)) {
      for (Map.Entry<Integer, Long> refusal = refusals.floorEntry(second + 1);
          refusal != null && taken.count > 0;
          refusal = refusals.floorEntry(second + 1)) {
        long retriedCount = Math.min(taken.count, refusal.getValue());
        counts.addRetried(match, refusal.getKey(), taken.second, taken.latencyMs, retriedCount);
        taken.count -= retriedCount;
        refusals.compute(
            refusal.getKey(), (key, rest) -> rest == retriedCount ? null : rest - retriedCount);
      }
    }
  }

  private void addDelayedSaves(int second, HistoryNote.Traffic traffic, boolean hasLatencies) {
    String match = traffic.match();
    NavigableMap<Integer, List<Cohort>> cohorts =
        hasLatencies ? getCohorts(match) : new TreeMap<>();
    long latencyMs = findMinLatencyMs(cohorts.getOrDefault(second, List.of()));
    traffic
        .countsByRetryAgeMs()
        .forEach((ageMs, count) -> addBlockage(match, second, ageMs, latencyMs, count));

    traffic
        .countsByWaitMs()
        .forEach(
            (waitMs, count) -> {
              addBlockage(match, second, waitMs, latencyMs, 0);
              addWait(match, cohorts, second, waitMs, count);
            });
    traffic
        .countsByPartWaitMs()
        .forEach(
            (waitMs, count) -> {
              addBlockage(match, second, waitMs, latencyMs, 0);
              addPartWait(match, cohorts, second, waitMs, count);
            });
  }

  /** A part that has waited entered a full queue, so it has the highest latencies of its second. */
  private void addPartWait(
      String match,
      NavigableMap<Integer, List<Cohort>> cohorts,
      int second,
      long waitMs,
      long count) {
    NavigableMap<Integer, List<Cohort>> sortedCohorts =
        new TreeMap<>(cohorts.subMap(second - 1, true, second + 1, true));
    sortedCohorts.replaceAll(
        (key, list) ->
            list.stream().sorted(Comparator.comparingLong(cohort -> -cohort.latencyMs)).toList());
    for (Cohort taken : takeMessages(sortedCohorts, second - 1, second, count, cohort -> true)) {
      addMessages(
          match, taken.addWait(Math.min((int) (second - waitMs / 1000), taken.second), waitMs));
    }
  }

  private void addBlockage(String match, int second, long waitMs, long latencyMs, long count) {
    if (!match.equals(HistoryNote.OTHER_MATCHES)) {
      budget.chargeBytes(ReportBudget.MAP_ENTRY_BYTES);
      gaps.addBlockage(match, second, waitMs, latencyMs, count);
    } else if (waitMs > deadlineMs) {
      gaps.addCommonGap(second, second + 1, Problem.UNNAMED_MATCHES);
    }
  }

  /** Adds the wait of {@code count} messages that were acknowledged in {@code second}. */
  private void addWait(
      String match,
      NavigableMap<Integer, List<Cohort>> cohorts,
      int second,
      long waitMs,
      long count) {
    int attemptS = (int) Math.max(-RangeReport.MARGIN_S, second - (waitMs + 499) / 1000);
    long remainingCount = count;
    if (waitMs > deadlineMs) {
      // A batch that waited inside the log is late already.
      for (Cohort taken :
          takeMessages(
              cohorts, attemptS - 1, attemptS, count, cohort -> cohort.latencyMs >= waitMs)) {
        addMessages(match, taken);
        remainingCount -= taken.count;
      }
    }
    for (Cohort taken :
        takeMessages(cohorts, attemptS - 1, second, remainingCount, cohort -> true)) {
      long waitBeforeReceiptMs =
          taken.second < second && taken.latencyMs >= waitMs
              ? 0
              : Math.max(0, waitMs - 1000L * Math.max(0, second - 1 - taken.second));
      addMessages(match, taken.addWait(Math.min(attemptS, taken.second), waitBeforeReceiptMs));
    }
  }

  private static long findMinLatencyMs(List<Cohort> cohorts) {
    return cohorts.stream()
        .mapToLong(cohort -> cohort.latencyMs)
        .filter(latencyMs -> latencyMs >= 0)
        .min()
        .orElse(0);
  }

  /**
   * Removes and returns up to {@code count} matching messages, the latest from {@code lastS} back
   * to {@code firstS}, and then those of the second after it, in which a note's interval can end.
   */
  private static List<Cohort> takeMessages(
      NavigableMap<Integer, List<Cohort>> cohorts,
      int firstS,
      int lastS,
      long count,
      Predicate<Cohort> filter) {
    List<Cohort> taken = new ArrayList<>();
    long remainingCount = count;
    for (Iterator<List<Cohort>> lists =
            Stream.concat(
                    cohorts.subMap(firstS, true, lastS, true).descendingMap().values().stream(),
                    Stream.ofNullable(cohorts.get(lastS + 1)))
                .iterator();
        remainingCount > 0 && lists.hasNext(); ) {
      for (Cohort cohort : lists.next()) {
        long takenCount = filter.test(cohort) ? Math.min(remainingCount, cohort.count) : 0;
        cohort.count -= takenCount;
        remainingCount -= takenCount;
        taken.add(new Cohort(cohort.second, cohort.latencyMs, takenCount));
      }
    }
    return taken;
  }

  private void addMessages(String match, Cohort cohort) {
    counts.addSaved(match, cohort.second, cohort.latencyMs, cohort.count);
  }
}
