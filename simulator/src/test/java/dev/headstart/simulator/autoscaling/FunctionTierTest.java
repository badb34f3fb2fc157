package dev.headstart.simulator.autoscaling;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.report.Report;
import dev.headstart.simulator.Simulator;
import dev.headstart.simulator.Trial;
import dev.headstart.simulator.traffic.Workload;
import dev.headstart.workload.generator.PlanningNight;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The production autoscaler with a function tier, on 30 minutes with three bursts. */
class FunctionTierTest {
  private static final int DURATION_S = 1800;
  private static final int FALLBACK_END_S = 180;
  private static final Workload NIGHT =
      Workload.fromPlan(new PlanningNight(DURATION_S, 40_000, 600_000, 3, 4).createPlan(), 1);
  private static final HeadstartConfig WITHOUT_POOL =
      HeadstartConfig.DEFAULTS.with("autoscaler.max_warm_workers", "0");
  private static final HeadstartConfig FUNCTIONS = WITHOUT_POOL.with("functions.kind", "http");

  @Test
  void machinesCarryTheBaseLoadAndFunctionsTheBursts() {
    Report report = simulateNight(FUNCTIONS);

    assertThat(report.contractHeld()).isTrue();
    assertThat(report.timeline()).allSatisfy(row -> assertThat(row.hot()).isBetween(38, 50));
    Report.Cost cost = report.cost();
    assertThat(cost.coreSeconds())
        .isCloseTo(cost.hot() + cost.starting() + cost.broker() + cost.functions(), within(1e-6))
        .isLessThan(0.3 * simulateNight(WITHOUT_POOL).cost().coreSeconds());
    double overflowSeconds = (report.totals().offered() - 1000 * cost.hot()) / 1000;
    assertThat(cost.functions()).isGreaterThan(2.5 * 1.2 * overflowSeconds);
    assertThat(report.costByReason()).containsEntry("functions", cost.functions());
  }

  @Test
  void billingPerInstanceStartsInstancesOnlyForAlerts() {
    Report report = simulateNight(FUNCTIONS.with("functions.billing", "instance"));

    assertThat(report.contractHeld()).isTrue();
    assertThat(report.cost().coreSeconds())
        .isBetween(
            simulateNight(FUNCTIONS).cost().coreSeconds(),
            0.7 * simulateNight(WITHOUT_POOL).cost().coreSeconds());
  }

  @Test
  void holdsTheWholeReserveWithoutSignals() {
    Report report = simulateNight(FUNCTIONS.with("autoscaler.policy", "feedback"));

    assertThat(report.contractHeld()).isTrue();
    assertThat(report.cost().coreSeconds())
        .isCloseTo(simulateNight(FUNCTIONS).cost().coreSeconds(), withinPercentage(2));
  }

  @Test
  void throttlingDoesNotLengthenTheKeepAliveCalls() {
    Workload quiet =
        Workload.fromPlan(new PlanningNight(DURATION_S, 40_000, 600_000, 0, 0).createPlan(), 1);
    HeadstartConfig config = FUNCTIONS.with("simulation.functions.max_instances", "240");

    Report report = Simulator.createReport(quiet, Trial.ofConfiguredPolicy(config));

    // The opening starts, and at most three rounds of 100 ms for 240 instances every 10 s.
    assertThat(report.cost().functions())
        .isLessThan(2.5 * (708 * 5 + 3 * 240 * DURATION_S / 100.0));
  }

  @Test
  void prefersAPoolThatIsCheaper() {
    HeadstartConfig pool =
        HeadstartConfig.DEFAULTS.with("autoscaler.resume", "1s").with("prices.warm", "0.005");

    Report report = simulateNight(pool.with("functions.kind", "lambda"));

    assertThat(report.contractHeld()).isTrue();
    assertThat(report.cost().coreSeconds())
        .isCloseTo(simulateNight(pool).cost().coreSeconds(), withinPercentage(2));
  }

