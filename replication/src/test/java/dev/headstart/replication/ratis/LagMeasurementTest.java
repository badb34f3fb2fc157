package dev.headstart.replication.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LagMeasurementTest {
  @Test
  void steadyPipelineHasNoLagButAStalledIndexDoes() {
    LagTimer timer = new LagTimer();
    for (long step = 1; step <= 10; step++) {
      assertThat(timer.measureLagNs(step, step - 1, 40 * step)).isZero();
    }
    assertThat(timer.measureLagNs(20, 9, 600)).isEqualTo(200);
    assertThat(timer.measureLagNs(20, 20, 640)).isZero();
    assertThat(timer.measureLagNs(20, 20, 9000)).isZero();
  }

  @Test
  void replicaIsStaleWhenItLagsOrHearsNothing() {
    Freshness freshness = new Freshness(100);
    freshness.recordCommit(10, 0, 0);
    freshness.recordCommit(20, 10, 30);
    freshness.recordCommit(30, 20, 60);
    assertThat(freshness.isFresh(130)).isTrue();
    assertThat(freshness.isFresh(131)).isFalse();

    freshness.recordCommit(30, 30, 15_000);
    assertThat(freshness.isFresh(15_000)).as("a message from before a pause").isFalse();
    freshness.recordCommit(900, 40, 15_030);
    assertThat(freshness.isFresh(15_030)).isFalse();

    freshness.recordCommit(950, 950, 16_000);
    freshness.recordCommit(960, 960, 16_030);
    assertThat(freshness.isFresh(16_030)).isTrue();
  }
}
