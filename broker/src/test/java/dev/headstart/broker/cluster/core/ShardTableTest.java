package dev.headstart.broker.cluster.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.shard.RetentionOverride;
import dev.headstart.broker.shard.ShardStatistics;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardTableTest {
  private ShardTable table = ShardTable.EMPTY;

  @Test
  void previousScoredCountLagsByOnePoll() {
    assertThat(table.getPreviousScoredCount(0)).isZero();
    recordReport(0, 10, 0);
    assertThat(table.getPreviousScoredCount(0)).isZero();
    recordReport(0, 11, 1);
    assertThat(table.getPreviousScoredCount(0)).as("two reports within one poll interval").isZero();

    recordReport(0, 20, ClusterCore.TICK_INTERVAL_MS);
    assertThat(table.getPreviousScoredCount(0)).isEqualTo(10);
    recordReport(0, 20, 2 * ClusterCore.TICK_INTERVAL_MS);
    assertThat(table.getPreviousScoredCount(0)).isEqualTo(20);
  }

  /** Lower counts come from a deposed leader, or from the first leader after a recovery. */
  @Test
  void acceptsLowerCountsOnlyAfterTheHigherReportHasExpired() {
    ShardStatistics higher = recordReport(0, 20, 0);
    recordReport(1, 10, 900);
    assertThat(table.getStatistics(MILLISECONDS.toNanos(900)))
        .containsExactly(higher.withAgeMs(900));

    ShardStatistics lower = recordReport(1, 10, 1000);
    assertThat(table.getStatistics(MILLISECONDS.toNanos(1000))).containsExactly(lower);
  }

  private ShardStatistics recordReport(int leaderId, long scoredCount, long nowMs) {
    ShardStatistics statistics =
        new ShardStatistics(
            0,
            leaderId,
            0,
            0,
            scoredCount,
            scoredCount,
            0,
            0,
            0,
            RetentionOverride.NONE,
            List.of());
    table = table.withStatistics(List.of(statistics), MILLISECONDS.toNanos(nowMs));
    return statistics;
  }
}
