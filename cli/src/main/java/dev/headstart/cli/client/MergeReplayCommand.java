package dev.headstart.cli.client;

import static java.util.Objects.requireNonNull;

import dev.headstart.workload.replay.MeasurementLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Builds one report from the parts of a split replay. */
@Command(
    name = "merge-replay",
    description =
        "Builds one report from the parts of `replay --part`. Exits with 1 if the contract is missed.")
public final class MergeReplayCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description = "The --measurements file of every part.")
  List<Path> files = new ArrayList<>();

  @Mixin ReportOption report = new ReportOption();
  @Spec @Nullable CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    report.prepareOutput(files);
    return report.publishResult(
        MeasurementLog.mergeLogs(files), requireNonNull(spec).commandLine().getOut());
  }
}
