package dev.headstart.cli.simulation;

import dev.headstart.workload.generator.Scenario;
import dev.headstart.workload.generator.TracePlan;
import dev.headstart.workload.generator.Vocabulary;
import dev.headstart.workload.heldout.BackgroundTexts;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The real texts of {@code held-out-night}, which are read once for all seeds. Thread-safe. */
final class BackgroundOption {
  @Option(
      names = "--background",
      paramLabel = "TRACE",
      description = "For held-out-night: a trace with at least 1,000 real texts.")
  @Nullable Path trace;

  private @Nullable BackgroundTexts texts;

  synchronized TracePlan createPlan(Scenario scenario, long seed, Vocabulary vocabulary) {
    if (scenario != Scenario.HELD_OUT_NIGHT || trace == null) {
      return scenario.createPlan(seed, vocabulary);
    }
    if (texts == null) {
      texts = BackgroundTexts.readTrace(trace);
    }
    return Scenario.createHeldOutPlan(seed, texts);
  }
}
