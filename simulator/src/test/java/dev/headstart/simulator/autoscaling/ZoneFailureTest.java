package dev.headstart.simulator.autoscaling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.HeadstartConfig;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A zone is lost as a sustained burst reaches the ceiling, and launches are refused for two
 * minutes.
 */
class ZoneFailureTest {
  private static final int PEAK_S = 100;
  private static final int DURATION_S = 300;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"600000, 1000, 0", "600000, 1000, 21", "3000000, 7800, 0"})
  void contractHoldsAgainWithinThirtySeconds(int ceiling, int workerRate, int machineCount)
      throws IOException {
    HeadstartConfig config =
        HeadstartConfig.DEFAULTS
            .with("admission.ceiling", ceiling + "/s")
            .with("autoscaler.worker_rate", workerRate + "/s");

    Report report =
        simulateLoss(
            machineCount == 0
                ? config
                : config.with("simulation.machine_count", String.valueOf(machineCount)));

    assertThat(report.timeline().get(PEAK_S + 1).capacity())
        .isLessThan(3 * report.timeline().get(PEAK_S - 1).capacity() / 4);
    assertThat(findLastMissedSecond(report)).isBetween(PEAK_S, PEAK_S + 29);
    assertThat(report.timeline().subList(PEAK_S, PEAK_S + 119))
        .allMatch(row -> row.coldStarts() == 0);
  }

  @Test
  void withoutCoverItIsMissedUntilLaunchesSucceed() throws IOException {
    Report report = simulateLoss(HeadstartConfig.DEFAULTS.with("autoscaler.zone_cover", "none"));

    assertThat(findLastMissedSecond(report)).isGreaterThan(PEAK_S + 170);
  }

  @Test
  void hotCoverNeedsNoResume() throws IOException {
    Report report = simulateLoss(HeadstartConfig.DEFAULTS.with("autoscaler.zone_cover", "hot"));

    assertThat(report.timeline().get(PEAK_S + 1).capacity()).isGreaterThanOrEqualTo(600_000);
  }

  private Report simulateLoss(HeadstartConfig config) throws IOException {
    double ceiling = config.admission().ceiling().perSecond();
    Path file = directory.resolve("trace.jsonl");
    try (TraceWriter writer = TraceWriter.create(file)) {
      for (int timeMs = 0; timeMs < 1000 * DURATION_S; timeMs += 50) {
        if (timeMs == 1000 * (PEAK_S - 45)) {
          writer.writeLine(new EventLine(timeMs, "m1", "p9", "goal"));
        }
        double progress = Math.max(0, Math.min(1, (timeMs / 1000.0 - PEAK_S + 20) / 20));
        writer.writeLine(
            new MessageLine(
                timeMs, "m1", "", "", (int) (ceiling * (1 + 13.9 * progress) / 15 / 20)));
      }
    }
    return Simulator.createReport(
        Workload.fromFile(file, 1),
        Trial.ofConfiguredPolicy(
            config
                .with("simulation.zone_count", "3")
                .with("simulation.zone_failure", PEAK_S + "s")));
  }

  /** Returns the last second in which under 99% of the offered messages were on time. */
  private static int findLastMissedSecond(Report report) {
    return report.timeline().stream()
        .filter(
            row ->
                row.matches().values().stream()
                    .anyMatch(match -> match.onTime() < 0.99 * (double) match.offered()))
        .mapToInt(TimelineRow::timeS)
        .max()
        .orElse(-1);
  }
}
