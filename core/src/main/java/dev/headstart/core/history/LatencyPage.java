package dev.headstart.core.history;

import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * The latencies of all messages that were received from the requested second up to {@code
 * nextSecond}. That is the requested second only if it still has unscored messages, or has not
 * ended.
 *
 * @param firstSecond rows before this second have expired; 0 if none has
 */
public record LatencyPage(List<Row> rows, long firstSecond, long nextSecond) {
  /**
   * One match in one Unix second, on one shard.
   *
   * @param countsByLatencyMs by the time from receipt to score, rounded up to at most two digits. A
   *     message with an error has none.
   */
  public record Row(
      long second, String match, long count, Map<Integer, Integer> countsByLatencyMs) {}

  /** Joins the pages of several shards as far as all of them reach. */
  public static LatencyPage merge(List<LatencyPage> pages) {
    long nextSecond = pages.stream().mapToLong(LatencyPage::nextSecond).min().orElseThrow();
    return new LatencyPage(
        pages.stream()
            .flatMap(page -> page.rows().stream())
            .filter(row -> row.second() < nextSecond)
            .sorted(Comparator.comparingLong(Row::second))
            .toList(),
        pages.stream().mapToLong(LatencyPage::firstSecond).max().orElseThrow(),
        nextSecond);
  }
}
