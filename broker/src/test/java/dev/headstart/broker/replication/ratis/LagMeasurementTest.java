package dev.headstart.broker.replication.ratis;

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
    Freshness freshness = new Freshness();
    freshness.recordCommit(10, 0, 0);
    assertThat(freshness.isFresh(0, 100)).isFalse();

    freshness.recordCommit(20, 10, 50);
    assertThat(freshness.isFresh(50, 100)).isTrue();

    freshness.recordCommit(30, 15, 120);
    assertThat(freshness.isFresh(120, 100)).isFalse();

    freshness.recordCommit(30, 30, 130);
    assertThat(freshness.isFresh(230, 100)).isTrue();
    assertThat(freshness.isFresh(231, 100)).isFalse();
  }
}