  @Test
  void poolHoldsWhatMaxInstancesCannot() {
    Report report =
        simulateNight(
            HeadstartConfig.DEFAULTS.with("functions", "{kind: http, max_instances: 360}"));

    assertThat(report.contractHeld()).isTrue();
    assertThat(report.timeline())
        .allSatisfy(row -> assertThat(row.hot() + row.starting() + row.warm()).isBetween(320, 345));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "request; {max_instances: 240}; 430",
        "request; {refuses_starts: true, reclaim_time: 20s}; 630",
        "request; {start: 40s, reclaim_time: 20s}; 630",
        "request; {lifetime: 5s}; 630",
        "instance; {max_instances: 240}; 430",
        "instance; {refuses_starts: true}; 630",
        "instance; {start: 40s}; 630"
      })
  void fallsBackToMachinesBeforeTheFirstBurst(String billing, String faults, int machineCount) {
    Report report =
        simulateNight(
            FUNCTIONS.with("functions.billing", billing).with("simulation.functions", faults));

    assertThat(report.contractHeld()).isTrue();
    assertThat(report.timeline().subList(FALLBACK_END_S, DURATION_S))
        .allSatisfy(row -> assertThat(row.hot()).isCloseTo(machineCount, within(16)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"request", "instance"})
  void holdsTheContractWithStartsTwiceAsSlow(String billing) {
    HeadstartConfig config =
        FUNCTIONS.with("functions.billing", billing).with("simulation.functions.start", "10s");

    assertThat(simulateNight(config).contractHeld()).isTrue();
  }

  @Test
  void warningRestartsReclaimedInstancesBeforeItsBurst() {
    long warningMs = NIGHT.listBursts().get(0).warningMs();
    // The next keep-alive round would come only after the burst.
    HeadstartConfig config =
        FUNCTIONS
            .with("functions", "{keep_alive: 90s, idle_timeout: 120s}")
            .with("simulation.functions.reclaim_time", (warningMs - 1000) + "ms");
    HeadstartConfig withoutSignals = config.with("autoscaler.policy", "feedback");

    assertThat(simulateNight(config).contractHeld()).isTrue();
    assertThat(simulateNight(withoutSignals).contractHeld()).isFalse();
  }

  @Test
  void machinesTakeOverBeforeTheBudgetIsSpent() {
    Report report = simulateNight(FUNCTIONS.with("functions.hourly_budget", "120000"));

    assertThat(report.contractHeld()).isTrue();
    assertThat(report.cost().functions()).isBetween(60_000.0, 120_000.0);
    assertThat(report.timeline().get(DURATION_S - 1).hot()).isGreaterThanOrEqualTo(615);
  }

  @Test
  void budgetBoundsTheSpendingWithoutMachinesToTakeOver() {
    Report report =
        simulateNight(
            FUNCTIONS
                .with("functions.hourly_budget", "30000")
                .with("autoscaler.max_workers", "40"));

    double openingCost = 708 * 5 * 2.5;
    assertThat(report.cost().functions() - openingCost).isBetween(30_000.0, 31_000.0);
  }

  @ParameterizedTest
  @CsvSource({"request, 2s", "request, 60s", "instance, 2s", "instance, 60s"})
  void functionsHoldTheBaseLoadThatMaxWorkersCannot(String billing, String coldStart) {
    Workload busy =
        Workload.fromPlan(new PlanningNight(600, 200_000, 600_000, 1, 1).createPlan(), 1);
    HeadstartConfig config =
        FUNCTIONS
            .with("functions.billing", billing)
            .with("autoscaler.cold_start", coldStart)
            .with("autoscaler.max_workers", "20");

    Report report = Simulator.createReport(busy, Trial.ofConfiguredPolicy(config));

    assertThat(report.totals().refused()).isZero();
    assertThat(report.contractHeld()).isTrue();
  }

  @Test
  void instancesHoldTheWholeReserveBesideTooFewMachines() {
    Workload busy =
        Workload.fromPlan(new PlanningNight(600, 200_000, 600_000, 0, 0).createPlan(), 1);
    HeadstartConfig config =
        FUNCTIONS.with("autoscaler.cold_start", "2s").with("autoscaler.max_workers", "20");

    Report report = Simulator.createReport(busy, Trial.ofConfiguredPolicy(config));

    assertThat(report.timeline())
        .allSatisfy(row -> assertThat(row.capacity()).isGreaterThanOrEqualTo(600_000));
  }

  private static Report simulateNight(HeadstartConfig config) {
    return Simulator.createReport(NIGHT, Trial.ofConfiguredPolicy(config));
  }
}
