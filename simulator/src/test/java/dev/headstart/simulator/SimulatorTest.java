package dev.headstart.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.report.GroundTruth;
import dev.headstart.report.Report;
import dev.headstart.report.TimelineRow;
import dev.headstart.simulator.policy.PolicyKind;
import dev.headstart.simulator.traffic.Workload;
import dev.headstart.workload.generator.Scenario;
import dev.headstart.workload.trace.GroundTruthFile;
import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.TraceWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SimulatorTest {
  private static final HeadstartConfig CONFIG = HeadstartConfig.DEFAULTS;
  private static final Workload DEMO = Workload.fromPlan(Scenario.DEMO.createPlan(1), 1);

  @TempDir Path directory;

  /** 40,000/s, with {@code stepRate} from 60 s until {@code stepEndS}. */
  private Workload createStep(int stepRate, int stepEndS, int durationS) throws IOException {
    Path file = directory.resolve("step.jsonl");
    try (TraceWriter writer = TraceWriter.create(file)) {
      for (int second = 0; second < durationS; second++) {
        writer.writeLine(
            new MessageLine(
                1000L * second,
                "m1",
                "",
                "",
                second >= 60 && second < stepEndS ? stepRate : 40_000));
      }
    }
    return Workload.fromFile(file, 1);
  }

  private static List<Integer> listRequestedWorkers(
      Workload workload, PolicyKind policy, int... seconds) {
    List<TimelineRow> timeline =
        Simulator.createReport(workload, Trial.ofDefaults(policy, CONFIG)).timeline();
    return Arrays.stream(seconds)
        .mapToObj(timeline::get)
        .map(row -> row.hot() + row.starting())
        .toList();
  }

  @Test
  void staticFleetIsBilledForItsColdStartsItsTimeAndTheBrokers() {
    Report report =
        Simulator.createReport(
            DEMO,
            Trial.ofDefaults(
                PolicyKind.STATIC, CONFIG.with("autoscaler.reserve_headroom", "0.05")));
    assertThat(report.cost()).isEqualTo(Report.Cost.sumParts(630 * 170, 630 * 60, 0, 24 * 170));
    assertThat(report.totals().countLateOrRefused()).isZero();
  }

  @Test
  void queueingDelayFollowsTheFluidModel() throws IOException {
    HeadstartConfig config =
        CONFIG
            .with("autoscaler.max_workers", "100")
            .with("simulation.pipeline_latency", "0s")
            .with("simulation.failover_stall", "0s");
    Report report =
        Simulator.createReport(
            createStep(150_000, 70, 120), Trial.ofDefaults(PolicyKind.STATIC, config));
    // The wait grows by 0.5 s per second, so the step's first 4 s are on time.
    assertThat(report.timeline().get(69).p99Ms()).isCloseTo(5000, within(100L));
    assertThat(
            report.timeline().subList(60, 70).stream()
                .mapToLong(row -> row.matches().get("m1").onTime())
                .sum())
        .isCloseTo(600_000, withinPercentage(2));
  }

  @ParameterizedTest
  @ValueSource(ints = {150_000, 90_000})
  void failoverAddsItsStallToTheLongestWaitOfABurst(int stepRate) throws IOException {
    HeadstartConfig config = CONFIG.with("autoscaler.max_workers", "100");
    Workload workload = createStep(stepRate, 70, 120);

    List<Long> longestWaitsMs =
        Stream.of("0s", "600ms")
            .map(stall -> config.with("simulation.failover_stall", stall))
            .map(
                stalled ->
                    Simulator.createReport(workload, Trial.ofDefaults(PolicyKind.STATIC, stalled)))
            .map(
                report ->
                    report.timeline().stream().mapToLong(TimelineRow::p99Ms).max().orElseThrow())
            .toList();

    assertThat(longestWaitsMs.get(1) - longestWaitsMs.get(0)).isCloseTo(600, within(60L));
  }

  @Test
  void burstsInQuickSuccessionEachAddAFailoverToOneBacklog() throws IOException {
    Path file = directory.resolve("many.jsonl");
    try (TraceWriter writer = TraceWriter.create(file)) {
      for (int timeMs = 0; timeMs < 120_000; timeMs += 50) {
        writer.writeLine(new MessageLine(timeMs, "m1", "", "", 20_000));
      }
    }
    List<GroundTruth.Burst> bursts =
        LongStream.range(0, 80)
            .map(index -> 30_000 + 500 * index)
            .mapToObj(
                onsetMs ->
                    new GroundTruth.Burst(
                        "m1", "event", 0, onsetMs, onsetMs + 10_000, 400_000, 0.5))
            .toList();
    GroundTruthFile.writeBeside(
        file, new GroundTruth(GroundTruth.VERSION, "many", 1, "tuning", bursts, List.of()));

    Report report =
        Simulator.createReport(
            Workload.fromFile(file, 1), Trial.ofDefaults(PolicyKind.STATIC, CONFIG));

    assertThat(report.timeline().stream().mapToLong(TimelineRow::p99Ms).max().orElseThrow())
        .isGreaterThan(3 * 600L);
  }

  @Test
  void signalHoldsTheDemoThatFeedbackMisses() {
    assertThat(Simulator.runTrial(DEMO, Trial.ofDefaults(PolicyKind.SIGNAL, CONFIG)))
        .returns(true, Outcome::contractHeld)
        .returns(0L, outcome -> outcome.totals().coldStarts());
    assertThat(
            Simulator.runTrial(DEMO, Trial.ofDefaults(PolicyKind.FEEDBACK, CONFIG)).contractHeld())
        .isFalse();
  }

  @Test
  void pipelinedFileRunEqualsSingleThreadedRunAndIgnoresGroundTruth() throws IOException {
    Path file = directory.resolve("demo.jsonl");
    TraceWriter.writeAll(Scenario.DEMO.createPlan(1).openLines(), file);
    Trial trial =
        Trial.ofDefaults(
            PolicyKind.SIGNAL,
            CONFIG
                .with("simulation.failover_stall", "0s")
                .with("simulation.rate_spread", "1.7")
                .with("simulation.resume_failure_share", "0.05"));
    assertThat(Simulator.createReport(Workload.fromFile(file, 1), trial).timeline())
        .isEqualTo(Simulator.createReport(DEMO, trial).timeline());
  }

  @Test
  void feedbackCostsTheSameWithAndWithoutTexts() {
    Trial feedback = Trial.ofDefaults(PolicyKind.FEEDBACK, CONFIG);
    Outcome withTexts =
        Simulator.runTrials(DEMO, List.of(feedback, Trial.ofDefaults(PolicyKind.SIGNAL, CONFIG)))
            .get(0);
    assertThat(Simulator.runTrial(DEMO, feedback).getCoreSeconds())
        .isCloseTo(withTexts.getCoreSeconds(), withinPercentage(0.1));
  }

  @ParameterizedTest
  @CsvSource({
    "simulation.resume, 119s",
    "simulation.worker_speed, 0.3",
    "simulation.resume_failure_share, 1"
  })
  void trueMachineBehaviourOverridesWhatTheControllerExpects(String key, String value) {
    Workload workload = Workload.fromPlan(Scenario.HOT_KEY.createPlan(1), 1);
    assertThat(
            Simulator.runTrial(
                    workload, Trial.ofDefaults(PolicyKind.SIGNAL, CONFIG.with(key, value)))
                .contractHeld())
        .isFalse();
  }

  @Test
  void hpaGrowsByItsSaturatedUtilizationAndShrinksAfterStabilization() throws IOException {
    // 50 saturated replicas propose 50 / 0.8, and nothing more until the new ones are ready.
    assertThat(
            listRequestedWorkers(
                createStep(55_000, 120, 600), PolicyKind.HPA, 59, 75, 120, 400, 599))
        .containsExactly(50, 63, 63, 63, 50);
  }

  @Test
  void knativePanicsAndHoldsItsMaximum() throws IOException {
    assertThat(
            listRequestedWorkers(
                createStep(280_000, 80, 300), PolicyKind.KNATIVE, 59, 66, 130, 299))
        .containsExactly(58, 400, 400, 58);
  }

  @Test
  void flinkIgnoresABurstThatIsShortBesideItsWindow() throws IOException {
    // 40 x (1 / 0.7 + 300 / 1800) replicas.
    assertThat(listRequestedWorkers(createStep(80_000, 70, 200), PolicyKind.FLINK, 0, 199))
        .containsExactly(64, 64);
  }

  @Property(seed = "5", tries = 40)
  void poolsStayWithinTheirLimitsAndMatchTheBill(
      @ForAll PolicyKind policy, @ForAll @IntRange(max = 700) int maxWarmCount) {
    HeadstartConfig config =
        CONFIG.with("autoscaler.max_warm_workers", Integer.toString(maxWarmCount));
    Report report =
        Simulator.createReport(DEMO, new Trial(policy, config, true, policy.getFastestValues()));
    assertThat(report.timeline())
        .allSatisfy(
            row -> {
              assertThat(row.warm()).isBetween(0, maxWarmCount);
              assertThat(row.hot() + row.starting() + row.warm()).isBetween(1, 1000);
              assertThat(row.matches().values())
                  .allMatch(counts -> counts.onTime() + counts.refused() <= counts.offered());
            });
    assertThat((double) report.timeline().stream().mapToInt(TimelineRow::hot).sum())
        .isCloseTo(report.cost().hot(), withinPercentage(8));
  }

  @ParameterizedTest
  @EnumSource(value = PolicyKind.class, names = "SIGNAL", mode = EnumSource.Mode.EXCLUDE)
  @Tag("long")
  void tunedPolicyHoldsReproduciblyAndIsCheaperThanStatic(PolicyKind policy) {
    Outcome tuned = Tuner.tunePolicy(DEMO, new Trial(policy, CONFIG, true, Map.of()));
    assertThat(tuned.contractHeld()).isTrue();
    assertThat(tuned.getCoreSeconds())
        .isLessThan(
            Simulator.runTrial(DEMO, Trial.ofDefaults(PolicyKind.STATIC, CONFIG)).getCoreSeconds());
    assertThat(Simulator.runTrial(DEMO, tuned.trial())).isEqualTo(tuned);
  }

  @Test
  void tunedRivalMixesTiersForLessThanEitherTierCosts() {
    String fast = "{name: fast, kind: frozen, resume: 1s, price: 0.6}";
    String slow = "{name: slow, kind: hibernated, resume: 8s, price: 0.01}";
    List<Double> costs =
        Stream.of(fast + "," + slow, fast, slow)
            .map(tiers -> CONFIG.with("warm_pool.tiers", "[" + tiers + "]"))
            .map(config -> Tuner.tunePolicy(DEMO, Trial.ofDefaults(PolicyKind.HEDGED, config)))
            .map(Outcome::getCoreSeconds)
            .toList();
    assertThat(costs.get(0)).isLessThan(Math.min(costs.get(1), costs.get(2)));
  }

  @Test
  void rejectsUnknownParameterByName() {
    assertThatThrownBy(
            () ->
                Simulator.runTrial(
                    DEMO, new Trial(PolicyKind.HPA, CONFIG, false, Map.of("target", 0.5))))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll("'target'", "target_utilization");
  }
}
