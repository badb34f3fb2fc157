package dev.headstart.autoscaler.feedback;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.headstart.autoscaler.pool.PoolState;
import dev.headstart.autoscaler.pool.PoolWorker;
import dev.headstart.core.config.HeadstartConfig;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EstimatorsTest {
  private static List<PoolWorker> createWorkers(int count, PoolState state, long sinceMs) {
    return IntStream.range(0, count)
        .mapToObj(index -> new PoolWorker("w" + index, state, sinceMs))
        .toList();
  }

  private static DelayEstimator createDelayEstimator() {
    return new DelayEstimator(
        HeadstartConfig.DEFAULTS, LearnedValues.fromConfig(HeadstartConfig.DEFAULTS));
  }

  @Test
  void learnsNoDelayFromAnInterruptedTransition() {
    DelayEstimator estimator = createDelayEstimator();
    long coldStartMs = estimator.getColdStartMs();
    for (PoolState state : List.of(PoolState.RESUMING, PoolState.STARTING)) {
      estimator.observeWorkers(createWorkers(2, state, 1000), 0, 1000);
      estimator.observeWorkers(List.of(), 0, 5000);
      estimator.observeWorkers(createWorkers(2, state, 9000), 0, 9000);
      estimator.observeWorkers(createWorkers(2, PoolState.HOT, 11_000), 0, 11_000);
    }
    assertThat(estimator.getResumeMsByTier()).isEmpty();
    assertThat(estimator.getColdStartMs()).isEqualTo(coldStartMs);

    estimator.observeWorkers(createWorkers(2, PoolState.RESUMING, 20_000), 0, 20_000);
    estimator.observeWorkers(createWorkers(2, PoolState.HOT, 22_000), 0, 22_000);
    assertThat(estimator.getResumeMsByTier()).containsValue(2000L);
  }

  @Test
  void learnsNoDelayFromCancellingThePreviousControllersSuspension() {
    DelayEstimator estimator = createDelayEstimator();
    estimator.observeWorkers(createWorkers(1, PoolState.SUSPENDING, 1000), 1000, 1000);
    estimator.observeWorkers(createWorkers(1, PoolState.RESUMING, 2000), 1000, 2000);
    estimator.observeWorkers(createWorkers(1, PoolState.HOT, 2250), 1000, 2250);
    assertThat(estimator.getResumeMsByTier()).isEmpty();
  }

  @Test
  void neitherLearnsFromNorFailsAResumeThatWaitsForASuspension() {
    DelayEstimator estimator = createDelayEstimator();
    estimator.observeWorkers(createWorkers(1, PoolState.SUSPENDING, 1000), 0, 16_000);
    List<PoolWorker> resuming = createWorkers(3, PoolState.RESUMING, 2000);
    estimator.observeWorkers(resuming, 0, 16_000);
    estimator.observeWorkers(
        List.of(resuming.get(0), resuming.get(1), new PoolWorker("w2", PoolState.HOT, 12_000)),
        0,
        16_000);
    assertThat(estimator.isOvertaken(resuming.get(0))).isFalse();
    assertThat(estimator.isOvertaken(resuming.get(1))).isTrue();
    estimator.observeWorkers(createWorkers(1, PoolState.HOT, 70_000), 0, 16_000);
    assertThat(estimator.getResumeMsByTier()).isEmpty();
  }

  @Test
  void assumesTheMeasuredMeanForUnmeasuredWorkers() {
    WorkerRateEstimator estimator = new WorkerRateEstimator(1000);
    estimator.addReports(
        List.of(
            new WorkerThroughput("w0", 1000, 75_000, 2000),
            new WorkerThroughput("w1", 900, 67_500, 1000)),
        createWorkers(3, PoolState.HOT, 0));
    assertThat(estimator.getRate("w0")).isEqualTo(500);
    assertThat(estimator.getRate("w2")).isEqualTo(700);
  }

  @Test
  void learnsNoRateFromSingleMessages() {
    WorkerRateEstimator estimator = new WorkerRateEstimator(1000);
    estimator.addReports(
        Collections.nCopies(500, new WorkerThroughput("w0", 1, 75, 20)),
        createWorkers(1, PoolState.HOT, 0));
    assertThat(estimator.getRate("w0")).isEqualTo(1000);
  }

  @Test
  void learnsTheResumeDelayAndFailureShare() {
    DelayEstimator estimator = createDelayEstimator();
    estimator.observeWorkers(createWorkers(500, PoolState.RESUMING, 1000), 0, 16_000);
    estimator.observeWorkers(createWorkers(475, PoolState.HOT, 16_000), 0, 16_000);
    assertThat(estimator.getResumeMsByTier()).containsEntry("warm", 15_000L);
    assertThat(estimator.getColdStartMs()).isEqualTo(60_000);
    assertThat(estimator.getResumeFailureShare()).isCloseTo(0.05, within(0.01));
  }

  @Test
  void ignoresStartsThatBeganUnderThePreviousController() {
    DelayEstimator estimator = createDelayEstimator();
    estimator.observeWorkers(createWorkers(10, PoolState.STARTING, 0), 0, 16_000);
    estimator.observeWorkers(createWorkers(10, PoolState.HOT, 2000), 0, 16_000);
    assertThat(estimator.getColdStartMs()).isEqualTo(60_000);
  }

  @Test
  void ignoresResumesThatSpanAPauseOfTheController() {
    DelayEstimator estimator = createDelayEstimator();
    estimator.observeWorkers(createWorkers(10, PoolState.RESUMING, 1000), 0, 16_000);
    estimator.observeWorkers(createWorkers(10, PoolState.HOT, 54_000), 54_000, 16_000);
    assertThat(estimator.getResumeMsByTier()).isEmpty();
  }

  @Test
  void shortensTheRampAtOnceAndRestoresItOnlyWithTime() {
    RampEstimator estimator = new RampEstimator(10_000);
    estimator.recordRise(0.2, 5000);
    assertThat(estimator.getRampMs()).isEqualTo(10_000);
    estimator.recordRise(1, 5000);
    assertThat(estimator.getRampMs()).isEqualTo(5000);
    estimator.recordRise(0.2, 5000);
    assertThat(estimator.getRampMs()).isEqualTo(5000);
    estimator.advanceTime(Duration.ofDays(28).toMillis());
    assertThat(estimator.getRampMs()).isEqualTo(7500);
  }
}
