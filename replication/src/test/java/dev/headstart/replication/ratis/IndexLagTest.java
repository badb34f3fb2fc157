package dev.headstart.replication.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IndexLagTest {
  @Test
  void steadyPipelineHasNoLagButAStalledIndexDoes() {
    IndexLag lag = new IndexLag(199);
    for (long step = 1; step <= 10; step++) {
      lag.recordIndexes(step, step - 1, 40 * step);
      assertThat(lag.exceedsLimit(0, 40 * step + 199)).isFalse();
    }
    lag.recordIndexes(20, 9, 600);
    assertThat(lag.exceedsLimit(0, 599)).isFalse();
    assertThat(lag.exceedsLimit(0, 600)).isTrue();
    assertThat(lag.exceedsLimit(500, 600)).as("lag from before this term").isFalse();
    lag.recordIndexes(20, 20, 640);
    assertThat(lag.exceedsLimit(0, 9000)).isFalse();
  }

  @Test
  void keepsTheLastLagUntilALaterIndexIsReached() {
    IndexLag lag = new IndexLag(100);
    lag.recordIndexes(1, 0, 0);
    lag.recordIndexes(1, 1, 400);
    lag.recordIndexes(1, 1, 900);
    assertThat(lag.getLastLagNs()).isEqualTo(400);

    lag.recordIndexes(2, 2, 1000);
    assertThat(lag.getLastLagNs()).isZero();
  }

  @Test
  void replicaIsStaleWhenItLagsOrReceivesNothing() {
    IndexLag lag = new IndexLag(100);
    lag.recordIndexes(10, 0, 0);
    lag.recordIndexes(20, 10, 30);
    lag.recordIndexes(30, 20, 60);
    assertThat(lag.isWithinLimit(130)).isTrue();
    assertThat(lag.isWithinLimit(131)).isFalse();

    lag.recordIndexes(30, 30, 15_000);
    assertThat(lag.isWithinLimit(15_000)).as("a message from before a pause").isFalse();
    lag.recordIndexes(900, 40, 15_030);
    assertThat(lag.isWithinLimit(15_030)).isFalse();

    lag.recordIndexes(950, 950, 16_000);
    lag.recordIndexes(960, 960, 16_030);
    assertThat(lag.isWithinLimit(16_030)).isTrue();
  }
}
