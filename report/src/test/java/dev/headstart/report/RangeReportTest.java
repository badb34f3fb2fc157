package dev.headstart.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.Json;
import dev.headstart.core.config.ConfigLoader;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.TenantSettings;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.CostStatus;
import dev.headstart.core.control.FleetStatus;
import dev.headstart.core.control.LoadStatus;
import dev.headstart.core.control.Readiness;
import dev.headstart.core.control.Refusal;
import dev.headstart.core.history.HistoryNote;
import dev.headstart.core.history.HistorySource;
import dev.headstart.core.history.LateCommit;
import dev.headstart.core.history.LatencyPage;
import dev.headstart.core.history.LatencyStage;
import dev.headstart.core.history.NotePage;
import dev.headstart.core.history.ProducerWait;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RangeReportTest implements HistorySource {
  private static final long START_SECOND = 1_800_000_000;
  private static final int DURATION_S = 120;

  private final List<HistoryNote> notes = new ArrayList<>();
  private final List<LatencyPage.Row> rows = new ArrayList<>();
  private final List<LatencyPage.WaitRow> waitRows = new ArrayList<>();
  private final List<LatencyPage.RefusalRow> refusals = new ArrayList<>();
  private final List<LatencyPage.LateCommitRow> lateCommits = new ArrayList<>();

  /** Whether samples have the format of release 0.5, which also records the producers' waits. */
  private boolean isCurrentRelease;

  private HeadstartConfig config = HeadstartConfig.DEFAULTS;
  private long firstPosition;
  private long firstLatencySecond;
  private long finalEndSecond = START_SECOND + DURATION_S + 10;
  private IntUnaryOperator ceilingBySecond = second -> 10_000;
  private IntFunction<List<String>> problemsBySecond = second -> List.of();

  @ParameterizedTest
  @CsvSource({"0, 35", "32, 92"})
  void doesNotHoldThroughAnOutageAtAnEdgeOfTheRange(int fromS, int toS) throws IOException {
    addSeconds(second -> second < 30 || second >= 38, RangeReportTest::countAroundGap);

    Report report =
        RangeReport.buildReport(
            this, (START_SECOND + fromS) * 1000, (START_SECOND + toS) * 1000, Duration.ofHours(1));

    assertThat(report.contractHeld()).isFalse();
    assertThat(MatchStatement.of(report, "m1").verdict().unknown()).isTrue();
  }

  @Test
  void replacesAnEarlierStatement(@TempDir Path directory) throws IOException {
    addSeconds(second -> true, second -> 1000);
    Path file = directory.resolve("m1.json");
    ReportFiles.writeStatement(MatchStatement.of(buildReport(), "m1"), file);
    String expected = Files.readString(file);

    ReportFiles.writeStatement(MatchStatement.of(buildReport(), "m1"), file);

    assertThat(file).hasContent(expected);
  }

  @Test
  void cannotJudgeTheMessagesThatWaitedBehindARefusedBatch() throws IOException {
    addSeconds(second -> true, RangeReportTest::countAroundGap);
    notes.add(
        createTrafficNote(
            30,
            new HistoryNote.Traffic(
                "m1",
                100,
                Map.of(Refusal.Reason.DISK, 100L),
                0,
                Map.of(),
                Map.of(),
                Map.of(),
                null)));
    notes.add(
        createTrafficNote(
            38,
            new HistoryNote.Traffic(
                "m1", 0, Map.of(), 100, Map.of(), Map.of(), Map.of(8000L, 100L), null)));

    assertThat(buildReport().matches())
        .containsExactly(new MatchVerdict("m1", false, true, 120_000, 100, 119_900));
  }

  @Test
  void assumesNoWaitingMessagesWhileProducersKeepOfferingNewOnes() throws IOException {
    addSeconds(second -> true, RangeReportTest::countAroundGap);
    for (int second = 30; second < 38; second++) {
      notes.add(
          createTrafficNote(
              second,
              new HistoryNote.Traffic(
                  "m1",
                  990,
                  Map.of(Refusal.Reason.CAPACITY, 990L),
                  0,
                  Map.of(),
                  Map.of(),
                  Map.of(),
                  null)));
    }

    Report report = buildReport();

    assertThat(report.totals().countLateOrRefused()).isEqualTo(8 * 990);
    assertThat(report.listFailedWindows().get(0).cause()).doesNotContain("could not take");
  }

  @ParameterizedTest
  @CsvSource({"DISK", "CEILING"})
  void cannotJudgeASilenceFromARefusalToAReadmissionWithoutAnAge(Refusal.Reason reason)
      throws IOException {
    addSeconds(second -> true, RangeReportTest::countAroundGap);
    addRefusal(30, reason, 100, 0);
    addRefusal(38, reason, 0, 100);

    assertThat(buildReport().matches())
        .containsExactly(new MatchVerdict("m1", false, true, 120_000, 100, 119_900));
  }

  @Test
  void cannotJudgeTheMessagesThatWaitedBehindASlowBatch() throws IOException {
    addSeconds(second -> true, RangeReportTest::countAroundGap);
    notes.add(
        createTrafficNote(
            38,
            new HistoryNote.Traffic(
                "m1", 0, Map.of(), 0, Map.of(8000L, 100L), Map.of(), Map.of(), null)));

    assertThat(buildReport().matches())
        .containsExactly(new MatchVerdict("m1", false, true, 120_000, 0, 119_900));
  }

  @Test
  void countsARefusedMessageOnceAndAsLateAlthoughItsRetryWasOnTime() throws IOException {
    addSeconds(second -> true, second -> second == 71 ? 1800 : 1000);
    HistoryNote refusal =
        createTrafficNote(
            70,
            new HistoryNote.Traffic(
                "m1",
                800,
                Map.of(Refusal.Reason.CAPACITY, 800L),
                0,
                Map.of(),
                Map.of(),
                Map.of(),
                null));
    notes.addAll(
        List.of(
            refusal,
            refusal,
            createTrafficNote(
                71,
                new HistoryNote.Traffic(
                    "m1", 0, Map.of(), 800, Map.of(), Map.of(), Map.of(), null))));

    Report report = buildReport();

    assertThat(report.matches())
        .containsExactly(new MatchVerdict("m1", false, false, 120_800, 800, 120_000));
    assertThat(report.listFailedWindows())
        .singleElement()
        .satisfies(
            window -> {
              assertThat(window.startS()).isEqualTo(60);
              assertThat(window.cause()).contains("800 messages were refused", "\"capacity\"");
            });
    assertThat(report.cost().coreSeconds()).isEqualTo(3 * DURATION_S);
    assertThat(report.costByReason()).containsEntry("brokers", 1.0 * DURATION_S);
    assertThat(report.costByReason().get("load")).isCloseTo(DURATION_S + 0.8, within(1e-6));
  }

  @Test
  void cannotJudgeTheMessagesThatWaitedInProducersDuringAnOutage() throws IOException {
    addSeconds(second -> second < 30 || second >= 38, RangeReportTest::countAroundGap);

    Report report = buildReport();

    assertThat(report.totals().offered()).isEqualTo(120_000);
    assertThat(report.contractUnknown()).isTrue();
    assertThat(ReportSummary.formatSummary(report)).contains("Contract UNKNOWN");
    assertThat(report.listFailedWindows())
        .filteredOn(window -> window.match().equals("m1"))
        .singleElement()
        .extracting(ContractWindow::cause)
        .asString()
        .contains("could not take messages");
  }

  @Test
  void addsTheWaitForAnAcknowledgementToTheLatency() throws IOException {
    addSeconds(second -> true, second -> 1000);
    notes.add(
        createTrafficNote(
            20,
            new HistoryNote.Traffic(
                "m1", 0, Map.of(), 0, Map.of(1800L, 200L, 2500L, 700L), Map.of(), Map.of(), null)));
    assertThat(buildReport().matches())
        .containsExactly(new MatchVerdict("m1", false, false, 120_000, 0, 119_300));
  }

  @Test
  void takesAPauseOfAMatchOnARunningClusterForNoOutage() throws IOException {
    addSeconds(
        second -> true, second -> second >= 30 && second < 38 ? 0 : second == 38 ? 1900 : 1000);
    assertThat(buildReport().totals().countLateOrRefused()).isZero();
  }

  @Test
  void saysThatItEndsBeforeUnscoredMessages() throws IOException {
    addSeconds(second -> true, second -> 1000);
    finalEndSecond = START_SECOND + 50;
    Report report = buildReport();
    assertThat(report.timeline()).hasSize(50);
    assertThat(report.parameters()).containsKey("ended_early");
  }

  @Test
  void refusesARangeWithTooManyMatchesForItsBudget() throws IOException {
    addSeconds(second -> true, second -> 1000);
    assertThat(buildReportWithinOneMib().contractHeld()).isTrue();
    for (int index = 0; index < 1000; index++) {
      rows.add(new LatencyPage.Row(START_SECOND, "room " + index, 1, Map.of(100, 1)));
    }

    assertThatThrownBy(this::buildReportWithinOneMib)
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll("1 MiB", "shorter range");
  }

  @Test
  void namesAMatchOnlyInItsOwnSecondsAndRefusesAPageBeyondTheLimit() throws IOException {
    addSeconds(second -> true, second -> 1000);
    int originalSize = ReportFiles.formatPage(buildReport(), Integer.MAX_VALUE).length;
    rows.add(new LatencyPage.Row(START_SECOND, "<".repeat(250), 1, Map.of(100, 1)));
    Report report = buildReport();

    assertThat(new String(ReportFiles.formatPage(report, originalSize + 10_000), UTF_8))
        .contains("\\u003c".repeat(250))
        .endsWith("</html>\n");
    assertThatThrownBy(() -> ReportFiles.formatPage(report, originalSize - 10_000))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("page would exceed");
  }

  private Report buildReportWithinOneMib() throws IOException {
    return RangeReport.buildReport(
        this,
        START_SECOND * 1000,
        (START_SECOND + DURATION_S) * 1000,
        Duration.ofHours(1),
        1 << 20);
  }

  @Test
  void refusesARangeWithoutHistory() {
    assertThatThrownBy(this::buildReport)
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("no finished history");
  }

  @Test
  void doesNotHoldThroughAnOutageThatNoBacklogFollows() throws IOException {
    addSeconds(second -> second < 60, second -> second < 60 ? 1000 : 0);

    Report report = buildReport();

    assertThat(report.contractHeld()).isFalse();
    assertThat(MatchStatement.of(report, "m1").windows())
        .extracting(ContractWindow::unknown)
        .containsExactly(false, true);
  }

  @Test
  void holdsThroughAControllerFailoverAndALaterPause() throws IOException {
    isCurrentRelease = true;
    problemsBySecond = second -> second < 25 ? List.of() : List.of("broker_unreachable");
    addSeconds(second -> second < 20 || second >= 25, second -> second < 60 ? 1000 : 0);
    notes.add(
        createTrafficNote(
            21,
            new HistoryNote.Traffic(
                "m1", 0, Map.of(), 0, Map.of(900L, 100L), Map.of(), Map.of(1200L, 100L), null)));

    assertThat(buildReport().contractHeld()).isTrue();
  }

  @Test
  void cannotJudgeAMatchThatFallsSilentWhenABrokerFails() throws IOException {
    problemsBySecond =
        second -> second < 22 || second >= 40 ? List.of() : List.of("broker_unreachable");
    addSeconds(second -> true, second -> second < 20 || second >= 42 ? 1000 : 0);

    assertThat(buildReport().matches().get(0).unknown()).isTrue();
  }

  @Test
  void timeBeforeTheFirstSampleIsAnOutageUnlessTheClusterIsNew() throws IOException {
    addSeconds(second -> second >= 30, second -> second < 30 ? 0 : 1000);
    assertThat(buildReport().contractHeld()).isTrue();

    firstPosition = 1;

    assertThat(buildReport().contractUnknown()).isTrue();
  }

  @Test
  void cannotJudgeTheTimeOfAReleaseWithoutHistory() throws IOException {
    for (int second = 30; second < DURATION_S; second++) {
      addSample(second, CostStatus.of(0, 0, 0, 24 * (3600 + second)), 0);
    }

    assertThat(buildReport().listFailedWindows())
        .extracting(ContractWindow::kind, ContractWindow::startS, ContractWindow::endS)
        .containsExactly(tuple(ContractWindow.OUTAGE, 0, 30));
  }

  @Test
  void refusesAPipeAsTheReportFile(@TempDir Path directory) throws Exception {
    Path pipe = directory.resolve("report.json");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();

    assertThatThrownBy(() -> ReportFiles.prepareOutput(pipe, List.of()))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("regular file");
  }

  @Test
  void statementOfASparedMatchOmitsTheFailedOverloadOfAnother() throws IOException {
    addSeconds(second -> true, second -> 1000);
    addRefusal(30, Refusal.Reason.CAPACITY, 20_000, 0);
    rows.add(new LatencyPage.Row(START_SECOND + 30, "m2", 10, Map.of(100, 10)));
    Report report = buildReport();

    assertThat(MatchStatement.of(report, "m2").verdict().held()).isTrue();
    assertThat(MatchStatement.of(report, "m2").windows()).allMatch(ContractWindow::held);
    assertThat(MatchStatement.of(report, "m1").verdict().held()).isFalse();
    assertThat(MatchStatement.of(report, "m1").windows())
        .filteredOn(window -> !window.held())
        .extracting(ContractWindow::offered)
        .containsExactly(21_000L);
  }

  @Test
  void countsARefusedLargeBatchOnceWhosePartsWereSavedEarlier() throws IOException {
    addSeconds(second -> true, second -> second >= 20 && second < 30 ? 1000 : 0);
    addRefusal(19, Refusal.Reason.CAPACITY, 10_000, 0);
    notes.add(
        createTrafficNote(
            29,
            new HistoryNote.Traffic(
                "m1", 0, Map.of(), 10_000, Map.of(), Map.of(), Map.of(), null)));

    assertThat(buildReport().totals().offered()).isEqualTo(10_000);
  }

  @Test
  void takesNoMessageForAReadmissionThatIsStillUnscored() throws IOException {
    addSeconds(second -> true, second -> 1000);
    addRefusal(DURATION_S + 20, Refusal.Reason.CAPACITY, 5000, 5000);

    assertThat(buildReport().totals().offered()).isEqualTo(120_000);
  }

  @Test
  void shadowReportCountsARefusalOnceWhoseOfferIsInAnotherNote() throws IOException {
    addSeconds(second -> true, second -> 0);
    notes.add(
        createTrafficNote(
            10,
            new HistoryNote.Traffic("m1", 500, Map.of(), 0, Map.of(), Map.of(), Map.of(), 100L)));
    notes.add(
        createTrafficNote(
            11,
            new HistoryNote.Traffic(
                "m1",
                0,
                Map.of(Refusal.Reason.CEILING, 175L),
                0,
                Map.of(),
                Map.of(),
                Map.of(),
                100L)));

    assertThat(buildReport().totals().offered()).isEqualTo(500);
  }

  @Test
  void missesAnOverloadWhoseReadmittedMessagesWereLate() throws IOException {
    addSeconds(second -> true, second -> second >= 30 && second < 50 ? 0 : 1000);
    for (int second = 30; second < 50; second++) {
      rows.add(new LatencyPage.Row(START_SECOND + second, "m1", 10_000, Map.of(3000, 10_000)));
      addRefusal(second, Refusal.Reason.CEILING, 10_000, 10_000);
    }

    assertThat(buildReport().listFailedWindows()).anyMatch(ContractWindow::isMissed);
  }

  @Test
  void statementDoesNotHoldIfScoringStoppedInItsRange() throws IOException {
    addSeconds(second -> true, second -> 1000);
    finalEndSecond = START_SECOND + 50;
    addRefusal(70, Refusal.Reason.CAPACITY, 9700, 0);

    assertThat(MatchStatement.of(buildReport(), "m1").verdict().held()).isFalse();
    assertThat(MatchStatement.of(buildReport(), "m1").windows())
        .anyMatch(window -> window.unknown() && window.endS() == DURATION_S);
  }

  @Test
  void holdsThroughAnOverloadWhoseProducersRetry() throws IOException {
    addSeconds(second -> true, second -> 10_000);
    for (int second = 30; second < 50; second++) {
      addRefusal(second, Refusal.Reason.CEILING, 9000, 9000);
    }

    assertThat(buildReport().listFailedWindows()).isEmpty();
  }

  @Test
  void movesNoMessageIntoAPauseThatEndsWithARefusal() throws IOException {
    addSeconds(second -> true, second -> second >= 10 && second < 70 ? 0 : 1000);
    addRefusal(70, Refusal.Reason.CAPACITY, 100, 0);

    assertThat(buildReport().listFailedWindows()).allMatch(window -> window.startS() >= 60);
  }

  @Test
  void billsTheWorkersOfItsTimelineInAnOutage() throws IOException {
    addSeconds(second -> second < 60, second -> second < 60 ? 1000 : 0);

    assertThat(buildReport().cost().hot()).isEqualTo(2 * DURATION_S);
  }

  @ParameterizedTest
  @CsvSource({"2, 120", "0, 240"})
  void billsAnOutageThatEndsADayLaterOnlyIfAWorkerOutlastedIt(
      long coldStartCount, double expectedCost) throws IOException {
    addSeconds(second -> second < 60, second -> second < 60 ? 1000 : 0);
    addSample(86_400, CostStatus.of(120, 0, 0, 60), coldStartCount);

    assertThat(buildReport().cost().hot()).isEqualTo(expectedCost);
  }

  @ParameterizedTest
  @CsvSource({"2, 58", "0, 240"})
  void billsAnOutageThatBeganADayEarlierOnlyIfAWorkerOutlastedIt(
      long coldStartCount, double expectedCost) throws IOException {
    addSample(-86_400, CostStatus.ZERO, 0);
    for (int index = 1; index < 200; index++) {
      addRefusal(index - 86_400, Refusal.Reason.CAPACITY, 1, 0);
    }
    firstPosition = notes.size();
    for (int second = 90; second < DURATION_S; second++) {
      addSample(second, CostStatus.of(2 * second, 0, 0, 0), coldStartCount);
    }

    assertThat(buildReport().cost().hot()).isEqualTo(expectedCost);
  }

  @ParameterizedTest
  @CsvSource({"false, 2", "true, 0"})
  void shutdownHasNoWorkersAndDoesNotDiluteTheCostOfTheLoad(String shadow, long coldStartCount)
      throws IOException {
    config = config.with("cluster.shadow", shadow);
    addSeconds(second -> second < 60, second -> second < 60 ? 1000 : 0);
    addSample(200, CostStatus.of(120, 0, 0, 60), coldStartCount);

    Report report = buildReport();

    assertThat(report.cost().hot()).isEqualTo(120);
    assertThat(report.costByReason().get("load")).isCloseTo(60, within(1e-6));
    assertThat(report.timeline().get(90).hot()).isZero();
  }

  @Test
  void billsAWorkerThatALongOutageEndedOnlyForTwoMinutes() throws IOException {
    addSample(-101, CostStatus.ZERO, 0);
    addSample(DURATION_S - 1, CostStatus.ZERO, 1);

    assertThat(buildReport().cost().hot()).isEqualTo(DURATION_S + 20);
  }

  @Test
  void usageOfAdjacentRangesAddsUpThroughAnOutageThatEndedAWorker() throws IOException {
    TenantSettings tenants =
        TenantSettings.ofConfigured(ConfigLoader.parseTenants("sky: {match_prefix: m}"));
    addSample(-60, CostStatus.ZERO, 0);
    addSample(DURATION_S, CostStatus.of(300, 0, 0, 180), 1);
    rows.add(new LatencyPage.Row(START_SECOND, "m1", 1, Map.of(100, 1)));

    for (int splitS = 1; splitS < DURATION_S; splitS++) {
      assertThat(measureCost(tenants, 0, splitS) + measureCost(tenants, splitS, DURATION_S))
          .as("split at %d s", splitS)
          .isCloseTo(measureCost(tenants, 0, DURATION_S), within(1e-6));
    }
  }

  private double measureCost(TenantSettings tenants, int fromS, int toS) throws IOException {
    return RangeReport.measureUsage(
            this, (START_SECOND + fromS) * 1000, (START_SECOND + toS) * 1000, tenants)
        .results()
        .stream()
        .filter(result -> result.tenant().equals("sky"))
        .mapToDouble(TenantResult::coreSeconds)
        .sum();
  }

  @Test
  void addsItsOwnWaitToEachPartOfALargeBatch() throws IOException {
    addSeconds(second -> true, second -> 0);
    rows.add(
        new LatencyPage.Row(
            START_SECOND + 20, "m1", 3000, new TreeMap<>(Map.of(500, 1000, 1500, 2000))));
    rows.add(new LatencyPage.Row(START_SECOND + 21, "m1", 1000, Map.of(1500, 1000)));
    addParts(20, 400, 1000);
    addParts(20, 800, 500);
    addParts(21, 1500, 1000);

    assertThat(buildReport().matches())
        .containsExactly(new MatchVerdict("m1", false, false, 4000, 0, 2500));
  }

  private void addParts(int second, long waitMs, long count) {
    notes.add(
        new HistoryNote(
            (START_SECOND + second) * 1000 + waitMs % 1000,
            1,
            List.of(
                new HistoryNote.Traffic(
                    "m1", 0, Map.of(), 0, Map.of(), Map.of(waitMs, count), Map.of(), null)),
            null,
            List.of(),
            List.of()));
  }

  @ParameterizedTest
  @CsvSource({"300, 2, true", "700, 3, false", "300, 8, false", "0, 8, true"})
  void cannotJudgeAMatchWhoseProducerIsSilentBeyondTheDeadlineWhenABrokerFails(
      int producerRate, int waitS, boolean expectedHeld) throws IOException {
    addWaitingProducer(producerRate, waitS);

    assertThat(buildReport().matches())
        .extracting(MatchVerdict::held, MatchVerdict::unknown)
        .containsExactly(tuple(expectedHeld, !expectedHeld));
  }

  @Test
  void doesNotHoldIfASmallProducerWaitsOnAFailedBrokerWithoutAnAge() throws IOException {
    addWaitingProducer(50, 30);

    assertThat(buildReport().contractHeld()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"6, true", "30, false"})
  void judgesASmallProducersSilenceByTheMessagesThatItCanHide(int durationS, boolean expectedHeld)
      throws IOException {
    isCurrentRelease = true;
    addWait(ProducerWait.Kind.UNEXPLAINED, 20, 20 + durationS, 40);
    problemsBySecond = second -> second < 22 ? List.of() : List.of("broker_unreachable");
    addSeconds(second -> true, second -> second >= 20 && second < 20 + durationS ? 960 : 1000);

    assertThat(buildReport().matches())
        .extracting(MatchVerdict::held, MatchVerdict::unknown)
        .containsExactly(tuple(expectedHeld, !expectedHeld));
  }

  @Test
  void holdsThroughABrokerFailureWhileABurstDecays() throws IOException {
    isCurrentRelease = true;
    problemsBySecond = second -> second < 22 ? List.of() : List.of("broker_unreachable");
    addSeconds(second -> true, second -> 5000 - 40 * second);

    assertThat(buildReport().contractHeld()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "20, , false",
    "20, EXPLAINED, true",
    "20, UNEXPLAINED, false",
    "5, , true",
    "40, UNEXPLAINED, true"
  })
  void judgesASilenceByItsEndAndByTheFailureThatItSpans(
      int startS, ProducerWait.@Nullable Kind endKind, boolean expectedHeld) throws IOException {
    isCurrentRelease = true;
    problemsBySecond = second -> second < 22 ? List.of() : List.of("broker_unreachable");
    addSeconds(second -> true, second -> 1000);
    addWait(ProducerWait.Kind.SILENT, startS, startS + 1, 50);
    if (endKind != null) {
      addWait(endKind, startS, startS + 50, 50);
    }

    assertThat(buildReport().matches())
        .extracting(MatchVerdict::held, MatchVerdict::unknown)
        .containsExactly(tuple(expectedHeld, !expectedHeld));
  }

  @Test
  void findsAShortPauseOfABrokerByItsMissingNotes() throws IOException {
    isCurrentRelease = true;
    addSeconds(second -> true, second -> 1000);
    addWait(ProducerWait.Kind.UNEXPLAINED, 20, 25, 500);
    addBrokerNotes(second -> true, second -> second);
    assertThat(buildReport().contractHeld()).isTrue();

    notes.removeIf(note -> note.brokerId() == 1);
    addBrokerNotes(
        second -> second <= 20 || second >= 25, second -> second <= 20 ? second : second - 4);

    assertThat(buildReport().listFailedWindows())
        .singleElement()
        .matches(ContractWindow::unknown)
        .extracting(ContractWindow::cause)
        .asString()
        .contains("fell silent");
  }

  @ParameterizedTest
  @CsvSource({"120, 0, true", "70, 0, false", "120, 3, false"})
  void cannotJudgeAShadowClusterWhoseBrokerHasLostCounts(
      int endS, int lostCount, boolean expectedHeld) throws IOException {
    isCurrentRelease = true;
    config = config.with("cluster.shadow", "true");
    addSeconds(second -> true, second -> 1000);
    addBrokerNotes(
        second -> second < endS && (second < 30 || second >= 30 + lostCount), second -> second);

    assertThat(buildReport().matches())
        .extracting(MatchVerdict::held, MatchVerdict::unknown)
        .containsExactly(tuple(expectedHeld, !expectedHeld));
  }

  @Test
  void cannotJudgeABrokerFailureInTheHistoryOfAnEarlierRelease() throws IOException {
    problemsBySecond =
        second -> second < 22 || second > 30 ? List.of() : List.of("broker_unreachable");
    addSeconds(second -> true, second -> 1000);

    assertThat(buildReport().windows())
        .extracting(ContractWindow::unknown)
        .containsExactly(true, false);
  }

  @ParameterizedTest
  @CsvSource({
    "SAVE, A broker was unfit",
    "QUEUE, No worker was running",
    "SCORE, No worker was running",
    "COMMIT, A broker was unfit"
  })
  void lateWindowNamesOnlyTheCauseOfItsLongestStage(LatencyStage stage, String expectedProblem)
      throws IOException {
    isCurrentRelease = true;
    problemsBySecond = second -> List.of("no_worker", "broker_unfit", "reserve_incomplete");
    addSeconds(second -> true, second -> 0);
    addCohort(10, new LatencyPage.Cohort(START_SECOND + 10, false, 3000, stage, 100));

    assertThat(buildReport().listFailedWindows().get(0).cause().split("\\. ", -1))
        .satisfiesExactly(
            count -> assertThat(count).startsWith("100 messages"),
            cause -> assertThat(cause).contains(stage.getWireName()),
            problem -> assertThat(problem).startsWith(expectedProblem));
  }

  @Test
  void everyMessageOfAnOverloadWithRetriesHasOneOutcome() throws IOException {
    isCurrentRelease = true;
    addSeconds(second -> true, second -> 0);
    refusals.add(new LatencyPage.RefusalRow(START_SECOND + 10, "m1", Refusal.Reason.CEILING, 9000));
    addCohort(
        10, new LatencyPage.Cohort(START_SECOND + 10, false, 100, LatencyStage.SCORE, 10_000));
    addCohort(11, new LatencyPage.Cohort(START_SECOND + 10, true, 100, LatencyStage.SCORE, 7950));
    addCohort(11, new LatencyPage.Cohort(START_SECOND + 10, true, 2100, LatencyStage.QUEUE, 50));

    Report report = buildReport();

    assertThat(report.contractHeld()).isTrue();
    assertThat(report.totals())
        .extracting(
            Report.Totals::offered,
            Report.Totals::onTime,
            Report.Totals::late,
            Report.Totals::refused,
            Report.Totals::retried)
        .containsExactly(19_000L, 17_950L, 50L, 1000L, 8000L);
  }

  @ParameterizedTest
  @CsvSource({"m1, false", "(other matches), true"})
  void doesNotHoldIfScoresWereCommittedAfterTheDeadline(String match, boolean expectedUnknown)
      throws IOException {
    isCurrentRelease = true;
    addSeconds(second -> true, second -> 0);
    addCohort(10, new LatencyPage.Cohort(START_SECOND + 10, false, 100, LatencyStage.SCORE, 100));
    lateCommits.add(
        new LatencyPage.LateCommitRow(
            START_SECOND + 13,
            new LateCommit(match, START_SECOND + 10, false, 100, 2700, LatencyStage.COMMIT, 40)));

    Report report = buildReport();

    assertThat(report.matches())
        .extracting(MatchVerdict::held, MatchVerdict::unknown, MatchVerdict::offered)
        .containsExactly(tuple(false, expectedUnknown, 100L));
    if (!expectedUnknown) {
      assertThat(report.totals().late()).isEqualTo(40);
      assertThat(report.totals().p99Ms()).isCloseTo(2700, withinPercentage(1));
      assertThat(report.listFailedWindows().get(0).cause()).contains("commit");
    }
  }

  @ParameterizedTest
  @CsvSource({"5, true", "30, false", "45, false", "70, true"})
  void cannotJudgeTheTimeFromAFailureToAFirstBatchWithoutAnAge(int firstS, boolean expectedHeld)
      throws IOException {
    isCurrentRelease = true;
    problemsBySecond =
        second -> second < 22 || second >= 40 ? List.of() : List.of("broker_unreachable");
    addSeconds(second -> true, second -> 1000);
    addWait(ProducerWait.Kind.FIRST, firstS, firstS, 0);

    assertThat(buildReport().matches())
        .extracting(MatchVerdict::held, MatchVerdict::unknown)
        .containsExactly(tuple(expectedHeld, !expectedHeld));
  }

  @ParameterizedTest
  @CsvSource({"100, true", "1800, false"})
  void addsTheLatencyToAWaitThatIsShorterThanTheDeadline(int latencyMs, boolean expectedHeld)
      throws IOException {
    isCurrentRelease = true;
    addSeconds(second -> true, second -> 0);
    for (int second = 0; second < 60; second++) {
      addCohort(
          second,
          new LatencyPage.Cohort(START_SECOND + second, false, latencyMs, LatencyStage.SAVE, 100));
    }
    addWait(ProducerWait.Kind.BLOCKED, 20, 22, 100);

    assertThat(buildReport().matches())
        .extracting(MatchVerdict::held, MatchVerdict::unknown)
        .containsExactly(tuple(expectedHeld, !expectedHeld));
  }

  @Test
  void namesAnOutageWithoutSamplesAsTheCauseOfLateSaves() throws IOException {
    isCurrentRelease = true;
    addSeconds(second -> second < 20 || second >= 35, second -> 0);
    addCohort(35, new LatencyPage.Cohort(START_SECOND + 20, false, 15_000, LatencyStage.SAVE, 100));

    assertThat(buildReport().listFailedWindows())
        .filteredOn(window -> !window.unknown())
        .singleElement()
        .matches(window -> window.cause().endsWith("A shard was unavailable."));
  }

  @Test
  void namesErrorsAsTheCauseOfAWindowWithParkedRecords() throws IOException {
    isCurrentRelease = true;
    problemsBySecond = second -> List.of("reserve_incomplete");
    addSeconds(second -> true, second -> 0);
    rows.add(
        new LatencyPage.Row(
            START_SECOND + 10,
            "m1",
            16,
            Map.of(),
            List.of(new LatencyPage.Cohort(START_SECOND + 10, false, -1, LatencyStage.SCORE, 16)),
            List.of()));

    assertThat(buildReport().listFailedWindows())
        .extracting(ContractWindow::cause)
        .containsExactly(
            "16 messages were output with an error, because the scorer failed on them.");
  }

  @ParameterizedTest
  @CsvSource({"20000, true", "10500, false"})
  void judgesTheLastRefusalsOfAnOverloadWithItsFirstSeconds(int openingRate, boolean expectedHeld)
      throws IOException {
    isCurrentRelease = true;
    addSeconds(second -> true, second -> 0);
    int[] admittedRates = {openingRate, openingRate, 9000, 9000, 5000, 0};
    int[] refusedRates = {0, 1000, 9000, 9000, 4000, 300};
    for (int index = 0; index < admittedRates.length; index++) {
      long second = START_SECOND + 10 + index;
      addCohort(
          10 + index,
          new LatencyPage.Cohort(second, false, 100, LatencyStage.SCORE, admittedRates[index]));
      if (refusedRates[index] > 0) {
        refusals.add(
            new LatencyPage.RefusalRow(second, "m1", Refusal.Reason.CEILING, refusedRates[index]));
      }
    }

    assertThat(buildReport().contractHeld()).isEqualTo(expectedHeld);
  }

  @ParameterizedTest
  @CsvSource({"broker_unreachable, false", "broker_unfit, true"})
  void keepsTheVerdictOfAnEarlierReleaseUntilItsBrokersLastAnswered(
      String problem, boolean expectedUnknown) throws IOException {
    problemsBySecond = second -> second < 65 || second > 80 ? List.of() : List.of(problem);
    addSeconds(second -> true, second -> 1000);

    assertThat(buildReport().windows())
        .extracting(ContractWindow::unknown)
        .containsExactly(expectedUnknown, true);
  }

  @Test
  void saysWhenResentMessagesMayBeCountedTwice() throws IOException {
    isCurrentRelease = true;
    addSeconds(second -> true, second -> 1000);
    assertThat(ReportSummary.formatSummary(buildReport())).doesNotContain("too high");

    addWait(ProducerWait.Kind.UNMARKED, 20, 20, 0);

    assertThat(ReportSummary.formatSummary(buildReport())).contains("too high", "refused_ms");
  }

  private void addCohort(int second, LatencyPage.Cohort cohort) {
    rows.add(
        new LatencyPage.Row(
            START_SECOND + second,
            "m1",
            cohort.count(),
            Map.of(cohort.latencyMs(), (int) cohort.count()),
            List.of(cohort),
            List.of(1L, 1L, 1L, 1L)));
  }

  private void addWait(ProducerWait.Kind kind, int startS, int endS, int rate) {
    waitRows.add(
        new LatencyPage.WaitRow(
            START_SECOND + endS,
            new ProducerWait(
                kind,
                1,
                (START_SECOND + startS) * 1000,
                (START_SECOND + endS) * 1000,
                rate,
                ProducerWait.computeMask(List.of("m1")))));
  }

  private void addBrokerNotes(IntPredicate hasNote, IntUnaryOperator getNumber) {
    IntStream.range(0, DURATION_S)
        .filter(hasNote)
        .forEach(
            second ->
                notes.add(
                    new HistoryNote(
                        (START_SECOND + second) * 1000,
                        1,
                        List.of(),
                        null,
                        List.of(),
                        List.of(),
                        new HistoryNote.RunPosition(
                            0, getNumber.applyAsInt(second), second == DURATION_S - 1))));
  }

  /** A broker fails in second 20. Its producer then sends nothing for {@code waitS}. */
  private void addWaitingProducer(int producerRate, int waitS) {
    isCurrentRelease = true;
    if (producerRate > 0) {
      // Its last batch before the wait is that of second 19.
      addWait(ProducerWait.Kind.UNEXPLAINED, 19, 20 + waitS, producerRate);
    }
    problemsBySecond = second -> second < 22 ? List.of() : List.of("broker_unreachable");
    addSeconds(
        second -> true,
        second ->
            700
                + 40 * Math.floorMod(second, 3)
                + producerRate
                    * (second == 20 + waitS
                        ? waitS + 1
                        : second < 20 || second > 20 + waitS ? 1 : 0));
  }

  @Test
  void billsAnOutageOnceThatTheNextControllerAlsoEstimates() throws IOException {
    addSeconds(second -> second < 30, second -> 0);
    addSample(90, CostStatus.of(60, 0, 0, 0), 0);
    for (int second = 91; second < DURATION_S; second++) {
      addSample(
          second,
          CostStatus.of(2 * (second - 60), 0, 0, 0)
              .plus(CostStatus.of(120, 0, 0, 0).markEstimated()),
          0);
    }

    assertThat(buildReport().cost().hot()).isEqualTo(2 * DURATION_S);
  }

  @Test
  void cannotJudgeAStallThatEmptiesOnlyTwoWholeSeconds() throws IOException {
    addSeconds(
        second -> second < 30 || second >= 32, second -> second < 30 || second >= 32 ? 1000 : 0);

    assertThat(buildReport().matches().get(0).unknown()).isTrue();
  }

  @Test
  void holdsThroughAControllerFailoverWithoutTraffic() throws IOException {
    addSeconds(second -> second < 30 || second >= 32, second -> second < 10 ? 1000 : 0);

    assertThat(buildReport().contractHeld()).isTrue();
  }

  @Test
  void cannotJudgeSecondsWhoseLatenciesExpiredBeforeTheirNotes() throws IOException {
    addSeconds(second -> true, second -> 1000);
    firstLatencySecond = START_SECOND + 60;

    assertThat(buildReport().matches().get(0).unknown()).isTrue();
  }

  @Test
  void permitsRefusalsAboveALoweredCeiling() throws IOException {
    ceilingBySecond = second -> second < 60 ? 10_000 : 1000;
    addSeconds(second -> true, second -> 1000);
    for (int second = 60; second < DURATION_S; second++) {
      addRefusal(second, Refusal.Reason.CEILING, 1000, 0);
    }

    assertThat(buildReport().listFailedWindows()).isEmpty();
  }

  @Test
  void findsNoBurstInSteadyTrafficThatStartsAfterTheRange() throws IOException {
    addSeconds(second -> true, second -> second < 40 ? 0 : second == 40 ? 100 : 1000);

    assertThat(buildReport().bursts()).isEmpty();
  }

  @Test
  void doesNotExplainAMissByAProblemThatEndedEarlier() throws IOException {
    problemsBySecond = second -> second < 10 ? List.of("no_agent") : List.of();
    addSeconds(second -> true, second -> second < 20 ? 0 : 1000);
    addRefusal(50, Refusal.Reason.DISK, 5000, 0);

    assertThat(buildReport().listFailedWindows().get(0).cause())
        .doesNotContain("No worker machine");
  }

  private void addRefusal(int second, Refusal.Reason reason, long count, long readmittedCount) {
    notes.add(
        createTrafficNote(
            second,
            new HistoryNote.Traffic(
                "m1",
                count,
                Map.of(reason, count),
                readmittedCount,
                Map.of(),
                Map.of(),
                Map.of(),
                null)));
  }

  @Override
  public ClusterStatus readStatus() {
    return new ClusterStatus(
        (START_SECOND + 1000) * 1000,
        0L,
        null,
        List.of(),
        new ClusterStatus.Workers(2, 0, 0),
        "signal",
        "quiet",
        10_000,
        LoadStatus.EMPTY,
        FleetStatus.EMPTY,
        CostStatus.ZERO,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        ClusterStatus.Parameters.fromConfig(config),
        false,
        Readiness.fromReasons(List.of()),
        List.of(),
        null,
        List.of());
  }

  @Override
  public NotePage readNotes(long fromMs, long toMs, long after) {
    if (toMs == 0) {
      return new NotePage(List.of(), firstPosition, true);
    }
    int endIndex = Math.min(notes.size(), (int) after + 50);
    return new NotePage(
        notes.subList((int) after, endIndex).stream()
            .filter(note -> note.timeMs() >= fromMs && note.timeMs() < toMs)
            .toList(),
        endIndex,
        endIndex == notes.size());
  }

  @Override
  public LatencyPage readLatencies(long fromSecond) {
    long nextSecond = Math.min(finalEndSecond, fromSecond + 25);
    return new LatencyPage(
        rows.stream()
            .filter(row -> row.second() >= fromSecond && row.second() < nextSecond)
            .filter(row -> row.second() >= firstLatencySecond)
            .toList(),
        refusals.stream()
            .filter(row -> row.second() >= fromSecond && row.second() < nextSecond)
            .toList(),
        waitRows.stream()
            .filter(row -> row.second() >= fromSecond && row.second() < nextSecond)
            .toList(),
        lateCommits.stream()
            .filter(row -> row.second() >= fromSecond && row.second() < nextSecond)
            .toList(),
        firstLatencySecond,
        nextSecond);
  }

  private Report buildReport() throws IOException {
    return RangeReport.buildReport(
        this, START_SECOND * 1000, (START_SECOND + DURATION_S) * 1000, Duration.ofHours(1));
  }

  /** Two hot workers can score 2,000/s, and the brokers cost one core. */
  private void addSeconds(IntPredicate hasSample, IntUnaryOperator messageCount) {
    for (int second = -1; second < DURATION_S; second++) {
      if (hasSample.test(second)) {
        addSample(second, CostStatus.of(2 * second, 0, 0, second), 0);
      }
      int count = messageCount.applyAsInt(second);
      rows.add(new LatencyPage.Row(START_SECOND + second, "m1", count, Map.of(100, count)));
    }
  }

  private void addSample(int second, CostStatus cost, long coldStartCount) {
    long timeMs = (START_SECOND + second) * 1000;
    notes.add(
        new HistoryNote(
            timeMs,
            0,
            List.of(),
            new HistoryNote.Sample(
                timeMs + 1000,
                "quiet",
                ceilingBySecond.applyAsInt(second),
                new ClusterStatus.Workers(2, 0, 0),
                Json.decode("{\"capacity\": 2000}".getBytes(UTF_8), LoadStatus.class),
                cost.coreSeconds(),
                List.of(),
                cost,
                List.of(),
                coldStartCount,
                List.of(),
                problemsBySecond.apply(second),
                List.of()),
            List.of(),
            List.of(),
            isCurrentRelease
                ? new HistoryNote.RunPosition(0, second + 1, second == DURATION_S - 1)
                : null));
  }

  /** The messages of seconds 30 to 37 arrive in seconds 38 and 39. */
  private static int countAroundGap(int second) {
    return second < 30 || second >= 40 ? 1000 : second < 38 ? 0 : 5000;
  }

  private static HistoryNote createTrafficNote(int second, HistoryNote.Traffic traffic) {
    return new HistoryNote(
        (START_SECOND + second) * 1000, 1, List.of(traffic), null, List.of(), List.of());
  }
}
