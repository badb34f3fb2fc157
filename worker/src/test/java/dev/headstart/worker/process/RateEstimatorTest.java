package dev.headstart.worker.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RateEstimatorTest {
  private final RateEstimator rate = new RateEstimator(1000);

  @Test
  void followsASlowdownAfterOneTask() {
    rate.recordTask(50, 1_000_000_000);

    assertThat(rate.getRatePerSecond()).isBetween(50.0, 200.0);
  }

  @Test
  void recoversFromAPauseThroughSingleMessageTasks() {
    rate.recordTask(50, 15_000_000_000L);
    IntStream.range(0, 50).forEach(task -> rate.recordTask(1, 1_000_000));

    assertThat(rate.getRatePerSecond()).isBetween(500.0, 1000.0);
  }

  @Test
  void replacesTheCalibrationRateAfterOneTask() {
    rate.recordTask(10, 40_000_000);

    assertThat(rate.getRatePerSecond()).isBetween(250.0, 350.0);
  }

  @Test
  void isNotInflatedByATaskThatTakesAlmostNoTime() {
    IntStream.range(0, 100).forEach(task -> rate.recordTask(50, 50_000_000));
    rate.recordTask(20, 50_000);

    assertThat(rate.getRatePerSecond()).isBetween(1000.0, 1100.0);
  }

  @Test
  void barelyMovesAnEstablishedRateAfterOneShortTask() {
    IntStream.range(0, 100).forEach(task -> rate.recordTask(50, 50_000_000));
    rate.recordTask(10, 40_000_000);

    assertThat(rate.getRatePerSecond()).isBetween(900.0, 1000.0);
  }
}
