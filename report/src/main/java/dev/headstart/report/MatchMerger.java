package dev.headstart.report;

import dev.headstart.core.control.Refusal;
import dev.headstart.core.history.HistoryNote;
import dev.headstart.core.history.HistorySource;
import dev.headstart.core.history.LatencyPage;
import dev.headstart.core.history.LatencyStage;
import dev.headstart.core.message.Identifiers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Joins the rows of the matches that a report need not name. The cluster's totals stay right, and
 * one tenant's thousands of matches cost another's report no memory.
 *
 * @param onlyMatch if not null, no other match is named, so the shards can join their rows
 */
record MatchMerger(Predicate<String> isNamed, @Nullable String onlyMatch) {
  /** No match has this name. */
  static final String MERGED_NAME = "";

  static final MatchMerger NONE = new MatchMerger(match -> true);

  private record CohortKey(
      long offeredSecond, boolean retried, int latencyMs, LatencyStage stage) {}

  private record RefusalKey(long second, Refusal.Reason reason) {}

  MatchMerger(Predicate<String> isNamed) {
    this(isNamed, null);
  }

  /** Returns a merger that names at most {@code match}. */
  MatchMerger selectMatch(String match) {
    String name = Identifiers.normalize(match);
    return new MatchMerger(isNamed.and(name::equals), name);
  }

  LatencyPage readPage(HistorySource source, long fromSecond) throws IOException {
    return onlyMatch == null
        ? source.readLatencies(fromSecond)
        : source.readLatencies(fromSecond, onlyMatch);
  }

  LatencyPage mergeRows(LatencyPage page) {
    List<LatencyPage.Row> rows = new ArrayList<>();
    Map<Long, List<LatencyPage.Row>> otherRows = new TreeMap<>();
    for (LatencyPage.Row row : page.rows()) {
      (isNamed.test(row.match())
              ? rows
              : otherRows.computeIfAbsent(row.second(), unused -> new ArrayList<>()))
          .add(row);
    }
    otherRows.forEach((second, others) -> rows.add(mergeSecond(second, others)));
    rows.sort(Comparator.comparingLong(LatencyPage.Row::second));
    List<LatencyPage.RefusalRow> refusals = new ArrayList<>();
    Map<RefusalKey, Long> otherRefusals = new LinkedHashMap<>();
    for (LatencyPage.RefusalRow row : page.refusals()) {
      if (isNamed.test(row.match())) {
        refusals.add(row);
      } else {
        otherRefusals.merge(new RefusalKey(row.second(), row.reason()), row.count(), Long::sum);
      }
    }
    otherRefusals.forEach(
        (key, count) ->
            refusals.add(
                new LatencyPage.RefusalRow(key.second(), MERGED_NAME, key.reason(), count)));
    return new LatencyPage(
        rows,
        refusals,
        page.waits(),
        page.lateCommits().stream()
            .filter(
                row ->
                    isNamed.test(row.messages().match())
                        || row.messages().match().equals(HistoryNote.OTHER_MATCHES))
            .toList(),
        page.firstSecond(),
        page.nextSecond());
  }

  private static LatencyPage.Row mergeSecond(long second, List<LatencyPage.Row> rows) {
    Map<Integer, Integer> countsByLatencyMs = new TreeMap<>();
    Map<CohortKey, Long> countsByCohort = new LinkedHashMap<>();
    for (LatencyPage.Row row : rows) {
      row.countsByLatencyMs()
          .forEach((latencyMs, count) -> countsByLatencyMs.merge(latencyMs, count, Integer::sum));
      for (LatencyPage.Cohort cohort : row.cohorts()) {
        countsByCohort.merge(
            new CohortKey(
                cohort.offeredSecond(), cohort.retried(), cohort.latencyMs(), cohort.stage()),
            cohort.count(),
            Long::sum);
      }
    }
    List<LatencyPage.Cohort> cohorts = new ArrayList<>();
    countsByCohort.forEach(
        (key, count) ->
            cohorts.add(
                new LatencyPage.Cohort(
                    key.offeredSecond(), key.retried(), key.latencyMs(), key.stage(), count)));
    return new LatencyPage.Row(
        second,
        MERGED_NAME,
        rows.stream().mapToLong(LatencyPage.Row::count).sum(),
        countsByLatencyMs,
        cohorts,
        Collections.nCopies(LatencyStage.values().length, 0L));
  }
}
