package dev.headstart.autoscaler.feedback;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.headstart.autoscaler.pool.PoolState;
import dev.headstart.autoscaler.pool.PoolWorker;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The effect of text length on a fleet of 40 hot workers and one warm worker. */
class WorkerRateEstimatorTest {
  private static final List<PoolWorker> WORKERS =
      IntStream.rangeClosed(0, 40)
          .mapToObj(index -> new PoolWorker("w" + index, PoolState.HOT, 0))
          .toList();
  private static final String WARM_WORKER_ID = "w40";

  private final WorkerRateEstimator estimator = new WorkerRateEstimator(1000);

  private void reportSeconds(int durationS, int hotCount, double rate, int textBytes) {
    List<WorkerThroughput> reports =
        WORKERS.stream()
            .limit(hotCount)
            .map(worker -> new WorkerThroughput(worker.id(), rate, rate * textBytes, 1000))
            .toList();
    for (int second = 0; second < durationS; second++) {
      estimator.addReports(reports, WORKERS);
    }
  }

  @Test
  void shortTextsDoNotRaiseTheConfiguredRate() {
    reportSeconds(300, 40, 4000, 3);
    assertThat(estimator.getMeanRate()).isCloseTo(1000, withinPercentage(1));
    assertThat(estimator.getShortTextSpeedup()).isCloseTo(4, withinPercentage(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 75})
  void shortTextsDoNotRaiseARateMeasuredOnOrdinaryTexts(int ordinaryTextBytes) {
    reportSeconds(30, 40, 500, ordinaryTextBytes);
    reportSeconds(300, 41, 2000, 3);
    assertThat(estimator.getRate("w0")).isCloseTo(500, withinPercentage(1));
    assertThat(estimator.getRate(WARM_WORKER_ID)).isCloseTo(500, withinPercentage(1));
  }

  @Test
  void shortTextsDoNotRaiseARestoredRate() {
    estimator.restoreMeanRate(500);
    reportSeconds(300, 40, 2000, 3);
    assertThat(estimator.getMeanRate()).isCloseTo(500, withinPercentage(1));
  }

  @Test
  void shortTextsDoNotRaiseARateMeasuredOnLongTexts() {
    reportSeconds(30, 40, 250, 155);
    reportSeconds(300, 40, 2000, 3);
    assertThat(estimator.getMeanRate()).isCloseTo(500, withinPercentage(1));
  }

  @Test
  void workerThatScoresOnlyShortTextsIsRatedAgainstMeasuredWorkers() {
    reportSeconds(30, 1, 1000, 75);
    estimator.addReports(
        List.of(
            new WorkerThroughput("w1", 2600, 2600 * 30, 1000),
            new WorkerThroughput("w0", 2000, 2000 * 30, 1000)),
        WORKERS);
    assertThat(estimator.getRate("w1")).isCloseTo(1300, withinPercentage(1));
  }

  @Test
  void shortTextsRevealASlowWorker() {
    reportSeconds(30, 40, 600, 3);
    assertThat(estimator.getMeanRate()).isCloseTo(600, withinPercentage(1));
  }

  @Test
  void longTextsLowerTheRateOfWarmWorkersUntilTheyEnd() {
    reportSeconds(30, 41, 1000, 75);
    reportSeconds(2, 40, 400, 220);
    assertThat(estimator.getRate(WARM_WORKER_ID)).isCloseTo(400, withinPercentage(5));
    reportSeconds(2, 40, 1000, 75);
    assertThat(estimator.getRate(WARM_WORKER_ID)).isCloseTo(1000, withinPercentage(5));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 35, 500})
  void lengthHasNoEffectOnAScorerWithAFixedCost(int textBytes) {
    reportSeconds(30, 40, 1300, 75);
    reportSeconds(300, 40, 1300, textBytes);
    assertThat(estimator.getMeanRate()).isCloseTo(1300, withinPercentage(1));
    assertThat(estimator.getShortTextSpeedup()).isCloseTo(1, withinPercentage(1));
  }

  @Test
  void standbyThatMeasuredLongTextsRestoresTheSavedRate() {
    reportSeconds(30, 40, 250, 315);
    double savedRate = estimator.getMeanRate();

    estimator.restoreMeanRate(savedRate);

    assertThat(estimator.getMeanRate()).isCloseTo(savedRate, withinPercentage(1));
  }
}
