package dev.headstart.simulator.backtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.simulator.backtest.BacktestRow.Information;
import dev.headstart.simulator.calibration.Calibrator;
import dev.headstart.simulator.policy.PolicyKind;
import dev.headstart.simulator.traffic.Workload;
import dev.headstart.workload.generator.Scenario;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BacktestTest {
  private static Workload createNight(Scenario scenario, long seed) {
    return Workload.fromPlan(scenario.createPlan(seed), 1);
  }

  @Test
  void rivalTrainedWithoutBurstsMissesOneAndIsRetunedToHoldAll() {
    List<Workload> scoredNights = new ArrayList<>();
    LongStream.rangeClosed(2, 5)
        .forEach(seed -> scoredNights.add(createNight(Scenario.STEADY, seed)));
    scoredNights.add(createNight(Scenario.HOT_KEY, 6));
    Fold fold = new Fold(List.of(createNight(Scenario.STEADY, 1)), scoredNights);
    List<BacktestRow> rows = new ArrayList<>();

    new Backtest(List.of(fold), HeadstartConfig.DEFAULTS, 2)
        .comparePolicies(List.of(PolicyKind.HPA), true, rows::add);

    assertThat(rows.subList(1, rows.size()))
        .extracting(BacktestRow::information, BacktestRow::countHeldNights)
        .containsExactly(tuple(Information.MATCHED, 5L), tuple(Information.HINDSIGHT, 5L));
    assertThat(rows.get(0).nights().get(4).outcome().contractHeld()).isFalse();
    assertThat(rows.get(2).computeMeanShare())
        .isStrictlyBetween(rows.get(0).computeMeanShare(), rows.get(1).computeMeanShare());
  }

  @Test
  void signalIsScoredAtItsDefaultsAndCalibrated() {
    Workload training = createNight(Scenario.HOT_KEY, 1);
    Fold fold = new Fold(List.of(training), List.of(createNight(Scenario.HOT_KEY, 2)));
    List<BacktestRow> rows = new ArrayList<>();

    new Backtest(List.of(fold), HeadstartConfig.DEFAULTS, 2)
        .comparePolicies(List.of(PolicyKind.SIGNAL), false, rows::add);

    assertThat(rows)
        .extracting(row -> row.nights().get(0).outcome().trial().config())
        .containsExactly(
            HeadstartConfig.DEFAULTS,
            Calibrator.calibrate(List.of(training), HeadstartConfig.DEFAULTS, Set.of(), 2)
                .getConfig());
  }

  @Test
  void leaveOneOutNeverTrainsOnTheScoredNight() {
    Workload first = createNight(Scenario.STEADY, 1);
    Workload second = createNight(Scenario.STEADY, 2);
    assertThat(Fold.leaveOneOut(List.of(first, second)))
        .containsExactly(
            new Fold(List.of(second), List.of(first)), new Fold(List.of(first), List.of(second)));
  }
}
