package dev.headstart.simulator.autoscaling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.report.Report;
import dev.headstart.simulator.Simulator;
import dev.headstart.simulator.Trial;
import dev.headstart.simulator.traffic.Workload;
import dev.headstart.workload.trace.EventLine;
import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.TraceWriter;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The steepest burst comes while a decoy's hedge is being suspended, on the tiers of EC2. */
class SlowSuspensionTest {
  private static final long DECOY_MS = 60_000;
  private static final HeadstartConfig CONFIG =
      HeadstartConfig.DEFAULTS.with(
          "warm_pool.tiers",
          "[{name: hibernated, kind: hibernated, resume: 20s, suspend: 30s, price: 10%,"
              + " min_billing: 60s, min_age: 2m},"
              + " {name: stopped, kind: stopped, resume: 40s, suspend: 30s, price: 5%,"
              + " min_billing: 60s}]");

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(longs = {85_000, 95_000, 105_000})
  void holdsTheContractWithASlowerTierBehindTheSuspendingOne(long goalDelayMs) throws IOException {
    long goalMs = DECOY_MS + goalDelayMs;
    long onsetMs = goalMs + 20_000;
    long peakMs = onsetMs + 10_000;
    Path file = directory.resolve("trace.jsonl");
    try (TraceWriter writer = TraceWriter.create(file)) {
      for (long timeMs = 0; timeMs < peakMs + 40_000; timeMs += 50) {
        if (timeMs == DECOY_MS || timeMs == goalMs) {
          writer.writeLine(new EventLine(timeMs, "m1", "p9", "goal"));
        }
        double share =
            timeMs < peakMs
                ? (double) Math.max(0, timeMs - onsetMs) / (peakMs - onsetMs)
                : Math.pow(0.5, (timeMs - peakMs) / 30_000.0);
        writer.writeLine(new MessageLine(timeMs, "m1", "", "", (int) (2000 + share * 27_950)));
      }
    }

    Report report =
        Simulator.createReport(Workload.fromFile(file, 1), Trial.ofConfiguredPolicy(CONFIG));

    assertThat(report.listFailedWindows()).isEmpty();
  }
}
