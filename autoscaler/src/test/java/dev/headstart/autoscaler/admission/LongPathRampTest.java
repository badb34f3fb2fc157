package dev.headstart.autoscaler.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The path becomes longer as the traffic grows elevenfold. Nothing limits the throughput, so the
 * scores only lag behind the demand, and every message could be on time.
 */
class LongPathRampTest {
  private static final double BASE_RATE = 2500;
  private static final double PEAK_RATE = 28_000;
  private static final int STEP_COUNT = 300;

  @ParameterizedTest
  @CsvSource({"3, 180, 10", "12, 180, 10", "3, 230, 10", "12, 230, 10", "3, 150, 2", "12, 150, 2"})
  void admitsARampThatBeginsWithSlowSyncs(int gateCount, long syncMs, double rampSeconds) {
    assertRampIsOnTime(gateCount, syncMs, rampSeconds);
  }

  @Test
  @ExpectedToFail(value = "journal/admission-window.md", withExceptions = AssertionError.class)
  void admitsARampOnAPathOfNearlyTheDeadline() {
    assertRampIsOnTime(12, 280, 10);
  }

  private static void assertRampIsOnTime(int gateCount, long syncMs, double rampSeconds) {
    ModelCluster cluster = new ModelCluster(gateCount, 30);
    LoadSource source = new LoadSource("m1", BASE_RATE).withBatchSize(56);
    cluster.offerLoad(12, source);
    cluster.pipeline.commitIntervalMs = syncMs;
    cluster.pipeline.scoreCommitIntervalMs = syncMs;
    cluster.pipeline.saveLatencyMs = 3 * syncMs;
    cluster.pipeline.scoringLatencyMs = 2 * syncMs;

    long refusedCount = 0;
    long lateCount = 0;
    long scoredCount = 0;
    for (int step = 0; step < STEP_COUNT; step++) {
      source.rate = BASE_RATE + (PEAK_RATE - BASE_RATE) * Math.min(1, 0.1 * step / rampSeconds);
      cluster.offerLoad(0.1, source);
      refusedCount += source.refusedCount;
      lateCount += source.lateCount;
      scoredCount += source.scoredCount;
    }

    assertThat(refusedCount + lateCount).isLessThan(scoredCount / 100);
  }
}
