package dev.headstart.simulator.autoscaling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.report.Report;
import dev.headstart.report.TimelineRow;
import dev.headstart.simulator.Simulator;
import dev.headstart.simulator.Trial;
import dev.headstart.simulator.traffic.Workload;
import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.TraceWriter;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The closed loop with a scorer whose time grows with the length of a text. */
class TextLengthTest {
  private static final int DURATION_S = 600;

  @TempDir Path directory;

  /** Runs 40,000/s whose texts change from 75 bytes to {@code textBytes} after one minute. */
  private Report simulateLengthChange(int textBytes) throws IOException {
    Path file = directory.resolve("trace.jsonl");
    try (TraceWriter writer = TraceWriter.create(file)) {
      for (int second = 0; second < DURATION_S; second++) {
        String text = ".".repeat(second < 60 ? 75 : textBytes);
        writer.writeLine(new MessageLine(1000L * second, "m1", "", text, 40_000));
      }
    }
    HeadstartConfig config = HeadstartConfig.DEFAULTS.with("simulation.text_cost_share", "0.85");
    return Simulator.createReport(Workload.fromFile(file, 1), Trial.ofConfiguredPolicy(config));
  }

  private static int countWorkers(TimelineRow row) {
    return row.hot() + row.starting() + row.warm();
  }

  @Test
  void shortTextsKeepTheReserve() throws IOException {
    assertThat(simulateLengthChange(3).timeline()).allMatch(row -> countWorkers(row) >= 600);
  }

  @Test
  void longTextsEnlargeTheHotPoolAndTheReserve() throws IOException {
    // A text of 120 bytes takes 1.51 times as long as one of 75 bytes.
    TimelineRow lastRow = simulateLengthChange(120).timeline().get(DURATION_S - 1);
    assertThat(lastRow.hot()).isGreaterThan(60);
    assertThat(countWorkers(lastRow)).isGreaterThanOrEqualTo(906);
  }

  @Test
  void scoresAcknowledgedMessagesOnTimeWhenTextsSuddenlyGetLonger() throws IOException {
    Report.Totals totals = simulateLengthChange(1000).totals();

    assertThat(totals.late())
        .as("late acknowledged messages, against 1% of one minute's traffic")
        .isLessThan(60 * 40_000 / 100);
  }
}
