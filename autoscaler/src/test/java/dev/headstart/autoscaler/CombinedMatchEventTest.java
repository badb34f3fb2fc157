package dev.headstart.autoscaler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.autoscaler.forecast.Phase;
import dev.headstart.core.config.HeadstartConfig;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CombinedMatchEventTest {
  @ParameterizedTest
  @CsvSource({"0, QUIET", "4, ALERT"})
  void hedgesAnUnknownMatchsGoalWhileSmallMatchesAreCombined(
      double combinedRate, Phase expectedPhase) {
    AutoscalerDriver driver = new AutoscalerDriver(HeadstartConfig.DEFAULTS);
    driver.combinedRate = combinedRate;
    driver.sendEvent("m1", "half_time");
    driver.runSeconds(10);

    driver.sendEvent("small", "goal");

    assertThat(driver.runSeconds(1)).isEqualTo(expectedPhase);
  }
}
