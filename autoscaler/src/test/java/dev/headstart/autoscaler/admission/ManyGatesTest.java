package dev.headstart.autoscaler.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Offers 300,000 messages/s to a fleet with 5% of headroom, through up to 12 gates. */
class ManyGatesTest {
  private static final double RATE = 300_000;
  private static final int WORKER_COUNT = 315;

  @ParameterizedTest
  @CsvSource({"12, 3, 300", "12, 3, 6000", "12, 12, 300", "12, 12, 6000", "3, 3, 6000"})
  void admitsABacklogOfMostOfTheDeadline(int gateCount, int usedGateCount, int batchSize) {
    // The planner allows 0.7 s on three brokers.
    assertBacklogAndFailoverAreAdmitted(gateCount, usedGateCount, batchSize, 0.7);
  }

  @ParameterizedTest
  @CsvSource({"12, 3, 300", "12, 12, 300", "3, 3, 6000"})
  void admitsALargerBacklogThanThePlannerAllows(int gateCount, int usedGateCount, int batchSize) {
    assertBacklogAndFailoverAreAdmitted(gateCount, usedGateCount, batchSize, 0.8);
  }

  @Test
  @ExpectedToFail(value = "journal/admission-window.md", withExceptions = AssertionError.class)
  void admitsALargerBacklogOfLargeBatchesThroughTwelveGates() {
    assertBacklogAndFailoverAreAdmitted(12, 3, 6000, 0.8);
    assertBacklogAndFailoverAreAdmitted(12, 12, 6000, 0.8);
  }

  private static void assertBacklogAndFailoverAreAdmitted(
      int gateCount, int usedGateCount, int batchSize, double backlogSeconds) {
    ModelCluster cluster = new ModelCluster(gateCount, WORKER_COUNT);
    LoadSource source =
        new LoadSource("m1", RATE).toFirstGates(usedGateCount).withBatchSize(batchSize);
    cluster.offerLoad(30, source);

    source.rate = (1 + backlogSeconds / 2) * 1000 * WORKER_COUNT;
    cluster.offerLoad(2, source);
    assertThat(source.refusedCount).isZero();
    source.rate = RATE;
    cluster.pipeline.workerSpeed = 0;
    cluster.offerLoad(0.6, source);
    assertThat(source.refusedCount).isZero();

    cluster.pipeline.workerSpeed = 1;
    cluster.offerLoad(30, source);
    assertThat(source.refusedCount + source.lateCount).isZero();
  }

  /** Stragglers on starved machines lengthen the path, although the fleet could score more. */
  @ParameterizedTest
  @CsvSource({"3, 200, 900", "12, 200, 900", "3, 200, 1300", "12, 200, 1300", "12, 50, 1400"})
  void stopsRefusingAfterAnOverloadThatLeavesALongPath(int gateCount, long saveMs, long scoringMs) {
    assertRecoveryOnLongPath(gateCount, saveMs, scoringMs);
  }

  @Test
  @ExpectedToFail(value = "journal/admission-window.md", withExceptions = AssertionError.class)
  void stopsRefusingAfterAnOverloadThatLeavesAPathOfMostOfTheDeadline() {
    assertRecoveryOnLongPath(12, 50, 1500);
  }

  private static void assertRecoveryOnLongPath(int gateCount, long saveMs, long scoringMs) {
    ModelCluster cluster = new ModelCluster(gateCount, WORKER_COUNT);
    LoadSource source = new LoadSource("m1", RATE).toFirstGates(3);
    cluster.offerLoad(30, source);
    cluster.pipeline.saveLatencyMs = saveMs;
    cluster.pipeline.scoringLatencyMs = scoringMs;
    source.rate = 2 * RATE;
    cluster.offerLoad(5, source);
    source.rate = RATE;
    cluster.offerLoad(15, source);

    cluster.offerLoad(60, source);

    assertThat(source.refusedCount).isZero();
    assertThat(source.lateCount).isZero();
  }
}
