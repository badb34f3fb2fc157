package dev.headstart.simulator.calibration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.config.HeadstartConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LimitEstimatorTest {
  private final List<RecordedBurst> bursts = new ArrayList<>();
  private final List<RecordedWarning> warnings = new ArrayList<>();
  private int nowS;

  @Test
  void disablesASignalOnlyAfterManyFalseAlarmsAndEnablesAUsefulEvent() {
    for (int index = 0; index < 8; index++) {
      addWarning("var_review", 0, 0);
      addWarning(index < 3 ? "full_time" : "goal", 0, 0);
      addBurst(20, 600_000);
    }
    addWarning("red_card", 0, 0);
    assertThat(estimateLimits().signals().warningEvents())
        .contains("goal", "red_card", "full_time")
        .doesNotContain("var_review");
  }

  @Test
  void keepsAnEventNameWithYamlSyntax() {
    addWarning("goal, header #2", 0, 0);
    addBurst(20, 600_000);

    assertThat(
            LimitEstimator.applySignals(
                    HeadstartConfig.DEFAULTS, Set.of("goal, header #2"), List.of(), Narrowing.NONE)
                .autoscaler()
                .signals()
                .warningEvents())
        .containsExactly("goal, header #2");
  }

  @Test
  void extendsALimitAfterOneBurstButShortensItOnlyAfterMany() {
    for (int index = 0; index < 8; index++) {
      assertThat(estimateLimits()).isEqualTo(AutoscalerConfig.DEFAULTS);
      addWarning("goal", 0, 0);
      addBurst(25, 200_000);
    }
    assertThat(getLongestOnsetLeadS()).isBetween(26L, 40L);
    addWarning("goal", 0, 0);
    addBurst(120, 200_000);
    assertThat(getLongestOnsetLeadS()).isGreaterThan(130);
  }

  @Test
  void widensThePeakMarginWithTheSpreadOfTheLargestPeaks() {
    for (int index = 0; index < 8; index++) {
      addBurst(200, 100_000);
    }
    assertThat(estimateLimits().maxPeak().orElseThrow().perSecond()).isEqualTo(130_000);
    addBurst(200, 200_000);
    addBurst(200, 150_000);
    assertThat(estimateLimits().maxPeak().orElseThrow().perSecond())
        .isBetween(340_000.0, 350_000.0);
  }

  @Test
  void learnsThatRealTextWarningsAreStrongAndLastUntilTheOnset() {
    for (int index = 0; index < 8; index++) {
      addWarning(RecordedWarning.KEYWORD, 40, 0.45);
      addBurst(35, 600_000);
    }
    assertThat(estimateLimits().signals().warningShare()).isBetween(0.2, 0.3);
    assertThat(estimateLimits().signals().maxSilence()).isPresent();
    assertThat(estimateLimits(Narrowing.NONE).signals())
        .isEqualTo(AutoscalerConfig.DEFAULTS.signals());

    addWarning(RecordedWarning.KEYWORD, 8, 0.12);
    addBurst(70, 600_000);
    assertThat(estimateLimits().signals()).isEqualTo(AutoscalerConfig.DEFAULTS.signals());
  }

  @Test
  void givesASignalThatWarnsEarlierItsOwnLead() {
    for (int index = 0; index < 16; index++) {
      addWarning(index % 2 == 0 ? "goal" : "penalty", 0, 0);
      addBurst(index % 2 == 0 ? 15 : 60, 600_000);
    }

    assertThat(estimateLimits().getExtraLeadMs("goal")).isZero();
    assertThat(estimateLimits().getExtraLeadMs("penalty")).isBetween(30_000L, 45_000L);
  }

  @Test
  void keepsTheRiseTimeOfSmallBurstsForABurstAtTheCeiling() {
    for (int index = 0; index < 8; index++) {
      addWarning("goal", 0, 0);
      addBurst(25, 150_000);
    }
    Set<String> signals = Set.of("goal");
    List<WarnedBurst> warned =
        new SignalEvidence(
                List.of(new RecordedNight(bursts, warnings, 0)), AutoscalerConfig.DEFAULTS)
            .listBursts(signals);

    assertThat(
            LimitEstimator.applySignals(
                    HeadstartConfig.DEFAULTS, signals, warned, Narrowing.ALL_LEADS)
                .autoscaler()
                .minLead()
                .toSeconds())
        .isLessThanOrEqualTo(25 + 15);
  }

  @Test
  void keepsEveryConfiguredLeadUnlessLeadsMayBeNarrowed() {
    for (int index = 0; index < 16; index++) {
      addWarning(index % 2 == 0 ? "goal" : RecordedWarning.KEYWORD, 60, 0.1);
      addBurst(index % 2 == 0 ? 35 : 60, 600_000);
    }

    AutoscalerConfig config = estimateLimits(Narrowing.NONE);

    assertThat(config.minLead()).hasSeconds(30);
    assertThat(config.maxRamp()).hasSeconds(20);
    assertThat(config.maxLead().minus(config.getShortestRise())).hasSeconds(80);
    assertThat(config.signalLeads()).isEmpty();
    assertThat(config.signals().maxSilence()).isEmpty();
    assertThat(config).isEqualTo(AutoscalerConfig.DEFAULTS);
    assertThat(estimateLimits(Narrowing.ALL_LEADS).minRamp())
        .as("the recorded duration of a ramp")
        .hasSeconds(15);
    assertThat(estimateLimits(Narrowing.ALL_LEADS).minLead().toSeconds()).isGreaterThan(40);
  }

  @Test
  void keepsKeywordsAlthoughAnEventAlsoAnnouncedEveryBurst() {
    for (int index = 0; index < 20; index++) {
      for (int decoy = 0; decoy < 5; decoy++) {
        addWarning(RecordedWarning.KEYWORD, 9, 0.1);
      }
      addWarning("goal", 0, 0);
      warnings.add(new RecordedWarning("m1", RecordedWarning.KEYWORD, nowS, nowS + 9, true, 0.1));
      addBurst(35, 600_000);
    }

    assertThat(estimateLimits().signals().keywordVelocity()).isTrue();
  }

  @Test
  void disablesARareSentimentTogetherWithKeywordsThatPrecedeNoBurst() {
    for (int index = 0; index < 8; index++) {
      addWarning(RecordedWarning.KEYWORD, 9, 0.1);
      addWarning("goal", 0, 0);
      addBurst(20, 600_000);
    }

    assertThat(estimateLimits().signals().keywordVelocity()).isFalse();
    assertThat(estimateLimits().signals().sentiment()).isFalse();
  }

  @Test
  void disablesNoSignalWithoutBursts() {
    for (int index = 0; index < 20; index++) {
      addWarning("goal", 0, 0);
    }

    assertThat(estimateLimits().signals()).isEqualTo(AutoscalerConfig.DEFAULTS.signals());
  }

  @Test
  void shortensAConfiguredSignalLeadThatTheBurstsContradict() {
    for (int index = 0; index < 8; index++) {
      addWarning("goal", 0, 0);
      addBurst(index == 0 ? 70 : 20, 600_000);
    }
    HeadstartConfig config =
        HeadstartConfig.DEFAULTS.with("autoscaler.signal_leads", "{goal: 70s}");
    Set<String> signals = Set.of("goal");
    List<WarnedBurst> warned =
        new SignalEvidence(List.of(new RecordedNight(bursts, warnings, 0)), config.autoscaler())
            .listBursts(signals);

    AutoscalerConfig calibrated =
        LimitEstimator.applySignals(config, signals, warned, Narrowing.ALL_LEADS).autoscaler();

    assertThat(calibrated.minLead().plusMillis(calibrated.getExtraLeadMs("goal")).toSeconds())
        .isLessThanOrEqualTo(20 + 15);
  }

  @Test
  void stillHedgesABriefWarningWithTheLongestLeadAfterManyLastingOnes() {
    for (int index = 0; index < 16; index++) {
      addWarning(RecordedWarning.KEYWORD, 40, 0.1);
      addBurst(35, 600_000);
    }

    // A warning of 8 s, whose burst begins 80 s after its start.
    assertThat(estimateLimits(Narrowing.NONE).signals().maxSilence().stream())
        .allSatisfy(maxSilence -> assertThat(maxSilence.toSeconds()).isGreaterThanOrEqualTo(72));
  }

  @Test
  void limitsALeftoverSignalLeadToANarrowedMaxLead() {
    for (int index = 0; index < 16; index++) {
      addWarning("goal", 0, 0);
      addBurst(20, 600_000);
    }
    HeadstartConfig config =
        HeadstartConfig.DEFAULTS.with("autoscaler.signal_leads", "{penalty: 80s}");
    Set<String> signals = Set.of("goal", "penalty");
    List<WarnedBurst> warned =
        new SignalEvidence(List.of(new RecordedNight(bursts, warnings, 0)), config.autoscaler())
            .listBursts(signals);

    AutoscalerConfig calibrated =
        LimitEstimator.applySignals(config, signals, warned, Narrowing.ALL_LEADS).autoscaler();

    assertThat(calibrated.maxLead().toSeconds()).isLessThan(80);
    assertThat(calibrated.signalLeads()).containsEntry("penalty", calibrated.maxLead());
  }

  private long getLongestOnsetLeadS() {
    return estimateLimits().maxLead().minus(estimateLimits().getShortestRise()).toSeconds();
  }

  private void addWarning(String signal, int durationS, double share) {
    nowS += 300;
    warnings.add(new RecordedWarning("m1", signal, nowS, nowS + durationS, true, share));
  }

  private void addBurst(int leadS, double peakRate) {
    nowS += leadS;
    bursts.add(new RecordedBurst("m1", 0, nowS, nowS + 15, peakRate, peakRate / 3));
  }

  private AutoscalerConfig estimateLimits() {
    return estimateLimits(Narrowing.ALL_LEADS);
  }

  private AutoscalerConfig estimateLimits(Narrowing narrowing) {
    List<RecordedNight> nights = List.of(new RecordedNight(bursts, warnings, 0));
    SignalEvidence evidence = new SignalEvidence(nights, AutoscalerConfig.DEFAULTS);
    Set<String> signals = evidence.selectSignals();
    HeadstartConfig config = LimitEstimator.applyPeak(HeadstartConfig.DEFAULTS, nights);
    return LimitEstimator.applySignals(config, signals, evidence.listBursts(signals), narrowing)
        .autoscaler();
  }
}
