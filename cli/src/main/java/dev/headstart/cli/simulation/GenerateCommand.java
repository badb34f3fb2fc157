package dev.headstart.cli.simulation;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.Rate;
import dev.headstart.report.OutputFiles;
import dev.headstart.workload.Names;
import dev.headstart.workload.generator.RandomTags;
import dev.headstart.workload.generator.Scenario;
import dev.headstart.workload.generator.SmoothedTrace;
import dev.headstart.workload.generator.TracePlan;
import dev.headstart.workload.generator.Vocabulary;
import dev.headstart.workload.trace.GroundTruthFile;
import dev.headstart.workload.trace.LineSource;
import dev.headstart.workload.trace.TraceOutputs;
import dev.headstart.workload.trace.TraceWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Writes a synthetic trace with its ground truth, or a smoothed and scaled copy of a recording. */
@Command(
    name = "generate",
    description = "Writes a trace and its ground truth.",
    modelTransformer = GenerateCommand.ScenarioList.class)
public final class GenerateCommand implements Callable<Integer> {
  private static final String RECORDED = "recorded";

  @Parameters(paramLabel = "SCENARIO", description = "One of the scenarios below.")
  String scenarioName = "";

  @Option(names = "--seed", paramLabel = "N", description = "The random seed (default: 1).")
  long seed = 1;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "FILE",
      description = "The trace to write; gzip if the name ends in .gz.")
  Path output = Path.of("");

  @Option(
      names = "--vocabulary",
      paramLabel = "NAME",
      description = "tuning (default), held-out, unlisted, spanish or chinese.")
  @Nullable String vocabularyName;

  @Option(
      names = "--from",
      paramLabel = "FILE",
      description = "For recorded: the trace to smooth and scale.")
  @Nullable Path recording;

  @Option(
      names = "--baseline",
      paramLabel = "RATE",
      description = "For recorded: the median rate to scale to (default: 40k/s).")
  Rate baseline = new Rate(40_000);

  @Option(
      names = "--smooth",
      paramLabel = "DURATION",
      description = "For recorded: the smoothing window (default: 10s).")
  Duration smoothingWindow = Duration.ofSeconds(10);

  @Option(
      names = "--tag",
      paramLabel = "NAME=VALUES",
      description = "Gives each line a random value of a tag, such as team=home,away. Repeatable.")
  List<String> tagDefinitions = new ArrayList<>();

  @Mixin BackgroundOption background = new BackgroundOption();

  /** Lists the scenarios at the end of the usage text. */
  static final class ScenarioList implements picocli.CommandLine.IModelTransformer {
    @Override
    public CommandSpec transform(CommandSpec command) {
      List<String> lines = new ArrayList<>(List.of("", "Scenarios:"));
      for (Scenario scenario : Scenario.values()) {
        lines.add(
            "  %-20s %s"
                .formatted(
                    Names.formatName(scenario), scenario.getDescription().replace("%", "%%")));
      }
      lines.add("  %-20s %s".formatted(RECORDED, "the trace of --from, smoothed and scaled"));
      command.usageMessage().footer(lines.toArray(String[]::new));
      return command;
    }
  }

  @Override
  public Integer call() throws IOException {
    if (scenarioName.equalsIgnoreCase(RECORDED) != (recording != null)) {
      throw new InvalidInputException(
          "the scenario 'recorded' and --from FILE must be used together");
    }
    if (recording == null) {
      writeScenario(Names.parseName(Scenario.class, "scenario", scenarioName));
    } else {
      writeSmoothed(recording);
    }
    return 0;
  }

  private void writeScenario(Scenario scenario) throws IOException {
    Vocabulary vocabulary =
        vocabularyName == null
            ? scenario.selectVocabulary(Vocabulary.TUNING)
            : Names.parseName(Vocabulary.class, "vocabulary", vocabularyName);
    if (background.trace != null) {
      OutputFiles.requireDistinct(background.trace, output);
    }
    TracePlan plan =
        background
            .createPlan(scenario, seed, vocabulary)
            .withTags(new RandomTags(tagDefinitions, seed));
    long lineCount = plan.writeFiles(output);
    System.out.printf(
        Locale.ROOT,
        "Wrote %s (%,d lines, %,d s) and %s (bursts: %d, decoys: %d)%n",
        output,
        lineCount,
        plan.getDurationS(),
        GroundTruthFile.getPathBeside(output),
        plan.getTruth().bursts().size(),
        plan.getTruth().decoys().size());
  }

  private void writeSmoothed(Path input) throws IOException {
    if (smoothingWindow.toSeconds() < 1 || smoothingWindow.toSeconds() > 600) {
      throw new InvalidInputException("--smooth must be between 1s and 10m");
    }
    if (baseline.perSecond() <= 0) {
      throw new InvalidInputException("--baseline must be above 0/s");
    }
    try (LineSource lines =
        new RandomTags(tagDefinitions, seed)
            .wrapLines(
                new SmoothedTrace(
                    input, (int) smoothingWindow.toSeconds(), baseline.perSecond()))) {
      OutputFiles.requireDistinct(input, output);
      if (OutputFiles.hasContent(output) && !TraceOutputs.isGeneratedTrace(output)) {
        // A smoothed trace looks like a recording, so only an equal one is known to be an output.
        if (!TraceOutputs.hasSameLines(output, lines)) {
          throw OutputFiles.createOverwriteError(output, "the same trace");
        }
        System.out.println(output + " is up to date");
        return;
      }
      if (TraceOutputs.hasGroundTruthFile(output)) {
        if (!TraceOutputs.isGeneratedTrace(output)) {
          throw OutputFiles.createOverwriteError(
              GroundTruthFile.getPathBeside(output), "the ground truth of " + output);
        }
        Files.delete(GroundTruthFile.getPathBeside(output));
      }
      System.out.printf(
          Locale.ROOT, "Wrote %s (%,d lines)%n", output, TraceWriter.writeAll(lines, output));
    }
  }
}
