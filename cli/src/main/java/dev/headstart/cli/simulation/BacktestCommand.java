package dev.headstart.cli.simulation;

import dev.headstart.cli.common.ConfigOptions;
import dev.headstart.core.InvalidInputException;
import dev.headstart.simulator.backtest.Backtest;
import dev.headstart.simulator.backtest.BacktestRow;
import dev.headstart.simulator.backtest.Fold;
import dev.headstart.simulator.policy.PolicyKind;
import dev.headstart.simulator.traffic.Workload;
import dev.headstart.workload.Names;
import dev.headstart.workload.generator.Scenario;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Compares the autoscaler with its rivals on nights that neither has seen. */
@Command(
    name = "backtest",
    description = {
      "Fits each policy to some nights and scores it on others.",
      "A scenario trains on --training-seeds. Each trace file trains on all the other files."
    })
public final class BacktestCommand implements Callable<Integer> {
  /** Tuning keeps about 40 MiB of each night in memory. */
  private static final int MAX_NIGHT_COUNT = 100;

  @Parameters(
      paramLabel = "SCENARIO | TRACE",
      arity = "1..*",
      description = "One scenario, or at least two trace files.")
  List<String> sources = new ArrayList<>();

  @Option(
      names = "--training-seeds",
      paramLabel = "FIRST-LAST",
      description = "The scenario's earlier nights (default: 101-103).")
  String trainingSeedRange = "101-103";

  @Option(
      names = "--policies",
      paramLabel = "NAME",
      split = ",",
      description = "The policies to compare (default: signal and every rival).")
  List<String> policyNames = new ArrayList<>();

  @Option(names = "--hindsight", description = "Also fits each policy to each scored night.")
  boolean withHindsight;

  @Mixin ScenarioOptions scenarioOptions = new ScenarioOptions();

  @Mixin ConfigOptions configOptions = new ConfigOptions();

  @Mixin ThreadOptions threadOptions = new ThreadOptions();

  @Override
  public Integer call() {
    List<PolicyKind> policies =
        policyNames.isEmpty()
            ? Stream.of(PolicyKind.values()).filter(kind -> kind != PolicyKind.ORACLE).toList()
            : policyNames.stream()
                .map(name -> Names.parseName(PolicyKind.class, "policy", name))
                .distinct()
                .toList();
    Backtest backtest =
        new Backtest(createFolds(), configOptions.loadConfig(), threadOptions.getThreadCount());
    System.out.println(BacktestRow.HEADER);
    backtest.comparePolicies(policies, withHindsight, row -> System.out.println(row.formatRow()));
    return 0;
  }

  private List<Fold> createFolds() {
    if (sources.size() > 1 || Files.isRegularFile(Path.of(sources.get(0)))) {
      List<Path> files =
          sources.stream()
              .map(name -> Path.of(name).toAbsolutePath().normalize())
              .distinct()
              .toList();
      checkNightCount(files.size());
      return Fold.leaveOneOut(files.stream().map(file -> Workload.fromFile(file, 1)).toList());
    }
    Scenario scenario = Names.parseName(Scenario.class, "scenario", sources.get(0));
    List<Long> trainingSeeds = ScenarioOptions.parseSeeds("--training-seeds", trainingSeedRange);
    List<Long> scoredSeeds = scenarioOptions.listSeeds();
    checkNightCount(trainingSeeds.size() + scoredSeeds.size());
    if (!Collections.disjoint(trainingSeeds, scoredSeeds)) {
      throw new InvalidInputException(
          "--training-seeds " + trainingSeedRange + " must not overlap --seeds");
    }
    return List.of(
        new Fold(createNights(scenario, trainingSeeds), createNights(scenario, scoredSeeds)));
  }

  private List<Workload> createNights(Scenario scenario, List<Long> seeds) {
    return seeds.stream()
        .map(seed -> Workload.fromPlan(scenarioOptions.createPlan(scenario, seed), 1))
        .toList();
  }

  private static void checkNightCount(int nightCount) {
    if (nightCount < 2 || nightCount > MAX_NIGHT_COUNT) {
      throw new InvalidInputException(
          "backtest needs 2 to %d different nights, found %d"
              .formatted(MAX_NIGHT_COUNT, nightCount));
    }
  }
}
