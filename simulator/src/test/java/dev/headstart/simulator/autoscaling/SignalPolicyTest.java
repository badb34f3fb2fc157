package dev.headstart.simulator.autoscaling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.report.Report;
import dev.headstart.simulator.Simulator;
import dev.headstart.simulator.Trial;
import dev.headstart.simulator.policy.PolicyKind;
import dev.headstart.simulator.traffic.Workload;
import dev.headstart.workload.generator.Scenario;
import dev.headstart.workload.generator.Vocabulary;
import dev.headstart.workload.trace.GroundTruthFile;
import dev.headstart.workload.trace.TraceWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seeded closed-loop runs of the {@code signal} policy at its defaults. */
class SignalPolicyTest {
  private static final long SEED = 2001;
  private static final String THREE_TIERS =
      "warm_pool.tiers=[{name: a, kind: frozen, resume: 1s, price: 0.35},"
          + " {name: b, kind: hibernated, resume: 10s, price: 0.1},"
          + " {name: c, kind: stopped, resume: 36s, price: 0.01}]";
  private static final String SLOW_CLOUD_TIER =
      "warm_pool.tiers=[{name: a, kind: hibernated, resume: 10s, price: 0.1, suspend: 60s,"
          + " min_billing: 60s, min_age: 2m}]";

  private static Report simulateWorkload(Workload workload, String... settings) {
    HeadstartConfig config = HeadstartConfig.DEFAULTS;
    for (String setting : settings) {
      int separator = setting.indexOf('=');
      config = config.with(setting.substring(0, separator), setting.substring(separator + 1));
    }
    return Simulator.createReport(workload, Trial.ofDefaults(PolicyKind.SIGNAL, config));
  }

  private static Report simulateScenario(Scenario scenario, String... settings) {
    return simulateWorkload(
        Workload.fromPlan(
            scenario.createPlan(SEED, scenario.selectVocabulary(Vocabulary.HELD_OUT)), 1),
        settings);
  }

  @Test
  @Tag("long")
  void holdsReferenceNightsWithoutAColdStartAtHalfOfTheStaticCost() {
    List<Report> reports =
        LongStream.range(SEED, SEED + 4)
            .parallel()
            .mapToObj(seed -> Scenario.REFERENCE_NIGHT.createPlan(seed, Vocabulary.HELD_OUT))
            .map(plan -> simulateWorkload(Workload.fromPlan(plan, 1)))
            .toList();

    assertThat(reports).flatMap(Report::listFailedWindows).isEmpty();
    assertThat(reports).allMatch(report -> report.totals().coldStarts() == 0);
    double staticCost = (630 + 24) * reports.get(0).timeline().size();
    double totalCost = reports.stream().mapToDouble(report -> report.cost().coreSeconds()).sum();
    assertThat(totalCost / reports.size()).isLessThan(0.5 * staticCost);
  }

  @ParameterizedTest
  @ValueSource(strings = {THREE_TIERS, "autoscaler.min_ramp=20s"})
  @Tag("long")
  void costsLessWithAFastTierOrTheTrueRamp(String setting) {
    Report report = simulateScenario(Scenario.FAULTY_EVENTS, setting);
    assertThat(report.listFailedWindows()).isEmpty();
    assertThat(report.cost().coreSeconds())
        .isLessThan(0.97 * simulateScenario(Scenario.FAULTY_EVENTS).cost().coreSeconds());
  }

  @ParameterizedTest
  @ValueSource(strings = {THREE_TIERS, SLOW_CLOUD_TIER})
  void holdsBurstsThatBeginWhileWorkersChangeTiers(String tiers) {
    assertThat(simulateScenario(Scenario.BACK_TO_BACK, tiers).listFailedWindows()).isEmpty();
  }

