package dev.headstart.system.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.cli.local.NodeProcess;
import dev.headstart.core.config.ConfigWriter;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.system.CommandProcess;
import dev.headstart.system.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code headstart settings} against a running cluster. */
@Tag("long")
class SettingsCommandsTest {
  @TempDir static Path directory;
  @AutoClose static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.start(
            "settings", TestCluster.createPacedConfig().with("autoscaler.min_workers", "1"));
  }

  @Test
  void changesTakeEffectAndSurviveRestartUntilReset() throws Exception {
    String kickoff = Instant.now().plusSeconds(3600).truncatedTo(ChronoUnit.SECONDS).toString();
    Path schedule =
        Files.writeString(
            directory.resolve("fixtures.yaml"),
            "fixtures:\r\n  - match: final\r\n    kickoff: " + kickoff + "\r\n");
    cluster.waitForStatus("one worker is hot", status -> status.workers().hot() == 1);

    runSettings(0, "pin", "3", "--for=1h");
    runSettings(0, "ceiling", "2k/s");
    runSettings(0, "retention", "90m");
    runSettings(0, "schedule", schedule.toString());
    cluster.waitForStatus(
        "the pin and the ceiling apply",
        status -> status.workers().hot() == 3 && status.ceiling() == 2000);

    cluster.getNodes().getBrokers().forEach(NodeProcess::kill);
    cluster.startStoppedNodes();
    waitForSettings("ceiling      2,000/s", "retention    1h30m", "3 workers until", kickoff);

    for (String setting : new String[] {"pin", "ceiling", "retention", "schedule"}) {
      runSettings(0, "reset", setting);
    }
    waitForSettings(
        "ceiling      3,800/s", "retention    24h", "pin          none", "fixtures     0");
    cluster.waitForStatus(
        "the configured values apply",
        status -> status.workers().hot() == 1 && status.ceiling() == 3800);
  }

  @Test
  void calibrationAppliesWithoutARestartUntilReset() throws Exception {
    HeadstartConfig config = TestCluster.createPacedConfig().with("autoscaler.min_workers", "2");
    Path file =
        Files.writeString(directory.resolve("calibrated.yaml"), ConfigWriter.toYaml(config));
    Path foreign =
        Files.writeString(directory.resolve("foreign.yaml"), "autoscaler: {worker_rate: 7/s}");

    assertThat(runSettings(2, "calibration", foreign.toString())).contains("--config");
    assertThat(runSettings(0, "calibration", file.toString()))
        .contains("min_workers: 2")
        .doesNotContain("max_workers", "worker_rate", "cold_start");
    cluster.waitForStatus("two workers are hot", status -> status.workers().hot() == 2);
    assertThat(runSettings(0, "reset", "calibration")).contains("calibration  none");
    cluster.waitForStatus("one worker is hot", status -> status.workers().hot() == 1);

    runSettings(0, "reset", "learned");
    double coldStartMs = (double) config.autoscaler().coldStart().toMillis();
    cluster.waitForStatus(
        "the cold start is the configured one",
        status -> status.fleet().learned().getOrDefault("cold_start_ms", 0.0) == coldStartMs);
  }

  @Test
  void rejectsInvalidValues() throws Exception {
    assertThat(runSettings(2, "ceiling", "0/s")).contains("ceiling", "must");
    assertThat(runSettings(2, "retention", "10ms")).contains("retention", "must");
    assertThat(runSettings(2, "pin", "2", "--for=25h")).contains("duration", "must");
    waitForSettings("ceiling      3,800/s", "retention    24h", "pin          none");
  }

  private static void waitForSettings(String... expectedTexts) throws Exception {
    TestCluster.waitUntil(
        "the settings show " + String.join(", ", expectedTexts),
        () -> Stream.of(expectedTexts).allMatch(runSettings(0, "show")::contains));
  }

  private static String runSettings(int expectedExitCode, String... arguments) throws Exception {
    String[] command =
        Stream.of(
                new String[] {"settings"},
                arguments,
                new String[] {"--url=" + cluster.getUrl(0), "--retry-timeout=2m"})
            .flatMap(Stream::of)
            .toArray(String[]::new);
    try (CommandProcess process =
        CommandProcess.start(directory.resolve("settings.log"), command)) {
      assertThat(process.waitForExit()).as(process.readOutput()).isEqualTo(expectedExitCode);
      return process.readOutput();
    }
  }
}
