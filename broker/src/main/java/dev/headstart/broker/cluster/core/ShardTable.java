package dev.headstart.broker.cluster.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.headstart.broker.shard.ShardStatistics;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The latest statistics that each shard's leader has reported. Immutable. */
public final class ShardTable {
  static final ShardTable EMPTY = new ShardTable(Map.of());

  /** Reports can follow each other closely, so {@code previousScoredCount} has its own period. */
  private static final long LAG_PERIOD_NS = MILLISECONDS.toNanos(ClusterCore.TICK_INTERVAL_MS / 2);

  private record Row(ShardStatistics statistics, long timeNs, long previousScoredCount) {}

  private final Map<Integer, Row> rowsByShard;

  private ShardTable(Map<Integer, Row> rowsByShard) {
    this.rowsByShard = rowsByShard;
  }

  /** Returns the statistics by ascending shard. */
  public List<ShardStatistics> getStatistics(long nowNs) {
    return rowsByShard.values().stream()
        .map(row -> row.statistics().withAgeMs(NANOSECONDS.toMillis(nowNs - row.timeNs())))
        .toList();
  }

  /** Returns the scored count of the report before the latest. */
  public long getPreviousScoredCount(int shard) {
    Row row = rowsByShard.get(shard);
    return row == null ? 0 : row.previousScoredCount();
  }

  ShardTable withStatistics(List<ShardStatistics> reported, long nowNs) {
    Map<Integer, Row> rows = new TreeMap<>(rowsByShard);
    for (ShardStatistics statistics : reported) {
      rows.merge(statistics.shard(), new Row(statistics, nowNs, 0), ShardTable::mergeRows);
    }
    return new ShardTable(rows);
  }

  /** Ignores the lower counts of a deposed leader while its successor is reporting. */
  private static Row mergeRows(Row previous, Row next) {
    boolean isBehind =
        next.statistics().admittedCount() < previous.statistics().admittedCount()
            || next.statistics().scoredCount() < previous.statistics().scoredCount();
    return next.timeNs() - previous.timeNs() < (isBehind ? PeerState.MAX_AGE_NS : LAG_PERIOD_NS)
        ? previous
        : new Row(next.statistics(), next.timeNs(), previous.statistics().scoredCount());
  }
}
