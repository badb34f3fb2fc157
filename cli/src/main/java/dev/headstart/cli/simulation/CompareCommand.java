package dev.headstart.cli.simulation;

import dev.headstart.cli.common.ConfigOptions;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.io.Resources;
import dev.headstart.report.ReportFiles;
import dev.headstart.simulator.Comparison;
import dev.headstart.simulator.traffic.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs every policy on one trace. */
@Command(
    name = "compare",
    description =
        "Simulates every policy on a trace: at its defaults, tuned, and tuned with the warm pool.")
public final class CompareCommand implements Callable<Integer> {
  @Mixin WorkloadOptions workloadOptions = new WorkloadOptions();
  @Mixin ConfigOptions configOptions = new ConfigOptions();
  @Mixin ThreadOptions threadOptions = new ThreadOptions();

  @Option(
      names = "--report",
      paramLabel = "FILE.json",
      description = "The table as JSON, with an HTML plot of cost against late messages beside it.")
  @Nullable Path reportFile;

  @Override
  public Integer call() throws IOException {
    HeadstartConfig config = configOptions.loadConfig();
    int threadCount = threadOptions.getThreadCount();
    Workload workload = workloadOptions.loadWorkload(reportFile);
    System.out.println(
        "Tuning each policy on this trace. The baselines are simulated re-implementations of the published algorithms.");
    Comparison comparison = Comparison.comparePolicies(workload, config, threadCount);
    if (reportFile != null) {
      System.out.println(
          "Wrote "
              + reportFile
              + " and "
              + ReportFiles.writeDocument(
                  comparison, Resources.readText(Comparison.class, "comparison.js"), reportFile));
    }
    System.out.println("Assumptions: " + comparison.parameters());
    System.out.println(comparison.formatTable());
    return 0;
  }
}
