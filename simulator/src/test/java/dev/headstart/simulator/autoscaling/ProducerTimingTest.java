package dev.headstart.simulator.autoscaling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.message.MatchEventType;
import dev.headstart.report.Report;
import dev.headstart.report.TimelineRow;
import dev.headstart.simulator.Simulator;
import dev.headstart.simulator.Trial;
import dev.headstart.simulator.traffic.Workload;
import dev.headstart.workload.trace.EventLine;
import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.TraceWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Producers that pause or flush, with an unchanged demand. */
class ProducerTimingTest {
  private static final int STEP_MS = 50;
  @TempDir Path directory;

  private Report simulateRates(
      int durationS, MatchEventType event, int eventS, IntToDoubleFunction rateByTimeMs)
      throws IOException {
    return simulateRates(HeadstartConfig.DEFAULTS, durationS, event, eventS, rateByTimeMs);
  }

  private Report simulateRates(
      HeadstartConfig config,
      int durationS,
      MatchEventType event,
      int eventS,
      IntToDoubleFunction rateByTimeMs)
      throws IOException {
    Path file = directory.resolve("trace.jsonl");
    try (TraceWriter writer = TraceWriter.create(file)) {
      for (int timeMs = 0; timeMs < 1000 * durationS; timeMs += STEP_MS) {
        if (timeMs == 1000 * eventS) {
          writer.writeLine(new EventLine(timeMs, "m1", "", event));
        }
        writer.writeLine(
            new MessageLine(
                timeMs, "m1", "", "", rateByTimeMs.applyAsDouble(timeMs) * STEP_MS / 1000));
      }
    }
    return Simulator.createReport(Workload.fromFile(file, 1), Trial.ofConfiguredPolicy(config));
  }

  @ParameterizedTest
  @CsvSource({"2, 0", "8, 0", "3, 0.5"})
  void aPauseInABurstSuspendsNoWorker(int pauseS, double remainingShare) throws IOException {
    Report report =
        simulateRates(
            110,
            MatchEventType.GOAL,
            25,
            timeMs ->
                (40_000 + 23 * Math.min(20_000, Math.max(0, timeMs - 45_000)))
                    * (timeMs >= 80_000 && timeMs < 80_000 + 1000 * pauseS ? remainingShare : 1));

    assertThat(report.timeline().subList(79, 100)).allMatch(row -> row.hot() >= 500);
    assertThat(report.totals().countLateOrRefused()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 400, 500, 600, 750})
  void aPauseBetweenFrequentFlushesKeepsTheFleet(int periodMs) throws IOException {
    Report report =
        simulateRates(
            170,
            MatchEventType.GOAL,
            25,
            timeMs ->
                timeMs % periodMs != 0 || (timeMs >= 140_000 && timeMs < 143_000)
                    ? 0
                    : (40_000.0 + 23 * Math.min(20_000, Math.max(0, timeMs - 45_000)))
                        * periodMs
                        / STEP_MS);

    assertThat(report.timeline().subList(130, 160).stream().map(TimelineRow::hot))
        .allMatch(hotCount -> hotCount >= 490);
  }

