package dev.headstart.simulator.calibration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.report.GroundTruth;
import dev.headstart.simulator.Outcome;
import dev.headstart.simulator.Simulator;
import dev.headstart.simulator.Trial;
import dev.headstart.simulator.traffic.Workload;
import dev.headstart.workload.generator.Scenario;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class CalibratorTest {
  private static Workload createNight(Scenario scenario, long seed) {
    return Workload.fromPlan(scenario.createPlan(seed), 1);
  }

  private static Calibration calibrateNights(Scenario scenario) {
    return calibrateNights(scenario, Set.of());
  }

  private static Calibration calibrateNights(Scenario scenario, Set<Calibrator.Limit> limits) {
    return Calibrator.calibrate(
        List.of(createNight(scenario, 1), createNight(scenario, 2), createNight(scenario, 4)),
        HeadstartConfig.DEFAULTS,
        limits,
        2);
  }

  private static Outcome runUnseenNight(Scenario scenario, HeadstartConfig config) {
    return Simulator.runTrial(createNight(scenario, 3), Trial.ofConfiguredPolicy(config));
  }

  @Test
  void findsEachBurstInThePreviousOnesDecay() {
    Workload night = createNight(Scenario.BACK_TO_BACK, 1);
    List<GroundTruth.Burst> expectedBursts = night.getTruth().orElseThrow().bursts();
    assertThat(NightScanner.scanNight(night.asRecording(), HeadstartConfig.DEFAULTS).bursts())
        .zipSatisfy(
            expectedBursts,
            (found, expected) -> {
              assertThat(found.match()).isEqualTo(expected.match());
              assertThat(found.onsetS() * 1000L).isCloseTo(expected.onsetMs(), within(2000L));
              assertThat(found.peakS() * 1000L).isCloseTo(expected.peakMs(), within(4000L));
            });
  }

  @Test
  @Tag("long")
  void savesOnAnUnseenNightWhereEveryRampIsShallow() {
    Calibration calibration =
        calibrateNights(Scenario.REPEATED_BURSTS, Set.of(Calibrator.Limit.LEADS));
    Outcome calibrated = runUnseenNight(Scenario.REPEATED_BURSTS, calibration.getConfig());
    Outcome defaults = runUnseenNight(Scenario.REPEATED_BURSTS, HeadstartConfig.DEFAULTS);
    assertThat(calibrated.contractHeld()).isTrue();
    assertThat(calibrated.getCoreSeconds()).isLessThan(0.99 * defaults.getCoreSeconds());
    assertThat(CalibrationReport.formatReport(calibration))
        .contains(
            "bursts: 12, of which 12 had a warning",
            "min_ramp: ",
            "% less",
            "3 held",
            "would save");
    assertThat(calibration.getConfig().autoscaler().maxPeak()).isEmpty();
  }

  @Test
  @Tag("long")
  void holdsASteeperBurstThanAnyRecordedOne() {
    HeadstartConfig config = calibrateNights(Scenario.REPEATED_BURSTS).getConfig();

    assertThat(runUnseenNight(Scenario.STEEPEST_BURST, config).contractHeld()).isTrue();
    assertThat(runUnseenNight(Scenario.LONG_WARNING, config).contractHeld())
        .as("a longer lead than any recorded one")
        .isTrue();
  }

  @Test
  @Tag("long")
  @ExpectedToFail(
      value = "Limit.LEADS ends an alert before the onset of a burst with a longer lead",
      withExceptions = AssertionError.class)
  void holdsALongerLeadThanAnyRecordedOneAfterLimitingLeads() {
    HeadstartConfig config =
        calibrateNights(Scenario.REPEATED_BURSTS, Set.of(Calibrator.Limit.LEADS)).getConfig();

    assertThat(runUnseenNight(Scenario.LONG_WARNING, config).contractHeld()).isTrue();
  }

  @Test
  @Tag("long")
  void addsCoverAndKeepsTheSignalsAfterAFewUnwarnedBursts() {
    HeadstartConfig config = calibrateNights(Scenario.UNWARNED).getConfig();
    assertThat(config.autoscaler().policy()).isEqualTo(AutoscalerConfig.Policy.SIGNAL);
    assertThat(config.autoscaler().signals()).isEqualTo(AutoscalerConfig.DEFAULTS.signals());
    assertThat(runUnseenNight(Scenario.UNWARNED, config).totals().countLateOrRefused()).isZero();
  }

  @Test
  void changesNothingAfterTooFewBursts() {
    Calibration calibration = calibrateNights(Scenario.DEMO);
    assertThat(calibration.getConfig()).isEqualTo(HeadstartConfig.DEFAULTS);
    assertThat(CalibrationReport.formatReport(calibration)).contains("at least 8 recorded bursts");
  }

  @Test
  void namesANightThatNoSettingHolds() {
    Calibration calibration =
        Calibrator.calibrate(
            List.of(createNight(Scenario.DEMO, 1)),
            HeadstartConfig.DEFAULTS.with("autoscaler.max_workers", "100"),
            Set.of(),
            1);
    assertThat(calibration.holdsEveryNight()).isFalse();
    assertThat(CalibrationReport.formatReport(calibration)).contains("on a night like demo");
  }
}
