package dev.headstart.cli.simulation;

import dev.headstart.cli.common.ConfigOptions;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.report.ContractWindow;
import dev.headstart.simulator.FailureSearch;
import dev.headstart.simulator.FailureSearch.BurstResult;
import dev.headstart.simulator.ParallelRuns;
import dev.headstart.workload.Names;
import dev.headstart.workload.generator.SearchOptions;
import dev.headstart.workload.generator.WarningForm;
import dev.headstart.workload.trace.TraceReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the {@link FailureSearch}, and prints each failed burst. */
@Command(
    name = "search",
    description =
        "Simulates nights with varied warnings and faults, and lists the bursts that miss the contract. Exits with 1 if any does.")
public final class SearchCommand implements Callable<Integer> {
  @Option(
      names = "--seeds",
      paramLabel = "FIRST-LAST",
      description = "The nights, of an hour and about ten bursts each (default: 1-50).")
  String seedRange = "1-50";

  @Option(
      names = "--texts",
      paramLabel = "TRACE",
      description = "A trace whose texts some nights use as background and reactions.")
  @Nullable Path textsFile;

  @Option(
      names = "--form",
      paramLabel = "NAME",
      description = "Uses only this form of text warning.")
  @Nullable String formName;

  @Option(
      names = "--share",
      paramLabel = "FRACTION",
      description = "The share of a match's texts in each warning (default: 0.12 to 0.4).")
  @Nullable Double share;

  @Option(
      names = "--text-rate",
      paramLabel = "N",
      description = "Distinct texts per match and second (default: 50 to 500).")
  @Nullable Integer textRate;

  @Mixin ConfigOptions configOptions = new ConfigOptions();
  @Mixin ThreadOptions threadOptions = new ThreadOptions();

  @Override
  public Integer call() {
    HeadstartConfig config = configOptions.loadConfig();
    SearchOptions options = createOptions();
    List<BurstResult> results = new ArrayList<>();
    ParallelRuns.runInOrder(
        ScenarioOptions.parseSeeds("--seeds", seedRange),
        threadOptions.getThreadCount(),
        seed -> FailureSearch.runNight(seed, options, config),
        bursts -> {
          results.addAll(bursts);
          bursts.forEach(SearchCommand::printFailure);
        });
    long failedCount = results.stream().filter(burst -> !burst.failedWindows().isEmpty()).count();
    System.out.println(failedCount + " of " + results.size() + " bursts failed");
    return failedCount == 0 ? 0 : 1;
  }

  private SearchOptions createOptions() {
    if (share != null && !(share > 0 && share <= 1)) {
      throw new InvalidInputException("--share must be above 0 and at most 1, found " + share);
    }
    if (textRate != null && (textRate < 1 || textRate > 1000)) {
      throw new InvalidInputException("--text-rate must be from 1 to 1000, found " + textRate);
    }
    return new SearchOptions(
        textsFile == null ? List.of() : TraceReader.readTexts(textsFile),
        Optional.ofNullable(formName).map(name -> Names.parseName(WarningForm.class, "form", name)),
        Optional.ofNullable(share),
        Optional.ofNullable(textRate),
        SearchOptions.DEFAULT_DURATION_S);
  }

  private static void printFailure(BurstResult burst) {
    if (!burst.failedWindows().isEmpty()) {
      ContractWindow window = burst.failedWindows().get(0);
      System.out.printf(
          Locale.ROOT,
          "seed %d, %s at %d s, %.1f%% on time: %s%n",
          burst.seed(),
          window.kind(),
          window.startS(),
          100 * window.computeOnTimeShare(),
          String.join(" ", burst.properties()));
    }
  }
}
