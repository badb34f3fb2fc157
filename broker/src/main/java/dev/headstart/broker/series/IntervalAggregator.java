package dev.headstart.broker.series;

import dev.headstart.broker.shard.SeriesPage;
import dev.headstart.broker.shard.SeriesQuery;
import dev.headstart.broker.shard.SeriesTotals;
import dev.headstart.core.message.SeriesRow;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Sums the pages of one series into the rows of its interval. Not thread-safe. */
final class IntervalAggregator {
  private final long intervalSeconds;
  private final boolean byPlayer;
  private final boolean byTag;
  private final boolean includesUnscored;
  private final Map<@Nullable String, SeriesTotals> totalsByName =
      new TreeMap<>(Comparator.nullsFirst(Comparator.<String>naturalOrder()));
  private long startSecond;
  private long nextSecond;
  private long heldBytes;

  /** Whether a shard did not count the tag in a part of the open interval. */
  private boolean isIncomplete;

  /** The query must start at a multiple of {@code intervalSeconds}. */
  IntervalAggregator(SeriesQuery query, long intervalSeconds, boolean includesUnscored) {
    this.includesUnscored = includesUnscored;
    this.intervalSeconds = intervalSeconds;
    byPlayer = query.byPlayer();
    byTag = query.tag() != null;
    nextSecond = query.fromSecond();
  }

  /** Returns the first multiple of {@code interval} that is not below {@code value}. */
  static long roundUp(long value, long interval) {
    return -Math.floorDiv(-value, interval) * interval;
  }

  /** Returns the second from which the next page must be read. */
  long getNextSecond() {
    return nextSecond;
  }

  /** Returns an estimate of the heap that the open interval takes. */
  long getHeldBytes() {
    return heldBytes;
  }

  /** Returns the rows that {@code page} completes, in order of start and name. */
  List<SeriesRow> addPage(SeriesPage page) {
    if (page.earliestSecond() > nextSecond) {
      // An interval of which retention has removed a part would have wrong totals.
      totalsByName.clear();
      heldBytes = 0;
      nextSecond = roundUp(page.earliestSecond(), intervalSeconds);
    }
    List<SeriesRow> rows = new ArrayList<>();
    for (SeriesPage.Row row : page.rows()) {
      if (row.second() >= nextSecond) {
        advanceTo(row.second(), rows);
        isIncomplete |= byTag && row.isUncounted();
        totalsByName
            .computeIfAbsent(byPlayer || byTag ? row.name() : null, this::createTotals)
            .addTotals(row.totals());
      }
    }
    nextSecond = Math.max(nextSecond, page.nextSecond());
    advanceTo(nextSecond, rows);
    return rows;
  }

  private SeriesTotals createTotals(@Nullable String name) {
    heldBytes += SeriesBudget.estimateRowBytes(name);
    return new SeriesTotals();
  }

  private void advanceTo(long second, List<SeriesRow> rows) {
    if (second >= startSecond + intervalSeconds) {
      totalsByName
          .values()
          .removeIf(totals -> isIncomplete || (!includesUnscored && totals.getCount() == 0));
      isIncomplete = false;
      totalsByName.forEach(
          (name, totals) ->
              rows.add(
                  new SeriesRow(
                      startSecond * 1000,
                      byTag ? null : name,
                      byTag ? name : null,
                      totals.getCount(),
                      totals.getMeanScore(),
                      totals.getPositiveCount(),
                      totals.getNegativeCount(),
                      totals.getErrorCount(),
                      totals.getUnreadableCount())));
      totalsByName.clear();
      heldBytes = 0;
      startSecond = second - second % intervalSeconds;
    }
  }
}
