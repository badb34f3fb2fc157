package dev.headstart.workload.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.control.ClusterStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class LateScoreCounterTest {
  @Test
  void countsIncreasesThroughStaleViewsAndLeaderChanges() {
    LateScoreCounter counter = new LateScoreCounter();

    for (int[] leaderAndCount : new int[][] {{0, 100}, {0, 130}, {0, 120}, {0, 135}, {1, 7}}) {
      counter.recordShard(
          new ClusterStatus.Shard(0, leaderAndCount[0], List.of(), 0, leaderAndCount[1]));
    }

    assertThat(counter.getLateCount()).isEqualTo(42);
  }
}
