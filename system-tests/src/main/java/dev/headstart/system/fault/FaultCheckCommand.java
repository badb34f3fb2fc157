package dev.headstart.system.fault;

import dev.headstart.core.config.ConfigLoader;
import dev.headstart.core.config.HeadstartConfig;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * The command line of the recorder and the checkers. It exits with 1 after a violation or a missed
 * target.
 */
@Command(name = "fault-check", subcommands = CommandLine.HelpCommand.class)
public final class FaultCheckCommand {
  private static final int PRODUCER_COUNT = 64;
  private static final Duration FINISH_TIMEOUT = Duration.ofSeconds(40);
  private static final Duration RESTORE_TIMEOUT = Duration.ofSeconds(90);

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new FaultCheckCommand()).execute(arguments));
  }

  @Command(
      name = "record",
      description = "Runs a scenario's load against a new cluster, and writes the history.")
  void recordHistory(
      @Parameters(paramLabel = "SCENARIO") Path scenarioFile,
      @Parameters(paramLabel = "HISTORY") Path historyFile,
      @Option(
              names = "--urls",
              required = true,
              split = ",",
              description = "Every broker, in id order.")
          List<URI> urls,
      @Option(names = "--peak", required = true, description = "Messages per second.")
          double peakRate,
      @Option(names = "--shards", defaultValue = "3") int shardCount,
      @Option(names = "--credentials", description = "The output of `headstart credentials`.")
          Optional<Path> credentialsDirectory,
      @Option(
              names = "--restore-config",
              description =
                  "Restores the last backup into a local cluster with this configuration.")
          Optional<Path> restoreConfigFile,
      @Option(names = "--set", description = "Overrides a setting of --restore-config.")
          @Nullable Map<String, String> settings,
      @Option(names = "--start-at", defaultValue = "0", description = "Unix time in seconds.")
          long startSeconds)
      throws IOException, InterruptedException {
    FaultScenario scenario = FaultScenario.readFile(scenarioFile);
    RecorderOptions options =
        new RecorderOptions(
            urls,
            shardCount,
            PRODUCER_COUNT,
            peakRate / FaultScenario.BURST_FACTOR,
            scenario.getFeatures(),
            credentialsDirectory);
    AtomicReference<RecordedBackup> backup = new AtomicReference<>();
    Thread.sleep(Math.max(0, startSeconds * 1000 - System.currentTimeMillis()));
    LoadRecorder recorder = new LoadRecorder(options, null);
    try (recorder) {
      scenario.runSteps(
          recorder, peakRate, historyFile.toAbsolutePath().resolveSibling(""), backup::set);
      // Half a second of the peak is within a shortened retention, also on the least loaded shard.
      recorder.finishRecording((long) (peakRate / 2), FINISH_TIMEOUT).writeFile(historyFile);
      System.out.printf(
          "The hot key is on shard %d; %d corrections%n",
          recorder.getHotShard(), recorder.getCorrectionCount());
    }
    RecordedBackup lastBackup = backup.get();
    if (lastBackup != null && restoreConfigFile.isPresent()) {
      HeadstartConfig config =
          ConfigLoader.loadFile(restoreConfigFile.get(), HeadstartConfig.DEFAULTS);
      for (var setting :
          Objects.requireNonNullElse(settings, Map.<String, String>of()).entrySet()) {
        config = config.with(setting.getKey(), setting.getValue());
      }
      // One agent runs the whole fleet.
      config = config.with("agent.slots", "4").with("admission.ceiling", "1000/s");
      lastBackup.recordRestore(config, RESTORE_TIMEOUT).writeFile(getRestoreFile(historyFile));
    }
  }

  @Command(name = "generate", description = "Prints a scenario of random overlapping faults.")
  void generateScenario(
      @Parameters(paramLabel = "SEED") long seed,
      @Option(names = "--brokers", defaultValue = "3") int brokerCount,
      @Option(
              names = "--all-features",
              description = "Adds three zones, a rolling upgrade, a backup and every feature.")
          boolean allFeatures) {
    System.out.print(
        allFeatures
            ? new FeatureScenario(seed, brokerCount).generateText()
            : new RandomScenario(seed, brokerCount).generateText());
  }

  @Command(
      name = "check",
      description = "Checks a history against the promises and the scenario's targets.")
  int checkHistory(
      @Parameters(paramLabel = "SCENARIO") Path scenarioFile,
      @Parameters(paramLabel = "HISTORY") Path historyFile,
      @Option(names = "--ceiling", required = true, description = "Messages per second.")
          double ceiling)
      throws IOException {
    List<Window> windows = FaultScenario.readFile(scenarioFile).getWindows();
    boolean passed = HistoryReport.printReport(History.readFile(historyFile), windows, ceiling);
    if (Files.exists(getRestoreFile(historyFile))) {
      System.out.println("The restored cluster:");
      passed &=
          HistoryReport.printReport(
              History.readFile(getRestoreFile(historyFile)), List.of(), ceiling);
    }
    return passed ? 0 : 1;
  }

  @Command(
      name = "check-agent",
      description = "Checks the history and the processes of this machine's agent.")
  int checkAgent(@Parameters(paramLabel = "DATA_DIRECTORY") Path dataDirectory) throws IOException {
    AgentHistoryChecker.Result result = AgentHistoryChecker.checkDirectory(dataDirectory);
    System.out.println(result);
    return result.violations().isEmpty() ? 0 : 1;
  }

  private static Path getRestoreFile(Path historyFile) {
    return historyFile.resolveSibling("restored-" + historyFile.getFileName());
  }
}
