package dev.headstart.autoscaler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.core.config.HeadstartConfig;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The match m1 has 40,000 messages a second, and m2 has 1,000. */
class AudienceHedgeTest {
  private static final HeadstartConfig BOUNDED =
      HeadstartConfig.DEFAULTS.with("autoscaler.max_burst_ratio", "45");

  @Test
  void theRatioBoundsTheHedgeOfASmallMatch() {
    assertThat(measureHedge(BOUNDED, List.of(), "m2")).isLessThanOrEqualTo(45_000);
    assertThat(measureHedge(HeadstartConfig.DEFAULTS, List.of(), "m2")).isGreaterThan(200_000);
  }

  @Test
  void theRatioLeavesTheHedgeOfALargeMatch() {
    assertThat(measureHedge(BOUNDED, List.of(), "m1"))
        .isEqualTo(measureHedge(HeadstartConfig.DEFAULTS, List.of(), "m1"));
  }

  @Test
  void anExpectedPeakBoundsOnlyTheHedgeOfItsOwnMatch() {
    List<RuntimeSettings.Fixture> fixtures = List.of(createFixture(20_000), createOpenFixture());

    assertThat(measureHedge(HeadstartConfig.DEFAULTS, fixtures, "m2")).isLessThanOrEqualTo(20_000);
    assertThat(measureHedge(HeadstartConfig.DEFAULTS, fixtures, "m1")).isGreaterThan(200_000);
  }

  @Test
  void anExpectedPeakBelowTheCurrentRateBoundsNothing() {
    assertThat(
            measureHedge(
                HeadstartConfig.DEFAULTS, List.of(createFixture(500), createOpenFixture()), "m2"))
        .isGreaterThan(200_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "0", "-3"})
  void rejectsARatioThatAllowsNoBurst(String ratio) {
    assertThatThrownBy(() -> HeadstartConfig.DEFAULTS.with("autoscaler.max_burst_ratio", ratio))
        .hasMessageContaining("max_burst_ratio");
  }

  /** Both fixtures began an hour ago, so that no kickoff is covered. */
  private static RuntimeSettings.Fixture createFixture(double expectedPeak) {
    return new RuntimeSettings.Fixture("m2", -3_600_000, 3_600_000, expectedPeak);
  }

  private static RuntimeSettings.Fixture createOpenFixture() {
    return new RuntimeSettings.Fixture("m1", -3_600_000, 3_600_000, 0);
  }

  /** Returns the hot capacity that a goal of {@code match} has added after 30 s. */
  private static double measureHedge(
      HeadstartConfig config, List<RuntimeSettings.Fixture> fixtures, String match) {
    AutoscalerDriver driver = new AutoscalerDriver(config);
    driver.settings = new RuntimeSettings(null, fixtures, null);
    driver.secondMatchRate = 1000;
    driver.runSeconds(120);
    double quietCapacity = driver.decision.inputs().targetHotCapacity();
    driver.sendEvent(match, "goal");
    driver.runSeconds(30);
    return driver.decision.inputs().targetHotCapacity() - quietCapacity;
  }
}
