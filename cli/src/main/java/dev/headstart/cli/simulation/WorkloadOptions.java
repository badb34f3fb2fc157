package dev.headstart.cli.simulation;

import dev.headstart.report.ReportFiles;
import dev.headstart.simulator.traffic.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The trace argument and its {@code --scale}. */
final class WorkloadOptions {
  @Parameters(paramLabel = "TRACE", description = "A JSON Lines trace, plain or gzip.")
  Path trace = Path.of("");

  @Option(
      names = "--scale",
      paramLabel = "X",
      description = "Multiplies the load, but not the fleet or the ceiling (default: 1).")
  double scale = 1;

  /** Checks that {@code reportFile} can be written, and then validates the trace. */
  Workload loadWorkload(@Nullable Path reportFile) throws IOException {
    if (reportFile != null) {
      ReportFiles.prepareOutput(reportFile, List.of(trace));
    }
    return Workload.fromFile(trace, scale);
  }
}
