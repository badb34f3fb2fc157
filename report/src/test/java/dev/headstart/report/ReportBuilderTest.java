package dev.headstart.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.headstart.core.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReportBuilderTest {
  private static final Report.Cost COST = Report.Cost.sumParts(1, 2, 3, 4);
  private static final int DURATION_S = 240;

  private static ReportBuilder recordRun(
      IntUnaryOperator offered, IntUnaryOperator refused, IntUnaryOperator late) {
    ReportBuilder builder =
        new ReportBuilder("live", "signal", new Contract(2000, 1000), DURATION_S);
    for (int second = 0; second < DURATION_S; second++) {
      builder.addOffered("m1", second, offered.applyAsInt(second));
      builder.addRefused("m1", second, refused.applyAsInt(second));
      builder.addScored("m1", second, 2001, late.applyAsInt(second));
      builder.addScored(
          "m1",
          second,
          2000,
          offered.applyAsInt(second) - refused.applyAsInt(second) - late.applyAsInt(second));
    }
    return builder;
  }

  private static ReportBuilder recordCleanRun() {
    return recordRun(second -> 100, second -> 0, second -> 0);
  }

  /** The burst's window is 70 s to 120 s. */
  private static Optional<GroundTruth> createTruth(String warning) {
    return Optional.of(
        new GroundTruth(
            1,
            "test",
            1,
            "tuning",
            List.of(new GroundTruth.Burst("m1", warning, 50_000, 70_000, 90_000, 1000, 0.5)),
            List.of()));
  }

  @ParameterizedTest
  @CsvSource({
    "text, 10, 0, 60, ''", "text, 10, 0, 61, minute", "text, 10, 61, 0, minute",
    "text, 119, 0, 50, ''", "text, 119, 1, 50, burst", "text, 65, 0, 11, minute",
    "none, 80, 100, 0, ''", "none, 80, 0, 51, unwarned_burst", "none, 120, 1, 0, recovery"
  })
  void judgesEachWindow(
      String warning, int faultyS, int refusedCount, int lateCount, String expectedFailure) {
    Report report =
        recordRun(
                second -> 100,
                second -> second == faultyS ? refusedCount : 0,
                second -> second == faultyS ? lateCount : 0)
            .build(COST, null, createTruth(warning));
    assertThat(
            report.listFailedWindows().stream()
                .map(ContractWindow::kind)
                .collect(Collectors.joining()))
        .isEqualTo(expectedFailure);
    assertThat(report.contractHeld()).isEqualTo(expectedFailure.isEmpty());
    assertThat(report.totals().late()).isEqualTo(lateCount);
    assertThat(report.totals().refused()).isEqualTo(refusedCount);
  }

  @ParameterizedTest
  @CsvSource({"1050, 9, true", "1051, 0, false", "1000, 11, false"})
  void overloadMustAdmitMostOfTheCeilingOnTime(
      int refusedCount, int lateCount, boolean expectedHeld) {
    assertThat(
            recordRun(second -> 2000, second -> refusedCount, second -> lateCount)
                .build(COST, null, Optional.empty())
                .contractHeld())
        .isEqualTo(expectedHeld);
  }

  @Test
  void timelineOfManyMatchesListsOnlyThoseWithMessages() {
    ReportBuilder builder =
        new ReportBuilder("simulated", "signal", new Contract(2000, 1000), 300 * 60);
    IntStream.range(0, 300).forEach(index -> builder.addOffered("m" + index, 60 * index, 7));
    Report report = builder.build(COST, null, Optional.empty());
    assertThat(report.timeline().get(600).matches())
        .isEqualTo(Map.of("m10", new MatchCounts(7, 0, 0)));
    assertThat(report.totals().offered()).isEqualTo(2100);
  }

  @Test
  void roundingAtTheCeilingDoesNotExcuseRefusals() {
    ReportBuilder builder =
        recordRun(
            second -> second == 5 ? 1001 : 100,
            second -> second == 5 ? 40 : 0,
            second -> second == 5 ? 0 : second % 3 / 2 * 2);
    assertThat(builder.build(COST, null, Optional.empty()).listFailedWindows())
        .extracting(ContractWindow::startS)
        .containsExactly(0);
  }

  @Test
  void smallMatchIsJudgedSeparatelyAndUnscoredMessagesAreLate() {
    ReportBuilder builder = recordCleanRun();
    builder.addOffered("m2", 5, 1);
    assertThat(builder.build(COST, null, Optional.empty()).listFailedWindows())
        .extracting(ContractWindow::match)
        .containsExactly("m2");
  }

  @Test
  void auditViolationFailsTheRun() {
    assertThat(
            recordCleanRun()
                .build(COST, new Report.Audit(24_000, 0, 1, 0, 0, 0), Optional.empty())
                .contractHeld())
        .isFalse();
  }

  @Test
  void firingBeforeTheWarningIsNoHitAndOneDuringTheDecayIsNotCounted() {
    ReportBuilder builder = recordCleanRun();
    IntStream.of(20, 52, 53, 55, 100)
        .forEach(second -> builder.recordSignal(second, "m1", "keyword", 1.5));
    builder.recordSignal(200, "m1", "keyword", 0.9);
    assertThat(builder.build(COST, null, createTruth("text")).signals())
        .containsExactly(new SignalAccuracy("keyword", 2, 1, 0.5, 1, 18.0, 38.0));
  }

  @Test
  void burstWithoutAWarningIsNotWarnedByItsOwnTexts() {
    ReportBuilder builder = recordRun(second -> 100, second -> second == 80 ? 100 : 0, second -> 0);
    builder.recordSignal(70, "m1", "keyword", 1.5);

    Report report = builder.build(COST, null, createTruth("none"));

    assertThat(report.signals())
        .containsExactly(new SignalAccuracy("keyword", 0, 0, null, 0, null, null));
    assertThat(report.totals().late()).isZero();
    assertThat(report.totals().permittedRefusals()).isEqualTo(100);
  }

  @ParameterizedTest
  @CsvSource({"100, false", "50, true"})
  void blamesTheCapacityOnlyIfTheLoadExceededIt(double capacity, boolean isBlamed) {
    ReportBuilder builder = recordRun(second -> 100, second -> 0, second -> 10);
    builder.setFleet(0, new FleetSample(1, 0, 0, 0, capacity - 0.3, 1));

    String cause = builder.build(COST, null, Optional.empty()).listFailedWindows().get(0).cause();

    assertThat(cause.contains("The load reached")).as(cause).isEqualTo(isBlamed);
  }

  @Test
  void infersBurstsButNotShortSpikesWithoutGroundTruth() {
    ReportBuilder builder =
        recordRun(
            second -> second / 20 == 6 || second / 5 == 8 ? 500 : 100, second -> 0, second -> 0);
    assertThat(builder.build(COST, null, Optional.empty()).bursts())
        .extracting(GroundTruth.Burst::onsetMs)
        .containsExactly(120_000L);
  }

  @Test
  void writesDocumentedJsonAndKeepsUserTextOutOfTheMarkup(@TempDir Path directory)
      throws IOException {
    ReportBuilder builder = recordCleanRun();
    builder.setFleet(0, new FleetSample(44, 1, 586, 1, 44_000, null));
    builder.addDecision(new Report.Decision(0, "resume 1", "</script><img src=x> /*SCRIPT*/"));
    Path page =
        ReportFiles.writeReport(
            builder.build(COST, null, Optional.empty()), directory.resolve("run.json"));
    JsonNode json = Json.MAPPER.readTree(directory.resolve("run.json").toFile());
    assertThat(json.get("contract_held").asBoolean()).isTrue();
    assertThat(json.at("/cost/core_seconds").asDouble()).isEqualTo(10);
    assertThat(json.has("audit")).isFalse();
    assertThat(json.at("/timeline/1/matches/m1").toString())
        .isEqualTo("{\"offered\":100,\"refused\":0,\"on_time\":100}");
    assertThat(json.at("/timeline/1").toString())
        .startsWith("{\"time_s\":1,\"hot\":44,\"starting\":1,\"warm\":586,\"cold_starts\":0,");
    assertThat(page)
        .hasFileName("run.html")
        .content(StandardCharsets.UTF_8)
        .contains("uPlot", "\\u003cimg src=x> /*SCRIPT*/")
        .doesNotContain("<img");
  }
}
