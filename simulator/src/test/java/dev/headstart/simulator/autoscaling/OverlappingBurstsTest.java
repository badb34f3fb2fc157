package dev.headstart.simulator.autoscaling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.report.GroundTruth;
import dev.headstart.report.Report;
import dev.headstart.simulator.Simulator;
import dev.headstart.simulator.Trial;
import dev.headstart.simulator.traffic.Workload;
import dev.headstart.workload.trace.EventLine;
import dev.headstart.workload.trace.GroundTruthFile;
import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.TraceWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Bursts of small matches begin during a large one, as in {@code cricket-night}. */
class OverlappingBurstsTest {
  private static final long ONSET_MS = 80_000;
  private static final long PEAK_MS = 100_000;
  private static final double PEAK_RATE = 600_000;

  @TempDir Path directory;

  @Test
  void holdsTheContractWithOneBurst() throws IOException {
    assertThat(simulateBursts(0).listFailedWindows()).isEmpty();
  }

  @Test
  @ExpectedToFail(value = "journal/many-matches.md", withExceptions = AssertionError.class)
  void holdsTheContractWithAFailoverInEachOfManyBursts() throws IOException {
    assertThat(simulateBursts(10).listFailedWindows()).isEmpty();
  }

  private Report simulateBursts(int smallBurstCount) throws IOException {
    Path file = directory.resolve("trace.jsonl");
    try (TraceWriter writer = TraceWriter.create(file)) {
      for (long timeMs = 0; timeMs < 180_000; timeMs += 50) {
        if (timeMs == PEAK_MS - 45_000) {
          writer.writeLine(new EventLine(timeMs, "m1", "p9", "goal"));
        }
        double share =
            timeMs < PEAK_MS
                ? (double) Math.max(0, timeMs - ONSET_MS) / (PEAK_MS - ONSET_MS)
                : Math.pow(0.5, (timeMs - PEAK_MS) / 15_000.0);
        double rate = 40_000 + share * (PEAK_RATE - 41_000);
        writer.writeLine(new MessageLine(timeMs, "m1", "", "", (int) (rate / 20)));
        writer.writeLine(new MessageLine(timeMs, "m2", "", "", 5));
      }
    }
    List<GroundTruth.Burst> bursts = new ArrayList<>();
    bursts.add(
        new GroundTruth.Burst("m1", "event", PEAK_MS - 45_000, ONSET_MS, PEAK_MS, PEAK_RATE, 0));
    for (int index = 1; index <= smallBurstCount; index++) {
      long onsetMs = PEAK_MS + 700L * index;
      bursts.add(
          new GroundTruth.Burst("m2", "event", onsetMs, onsetMs, onsetMs + 10_000, PEAK_RATE, 0));
    }
    GroundTruthFile.writeBeside(
        file, new GroundTruth(GroundTruth.VERSION, "overlapping", 0, "none", bursts, List.of()));
    return Simulator.createReport(
        Workload.fromFile(file, 1), Trial.ofConfiguredPolicy(HeadstartConfig.DEFAULTS));
  }
}
