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
}
