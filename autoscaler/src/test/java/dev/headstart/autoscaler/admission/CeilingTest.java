package dev.headstart.autoscaler.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.headstart.core.control.Refusal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CeilingTest {
  private static final double CEILING = 600_000;

  private final ModelCluster cluster = new ModelCluster(3, 100_000);

  @Test
  void delaysNoSmallBatchOfASteadyLoad() {
    ModelCluster full = new ModelCluster(3, 630);
    LoadSource source = new LoadSource("m1", CEILING).toGate(0);

    full.offerLoad(5, source);

    assertThat(source.maxWaitMs + source.refusedCount).isZero();
  }

  @Test
  void refusesNothingWhenADeadBrokersLoadCatchesUpOnAnIdleBroker() {
    cluster.offerLoad(20, new LoadSource("m1", CEILING).toGate(2));
    cluster.stoppedGates.add(2);
    cluster.offerLoad(1);
    LoadSource catchUp = new LoadSource("m1", 2 * CEILING).toGate(0);
    LoadSource steady = new LoadSource("m1", CEILING).toGate(0);

    cluster.offerLoad(1, catchUp);
    cluster.offerLoad(20, steady);

    assertThat(catchUp.refusedCount + steady.refusedCount).isZero();
  }

  @Test
  void appliesACeilingChangedAtRunTime() {
    cluster.gates.forEach(gate -> gate.setCeiling(10_000));
    LoadSource source = new LoadSource("m1", 40_000).toGate(0);

    cluster.offerLoad(10, source);

    assertThat((double) source.admittedCount).isCloseTo(120_000, withinPercentage(3));
  }

  @Test
  void holdsTheCeilingWhenAllGatesGetBigBatchesAtOnce() {
    ModelCluster large = new ModelCluster(12, 100_000);
    LoadSource source =
        new LoadSource("m1", 24 * CEILING).withBatchSize((int) CEILING).withFlushPeriod(500);

    large.offerLoad(300, source);

    assertThat((double) source.admittedCount).isCloseTo(300 * CEILING, withinPercentage(5));
  }

  /** The fleet has 5% more than the ceiling, so its window fills before the bucket is empty. */
  @ParameterizedTest
  @ValueSource(doubles = {1, 2})
  void admitsSixMillionPerSecondOnTimeOnTwelveGates(double offeredShare) {
    double ceiling = 6_000_000;
    ModelCluster large = new ModelCluster(12, 6300);
    large.gates.forEach(gate -> gate.setCeiling(ceiling));
    LoadSource hot = new LoadSource("hot", 0.01 * ceiling).withBatchSize(5000);
    LoadSource others = new LoadSource("m", 0.2 * ceiling).withBatchSize(500).overMatches(1000);
    large.offerLoad(12, hot, others);
    large.noticeCount = 0;

    hot.rate = (offeredShare - 0.2) * ceiling;
    large.offerLoad(15, hot, others);

    assertThat(others.refusedCount + others.lateCount + hot.lateCount).isZero();
    assertThat(hot.refusedCount > 0).isEqualTo(offeredShare > 1);
    assertThat(hot.reasons).isSubsetOf(Refusal.Reason.CEILING);
    assertThat((double) (hot.admittedCount + others.admittedCount))
        .isBetween(0.99 * 15 * ceiling, (15 + 2.1) * ceiling);
    assertThat(large.noticeCount).isLessThan(15 * 300);
  }

  @Test
  void restoredCeilingAppliesAtOnce() {
    TokenBucket bucket = new TokenBucket(10_000, 2, 0, 0);
    bucket.setRate(1);
    bucket.debitPeerMessages(1000, 0);

    bucket.setRate(10_000);

    assertThat(bucket.getDelayMs(1, 10)).isZero();
  }

  @Test
  void peersThatLearnOfALowerCeilingLaterLeaveADebtOfSeconds() {
    TokenBucket bucket = new TokenBucket(CEILING, 2, 0, 0);
    bucket.setRate(1000);

    bucket.debitPeerMessages(CEILING / 4, 250);

    assertThat(bucket.getDelayMs(1, 250)).isBetween(1L, 3000L);
  }

  @Test
  void peersThatOvershootForMinutesLeaveADebtOfSeconds() {
    TokenBucket bucket = new TokenBucket(CEILING, 2, 0, 0);
    for (long nowMs = 0; nowMs < 600_000; nowMs += 250) {
      bucket.debitPeerMessages(2 * CEILING / 4, nowMs);
      assertThat(bucket.getDelayMs(1, nowMs)).isBetween(nowMs > 3000 ? 1L : 0L, 3000L);
    }
  }
}
