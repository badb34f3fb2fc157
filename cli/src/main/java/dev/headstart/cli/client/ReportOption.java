package dev.headstart.cli.client;

import dev.headstart.core.InvalidInputException;
import dev.headstart.report.ReportFiles;
import dev.headstart.workload.replay.ReplayResult;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --report} option of the commands that produce a live report. */
final class ReportOption {
  @Option(
      names = "--report",
      paramLabel = "FILE.json",
      description = "The report to write, with an HTML page beside it.")
  @Nullable Path file;

  /** Fails before any long work if the report cannot be written, or would overwrite an input. */
  void prepareOutput(List<Path> inputs) throws IOException {
    if (file != null) {
      ReportFiles.prepareOutput(file, inputs);
    }
  }

  void requireDistinct(Path otherOutput) {
    if (file != null
        && file.toAbsolutePath().normalize().equals(otherOutput.toAbsolutePath().normalize())) {
      throw new InvalidInputException("cannot write two outputs to " + file);
    }
  }

  /** Writes the report, prints its summary and returns the exit status. */
  int publishResult(ReplayResult result, PrintWriter output) throws IOException {
    if (file != null && result.hasVerdict()) {
      output.println("Wrote " + file + " and " + ReportFiles.writeReport(result.report(), file));
    }
    output.println(result.formatSummary());
    return result.isSuccess() ? 0 : 1;
  }
}
