package dev.headstart.system.fault;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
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
      @Option(names = "--start-at", defaultValue = "0", description = "Unix time in seconds.")
          long startSeconds)
      throws IOException, InterruptedException {
    FaultScenario scenario = FaultScenario.readFile(scenarioFile);
    Thread.sleep(Math.max(0, startSeconds * 1000 - System.currentTimeMillis()));
    try (LoadRecorder recorder =
        new LoadRecorder(urls, shardCount, PRODUCER_COUNT, peakRate / FaultScenario.BURST_FACTOR)) {
      scenario.runSteps(recorder, peakRate);
      // Half a second of the peak is within a shortened retention, also on the least loaded shard.
      recorder.finishRecording((long) (peakRate / 2), FINISH_TIMEOUT).writeFile(historyFile);
      System.out.println("The hot key is on shard " + recorder.getHotShard());
    }
  }

  @Command(name = "generate", description = "Prints a scenario of random overlapping faults.")
  void generateScenario(
      @Parameters(paramLabel = "SEED") long seed,
      @Option(names = "--brokers", defaultValue = "3") int brokerCount) {
    System.out.print(new RandomScenario(seed, brokerCount).generateText());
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
    return HistoryReport.printReport(History.readFile(historyFile), windows, ceiling) ? 0 : 1;
  }

  @Command(
      name = "check-agent",
      description = "Checks the history and the processes of this machine's agent.")
  int checkAgent(@Parameters(paramLabel = "DATA_DIRECTORY") Path dataDirectory) throws IOException {
    AgentHistoryChecker.Result result = AgentHistoryChecker.checkDirectory(dataDirectory);
    System.out.println(result);
    return result.violations().isEmpty() ? 0 : 1;
  }
}
