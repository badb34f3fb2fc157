package dev.headstart.cli.simulation;

import dev.headstart.cli.common.ConfigOptions;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.simulator.EvaluationTable;
import dev.headstart.simulator.Outcome;
import dev.headstart.simulator.ParallelRuns;
import dev.headstart.simulator.SeedResult;
import dev.headstart.simulator.Trial;
import dev.headstart.simulator.policy.PolicyKind;
import dev.headstart.workload.Names;
import dev.headstart.workload.generator.Scenario;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs the autoscaler on many seeds of generated scenarios, without trace files. */
@Command(
    name = "evaluate",
    description =
        "Simulates many seeds of scenarios. Exits with 1 if the configured policy misses the contract on any.")
public final class EvaluateCommand implements Callable<Integer> {
  /** A comma that is not inside a list value such as {@code [goal, penalty]}. */
  private static final Pattern SETTING_SEPARATOR = Pattern.compile(",(?![^\\[]*])");

  @Parameters(
      paramLabel = "SCENARIO",
      arity = "1..*",
      description = "Scenarios, as listed by generate --help.")
  List<String> scenarioNames = new ArrayList<>();

  @Mixin ScenarioOptions scenarioOptions = new ScenarioOptions();

  @Option(
      names = "--variant",
      paramLabel = "KEY=VALUE[,KEY=VALUE]",
      description = "Also runs with these settings, on the same samples. Repeatable.")
  List<String> variants = new ArrayList<>();

  @Option(
      names = "--rivals",
      paramLabel = "NAME",
      split = ",",
      description = "Policies to tune on each seed with the warm pool, or all.")
  List<String> rivalNames = new ArrayList<>();

  @Mixin ConfigOptions configOptions = new ConfigOptions();
  @Mixin ThreadOptions threadOptions = new ThreadOptions();

  @Override
  public Integer call() {
    List<Scenario> scenarios =
        scenarioNames.stream()
            .map(name -> Names.parseName(Scenario.class, "scenario", name))
            .toList();
    boolean allHeld = true;
    for (Scenario scenario : scenarios) {
      List<SeedResult> results = evaluateScenario(scenario);
      printSummaries(Names.formatName(scenario), results);
      allHeld &= results.stream().allMatch(result -> result.outcomes().get(0).contractHeld());
    }
    return allHeld ? 0 : 1;
  }

  private List<SeedResult> evaluateScenario(Scenario scenario) {
    HeadstartConfig config = configOptions.loadConfig();
    List<Trial> trials =
        Stream.concat(
                Stream.of(config), variants.stream().map(variant -> applyVariant(config, variant)))
            .map(Trial::ofConfiguredPolicy)
            .toList();
    List<PolicyKind> rivals =
        rivalNames.equals(List.of("all"))
            ? Stream.of(PolicyKind.values()).filter(PolicyKind::isRival).toList()
            : rivalNames.stream()
                .map(name -> Names.parseName(PolicyKind.class, "policy", name))
                .toList();
    List<Long> seeds = scenarioOptions.listSeeds();
    List<SeedResult> results = new ArrayList<>();
    System.out.println(EvaluationTable.HEADER);
    ParallelRuns.runInOrder(
        seeds,
        threadOptions.getThreadCount(),
        seed ->
            SeedResult.evaluatePlan(
                scenarioOptions.createPlan(scenario, seed), config, trials, rivals),
        result -> {
          results.add(result);
          IntStream.range(0, trials.size())
              .forEach(index -> System.out.println(EvaluationTable.formatRun(result, index)));
        });
    return results;
  }

  private void printSummaries(String scenarioName, List<SeedResult> results) {
    List<Outcome> rivals = results.get(0).tunedRivals();
    IntStream.range(0, rivals.size())
        .mapToObj(
            index ->
                EvaluationTable.formatSummary(
                    scenarioName
                        + ", tuned "
                        + Names.formatName(rivals.get(index).trial().policy()),
                    results,
                    result -> result.tunedRivals().get(index)))
        .forEach(System.out::println);
    IntStream.rangeClosed(0, variants.size())
        .mapToObj(
            index ->
                EvaluationTable.formatSummary(
                    scenarioName + (index == 0 ? "" : ", " + variants.get(index - 1)),
                    results,
                    result -> result.outcomes().get(index)))
        .forEach(System.out::println);
  }

  private static HeadstartConfig applyVariant(HeadstartConfig base, String variant) {
    HeadstartConfig config = base;
    for (String setting : SETTING_SEPARATOR.split(variant, -1)) {
      String[] keyAndValue = setting.split("=", 2);
      if (keyAndValue.length != 2) {
        throw new InvalidInputException(
            "--variant must list KEY=VALUE settings, found '" + setting + "'");
      }
      config = config.with(keyAndValue[0].strip(), keyAndValue[1]);
    }
    return config;
  }
}