  @ParameterizedTest
  @CsvSource({"2000, 1", "3000, 1", "1, 0.28"})
  void aGradualOrPartialPauseKeepsTheFleet(int edgeMs, double pausedShare) throws IOException {
    Report report =
        simulateRates(
            170,
            MatchEventType.GOAL,
            25,
            timeMs -> {
              double depth = 1 - (Math.abs(timeMs - 140_000) - 1000.0) / edgeMs;
              return (40_000 + 23 * Math.min(20_000, Math.max(0, timeMs - 45_000)))
                  * (1 - pausedShare * Math.max(0, Math.min(1, depth)));
            });

    assertThat(report.timeline().subList(130, 160)).allMatch(row -> row.hot() >= 490);
    assertThat(report.totals().countLateOrRefused()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {2000, 3000})
  void aPauseAtTheOnsetCausesNoRefusalAfterThePeak(int pauseMs) throws IOException {
    List<TimelineRow> rows = simulatePauseAtOnset(pauseMs).timeline().subList(70, 130);

    assertThat(rows.stream().flatMap(row -> row.matches().values().stream()))
        .allMatch(counts -> counts.refused() == 0);
  }

  @Test
  @ExpectedToFail(
      value = "The pause hides the onset, at which the fastest tier must be resumed",
      withExceptions = AssertionError.class)
  void holdsTheContractWithAPauseAtTheOnsetAndAFastTier() throws IOException {
    assertThat(simulatePauseAtOnset(2000).listFailedWindows()).isEmpty();
  }

  /** A warned burst begins at 55 s and peaks at 70 s. */
  private Report simulatePauseAtOnset(int pauseMs) throws IOException {
    return simulateRates(
        HeadstartConfig.DEFAULTS.with(
            "warm_pool.tiers",
            "[{name: a, kind: frozen, resume: 1s, price: 0.35},"
                + " {name: b, kind: hibernated, resume: 10s, price: 0.1},"
                + " {name: c, kind: stopped, resume: 36s, price: 0.01}]"),
        130,
        MatchEventType.GOAL,
        25,
        timeMs -> {
          double progress = Math.min(1, Math.max(0, timeMs - 55_000) / 15_000.0);
          double decay = Math.pow(0.5, Math.max(0, timeMs - 70_000) / 20_000.0);
          return timeMs >= 55_000 && timeMs < 55_000 + pauseMs
              ? 0
              : 40_000 + 290_000 * progress * (2 - progress) * decay;
        });
  }

  @Test
  void anAnnouncedKickoffHasNothingLate() throws IOException {
    Report report =
        simulateRates(
            1500, MatchEventType.KICKOFF, 1300, timeMs -> timeMs < 1_400_000 ? 0 : 40_000);

    assertThat(report.totals().offered()).isEqualTo(4_000_000);
    assertThat(report.totals().countLateOrRefused()).isZero();
  }

  @Test
  void theEndOfAPauseIsNoOnset() throws IOException {
    Report report =
        simulateRates(
            120,
            MatchEventType.GOAL,
            -1,
            timeMs -> timeMs >= 60_000 && timeMs < 63_000 ? 0 : 40_000);

    assertThat(report.timeline().subList(50, 120)).allMatch(row -> row.starting() == 0);
  }

  @ParameterizedTest
  @CsvSource({
    "3000, 50, 0",
    "3000, 500, 0",
    "3100, 50, 0",
    "1000, 50, 0",
    "3000, 50, 20000",
    "3000, 50, 30000"
  })
  void periodicFlushesGetASteadyFleet(int periodMs, int flushMs, int continuousRate)
      throws IOException {
    Report report =
        simulateRates(
            300,
            MatchEventType.GOAL,
            -1,
            timeMs ->
                continuousRate
                    + (timeMs % periodMs < flushMs
                        ? (40_000.0 - continuousRate) * periodMs / flushMs
                        : 0));

    List<TimelineRow> rows = report.timeline().subList(120, 300);
    // A resume counts in ten rows.
    assertThat(rows.stream().mapToInt(TimelineRow::starting).sum()).isLessThan(200);
    IntSummaryStatistics hot = rows.stream().mapToInt(TimelineRow::hot).summaryStatistics();
    assertThat(hot.getMax()).as("%s", hot).isLessThan(160).isLessThan(hot.getMin() + 20);
    assertThat(report.listFailedWindows()).allMatch(window -> window.startS() < 60);
  }

  @Test
  void aPartialPauseBetweenFrequentFlushesKeepsTheFleet() throws IOException {
    Report report = simulatePartialPause(600, 0.3);

    int hotCountBeforePause = report.timeline().get(175).hot();
    assertThat(report.timeline().subList(175, 215).stream().map(TimelineRow::hot))
        .allMatch(hotCount -> hotCount >= 0.9 * hotCountBeforePause);
  }

  @ParameterizedTest
  @CsvSource({"100, 0.3", "100, 0.6", "200, 0.6", "400, 0.6"})
  void aPartialPauseBetweenFrequentFlushesHasNothingLate(int periodMs, double remainingShare)
      throws IOException {
    assertThat(simulatePartialPause(periodMs, remainingShare).totals().countLateOrRefused())
        .isZero();
  }

  private Report simulatePartialPause(int periodMs, double remainingShare) throws IOException {
    return simulateRates(
        220,
        MatchEventType.GOAL,
        25,
        timeMs ->
            timeMs % periodMs != 0
                ? 0
                : (40_000.0 + 17 * Math.min(20_000, Math.max(0, timeMs - 45_000)))
                    * (timeMs >= 180_000 && timeMs < 188_000 ? remainingShare : 1)
                    * periodMs
                    / STEP_MS);
  }

  @Test
  void holdsASecondStepEightySecondsAfterTheGoal() throws IOException {
    Report report =
        simulateRates(
            180,
            MatchEventType.GOAL,
            25,
            timeMs ->
                40_000
                    + 31 * Math.min(10_000, Math.max(0, timeMs - 45_000))
                    + 48 * Math.min(5000, Math.max(0, timeMs - 105_000)));

    assertThat(report.listFailedWindows()).isEmpty();
  }
}
