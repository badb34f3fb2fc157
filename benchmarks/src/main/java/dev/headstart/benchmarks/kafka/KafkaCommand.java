package dev.headstart.benchmarks.kafka;

import dev.headstart.benchmarks.cluster.ClusterOptions;
import dev.headstart.core.InvalidInputException;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the same trials on each system in turn. Fails on an audit violation. */
@Command(name = "kafka", description = "Compares Headstart with the same job on Kafka Streams.")
public final class KafkaCommand implements Callable<Integer> {
  private static final double HOT_SHARE = 0.8;
  private static final int GROWTH_FACTOR = 15;

  /** The load of the warm-up, growth and latency trials, as a share of the scorers' capacity. */
  private static final double MODERATE_UTILIZATION = 0.5;

  enum SystemName {
    HEADSTART,
    KAFKA,
    KAFKA_SCATTER
  }

  enum Case {
    EVEN,
    HOT,
    LATENCY,
    GROWTH
  }

  @Option(
      names = "--systems",
      paramLabel = "NAME",
      split = ",",
      defaultValue = "headstart,kafka,kafka_scatter",
      description = "The systems to measure (default: ${DEFAULT-VALUE}).")
  List<SystemName> systemNames = new ArrayList<>();

  @Option(
      names = "--cases",
      paramLabel = "NAME",
      split = ",",
      defaultValue = "even,hot,latency,growth",
      description = "The cases to run (default: ${DEFAULT-VALUE}).")
  List<Case> cases = new ArrayList<>();

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "The size of the full fleet (default: ${DEFAULT-VALUE}).")
  int workerCount = 30;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "The duration of one trial (default: ${DEFAULT-VALUE}).")
  int durationS = 15;

  @Option(
      names = "--warm-up-seconds",
      paramLabel = "N",
      description =
          "The warm-up before the rate cases; the other cases get a third of it (default: ${DEFAULT-VALUE}).")
  int warmUpS = 42;

  @Mixin ClusterOptions options = new ClusterOptions();
  @Mixin KafkaOptions kafkaOptions = new KafkaOptions();

  private final List<String> rows = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
    if (workerCount < 3 || durationS < 3 || warmUpS < 3) {
      throw new InvalidInputException(
          "--workers, --seconds and --warm-up-seconds must be at least 3, found "
              + List.of(workerCount, durationS, warmUpS));
    }
    try {
      for (SystemName name : systemNames) {
        try (SystemUnderTest system = startSystem(name)) {
          runCases(name, system);
        }
      }
    } finally {
      System.out.println("workers=" + workerCount + " seed=" + options.seed);
      rows.forEach(System.out::println);
    }
    return 0;
  }

  private SystemUnderTest startSystem(SystemName name)
      throws IOException, InterruptedException, GeneralSecurityException {
    if (name == SystemName.HEADSTART) {
      return new HeadstartSystem(workerCount, options);
    }
    JobStage scoringStage = name == SystemName.KAFKA ? JobStage.KEYED : JobStage.SCORE;
    return new KafkaSystem(scoringStage, workerCount, options, kafkaOptions);
  }

  private void runCases(SystemName name, SystemUnderTest system)
      throws IOException, InterruptedException, GeneralSecurityException {
    TrialRunner runner = new TrialRunner(system, new ConstantRateTrace(workerCount, options.seed));
    String label = name.name().toLowerCase(Locale.ROOT);
    if (cases.contains(Case.EVEN) || cases.contains(Case.HOT)) {
      int commitMs = kafkaOptions.rateCommitMs / (name == SystemName.KAFKA_SCATTER ? 2 : 1);
      system.prepareFleet(workerCount, new StreamsTuning(commitMs, false));
      warmUpFleet(runner, workerCount, warmUpS);
      runRateCases(name, label, runner);
    }
    List<Integer> commitsMs = kafkaOptions.latencyCommitsMs;
    if (cases.contains(Case.LATENCY)) {
      for (int commitMs : name == SystemName.HEADSTART ? commitsMs.subList(0, 1) : commitsMs) {
        system.prepareFleet(workerCount, new StreamsTuning(commitMs, true));
        RateTrial trial =
            runner.runTrial(warmUpFleet(runner, workerCount, warmUpS / 3), durationS, 0);
        rows.add(
            label
                + " latency "
                + trial.formatFigures()
                + (name == SystemName.HEADSTART ? "" : " commit_ms=" + commitMs));
      }
    }
    if (cases.contains(Case.GROWTH)) {
      int initialCount = Math.max(1, workerCount / GROWTH_FACTOR);
      system.prepareFleet(initialCount, new StreamsTuning(commitsMs.get(0), true));
      double initialRate = warmUpFleet(runner, initialCount, warmUpS / 3);
      TrialRunner.Growth growth = runner.measureGrowth(initialRate, durationS, workerCount);
      rows.add(
          label
              + " growth "
              + growth.trial().formatFigures()
              + " growth_ms="
              + growth.durationMs());
    }
    rows.add(label + " audited_messages=" + runner.getAuditedCount());
  }

  private void runRateCases(SystemName name, String label, TrialRunner runner)
      throws IOException, InterruptedException {
    double fleetRate = (double) workerCount * TrialRunner.WORKER_RATE;
    if (cases.contains(Case.EVEN)) {
      rows.add(label + " even " + runner.findHighestRate(fleetRate, durationS, 0).formatFigures());
    }
    if (cases.contains(Case.HOT)) {
      double hotPartitionShare = HOT_SHARE + (1 - HOT_SHARE) / workerCount;
      double upperBound =
          name == SystemName.KAFKA ? TrialRunner.WORKER_RATE / hotPartitionShare : fleetRate;
      rows.add(
          label
              + " hot "
              + runner.findHighestRate(upperBound, durationS, HOT_SHARE).formatFigures());
    }
  }

  /** Runs an unreported trial on exactly {@code activeCount} workers, and returns its rate. */
  private static double warmUpFleet(TrialRunner runner, int activeCount, int durationS)
      throws IOException, InterruptedException {
    double rate = MODERATE_UTILIZATION * activeCount * TrialRunner.WORKER_RATE;
    runner.waitForWorkers(activeCount);
    runner.runTrial(rate, durationS, 0);
    runner.waitForWorkers(activeCount);
    return rate;
  }
}