  @Test
  void trimsTheReserveForAFastScorerDespiteFrequentAlerts() {
    Report report = simulateScenario(Scenario.BURST_AFTER_DECOYS, "simulation.worker_speed=7.8");
    assertThat(report.listFailedWindows()).isEmpty();
    assertThat(report.timeline().subList(120, report.timeline().size()))
        .allSatisfy(row -> assertThat(row.hot() + row.starting() + row.warm()).isBetween(77, 90));
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 21})
  void losesTheBusiestMachineWithoutALateMessageOrResumingTheReserve(int machineCount) {
    Report report =
        simulateScenario(
            Scenario.STEADY,
            "simulation.machine_count=" + machineCount,
            "simulation.machine_failure=70s");
    assertThat(report.totals().coldStarts()).isPositive();
    assertThat(report.totals().countLateOrRefused()).isZero();
    assertThat(report.timeline()).allMatch(row -> row.hot() < 100);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BURST_AFTER_DECOYS",
        "BACK_TO_BACK",
        "SIMULTANEOUS_GOALS",
        "FAULTY_EVENTS",
        "UNLISTED_WORDS",
        "SPANISH",
        "CHINESE",
        "BACKLOG",
        "UNWARNED",
        "OVERLOAD"
      })
  @Tag("long")
  void holdsTheContractWithoutAColdStart(Scenario scenario) {
    Report report = simulateScenario(scenario);
    assertThat(report.listFailedWindows()).isEmpty();
    assertThat(report.totals().coldStarts()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"LONG_WARNING", "DECOY_STORM", "REPEATED_BURSTS"})
  @Tag("long")
  void holdsWithACappedWarmPoolWithoutThrash(Scenario scenario) {
    Report report = simulateScenario(scenario, "autoscaler.max_warm_workers=200");
    assertThat(report.listFailedWindows()).isEmpty();
    assertThat(report.totals().coldStarts()).isZero();
    assertThat(report.decisions()).noneMatch(decision -> decision.action().startsWith("terminate"));
  }

  @Test
  void standingHedgeCoversAnUnwarnedBurst() {
    assertThat(simulateScenario(Scenario.UNWARNED).totals().refused()).isPositive();
    assertThat(
            simulateScenario(Scenario.UNWARNED, "autoscaler.standing_hedge=1")
                .totals()
                .countLateOrRefused())
        .isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "simulation.worker_speed=0.7",
        "simulation.resume=15s simulation.cold_start=90s",
        "simulation.resume_failure_share=0.05",
        "simulation.rate_spread=2"
      })
  @Tag("long")
  void correctsWrongExpectationsByTheSecondBurst(String settings) {
    Report report = simulateScenario(Scenario.REPEATED_BURSTS, settings.split(" ", -1));
    long secondWarningS = report.bursts().get(1).warningMs() / 1000;
    assertThat(report.listFailedWindows()).noneMatch(window -> window.endS() > secondWarningS);
  }

  @ParameterizedTest
  @ValueSource(longs = {2001, 2002, 2003})
  void holdsTheContractOnTracesOfAnotherGenerator(long seed, @TempDir Path directory)
      throws IOException {
    StyledTrace trace = new StyledTrace(seed, 2);
    Path file = directory.resolve("styled.jsonl");
    TraceWriter.writeAll(trace, file);
    GroundTruthFile.writeBeside(file, trace.getTruth());
    assertThat(simulateWorkload(Workload.fromFile(file, 1)).listFailedWindows())
        .as("%s", trace.getStyle())
        .isEmpty();
  }

  @Test
  @Tag("long")
  void holdsOverlappingBurstsThatEachHaveAFailover() {
    Workload night =
        Workload.fromPlan(Scenario.REFERENCE_NIGHT.createPlan(7130, Vocabulary.HELD_OUT), 1);

    assertThat(simulateWorkload(night, THREE_TIERS).listFailedWindows()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/long-stalls-in-the-steepest-burst.md",
      withExceptions = AssertionError.class)
  void holdsTheSteepestBurstWithAFailoverThatIsSlowerThanPlanned() {
    Report report = simulateScenario(Scenario.STEEPEST_BURST, "simulation.failover_stall=1200ms");

    assertThat(report.listFailedWindows()).isEmpty();
  }
}
