package dev.headstart.autoscaler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.headstart.autoscaler.pool.PoolState;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.message.MatchEventType;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The worker rate with which a new cluster plans its first burst. */
class FirstBurstTest {
  private static AutoscalerDriver startCluster(String configuredRate, double measuredRate) {
    AutoscalerDriver driver =
        new AutoscalerDriver(
            HeadstartConfig.DEFAULTS.with("autoscaler.worker_rate", configuredRate));
    driver.workerRate = measuredRate;
    driver.runSeconds(120);
    return driver;
  }

  private static long countWorkersAfterGoal(AutoscalerDriver driver) {
    driver.sendEvent(MatchEventType.GOAL);
    driver.runSeconds(20);
    return driver.countWorkers(PoolState.HOT);
  }

  @Test
  void fewLightlyLoadedWorkersDoNotReduceTheWorkersThatResume() {
    AutoscalerDriver driver = startCluster("7000/s", 9600);
    driver.failOver();

    assertThat(countWorkersAfterGoal(driver))
        .isEqualTo(countWorkersAfterGoal(startCluster("7000/s", 7000)));
  }

  @Test
  @ExpectedToFail(
      value = "Without a plausible configured rate, nothing bounds the rate under load",
      withExceptions = AssertionError.class)
  void fewLightlyLoadedWorkersDoNotReduceThemWhenTheRateIsNotConfigured() {
    assertThat(countWorkersAfterGoal(startCluster("1000/s", 9600)))
        .isGreaterThanOrEqualTo(countWorkersAfterGoal(startCluster("7000/s", 7000)));
  }

  @Test
  void fewLightlyLoadedWorkersRevealALowerRate() {
    assertThat(startCluster("7000/s", 5000).getState().learned().workerRate())
        .isCloseTo(5000, withinPercentage(1));
  }

  @Test
  void higherRateCountsOnceABurstHasShownIt() {
    AutoscalerDriver driver = startCluster("7000/s", 9600);
    driver.sendEvent(MatchEventType.GOAL);
    driver.runSeconds(20);

    driver.runBurst();
    driver.failOver();
    driver.runSeconds(60);

    assertThat(driver.getState().learned().workerRate()).isCloseTo(9600, withinPercentage(1));
  }
}
