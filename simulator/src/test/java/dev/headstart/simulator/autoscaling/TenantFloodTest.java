package dev.headstart.simulator.autoscaling;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.headstart.core.config.ConfigLoader;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.message.MatchEventType;
import dev.headstart.report.Report;
import dev.headstart.simulator.Simulator;
import dev.headstart.simulator.Trial;
import dev.headstart.simulator.traffic.Workload;
import dev.headstart.workload.trace.EventLine;
import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.TraceWriter;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One of 50 tenants offers four times its quota without warning, and another has a goal. */
@Tag("long")
class TenantFloodTest {
  private static final int TENANT_COUNT = 50;
  private static final int QUOTA = 10_000;
  private static final int DURATION_S = 200;
  private static final int GOAL_S = 70;
  private static final String TEXT = ".".repeat(75);

  @TempDir Path directory;

  /** The flood starts before the goal's workers have resumed, or on the burst's ramp. */
  @ParameterizedTest
  @CsvSource({"1, 30", "2000, 30", "1, 110", "2000, 110"})
  void floodGetsItsQuotaAndTheOthersNoRefusal(int matchCount, int floodStartS) throws IOException {
    Report report =
        Simulator.createReport(
            Workload.fromFile(writeTrace(matchCount, floodStartS), 1),
            Trial.ofConfiguredPolicy(loadConfig()));

    long floodCount = 4L * QUOTA * (DURATION_S - floodStartS);
    assertThat(report.matches())
        .filteredOn(verdict -> !verdict.match().startsWith("t0-"))
        .hasSize(TENANT_COUNT - 1)
        .allMatch(verdict -> verdict.refused() == 0 && verdict.onTime() == verdict.offered());
    assertThat(floodCount - report.totals().refused())
        .isCloseTo(floodCount / 4, withinPercentage(5));
    assertThat(report.totals().late()).isZero();
  }

  private static HeadstartConfig loadConfig() {
    StringBuilder yaml = new StringBuilder("tenants:\n");
    for (int index = 0; index < TENANT_COUNT; index++) {
      yaml.append(
          "  t%d: {match_prefix: t%d-, ceiling: %d/s}\n"
              .formatted(index, index, index == 1 ? 500_000 : QUOTA));
    }
    return ConfigLoader.parseYaml(yaml.toString(), HeadstartConfig.DEFAULTS);
  }

  private Path writeTrace(int matchCount, int floodStartS) throws IOException {
    Path file = directory.resolve("trace.jsonl");
    try (TraceWriter writer = TraceWriter.create(file)) {
      for (int second = 0; second < DURATION_S; second++) {
        long timeMs = 1000L * second;
        if (second == GOAL_S) {
          writer.writeLine(new EventLine(timeMs, "t1-m", "", MatchEventType.GOAL));
        }
        writer.writeLine(new MessageLine(timeMs, "t1-m", "", TEXT, getGoalRate(second)));
        for (int index = 2; index < TENANT_COUNT; index++) {
          writer.writeLine(new MessageLine(timeMs, "t" + index + "-m", "", TEXT, 600));
        }
        for (int index = 0; second >= floodStartS && index < matchCount; index++) {
          writer.writeLine(
              new MessageLine(timeMs, "t0-" + index, "", TEXT, 4.0 * QUOTA / matchCount));
        }
      }
    }
    return file;
  }

  /** The peak comes 45 s after the goal, on a ramp of 15 s. */
  private static int getGoalRate(int second) {
    int sincePeakS = second - GOAL_S - 45;
    double share =
        sincePeakS < 0 ? Math.max(0, 1 + sincePeakS / 15.0) : Math.exp(-sincePeakS / 25.0);
    return 12_000 + (int) (450_000 * share);
  }
}
