package dev.headstart.benchmarks.cluster;

import dev.headstart.benchmarks.cluster.BenchmarkCluster.Measurement;
import dev.headstart.cli.local.LocalProfile;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.workload.Names;
import dev.headstart.workload.generator.Scenario;
import dev.headstart.workload.report.Report;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Replays a burst against the reference profile. Exits with 1 if the contract is missed. */
@Command(
    name = "burst",
    description = "Replays 40,000 to 600,000 messages/s with 80%% on one key, on paced workers.")
public final class BurstCommand implements Callable<Integer> {
  @Option(
      names = "--scenario",
      paramLabel = "NAME",
      description = "A scenario of `headstart generate` (default: ${DEFAULT-VALUE}).")
  String scenarioName = "hot-key";

  @Option(
      names = "--scale",
      paramLabel = "X",
      description = "Multiplies the load, but not the ceiling (default: 1).")
  double scale = 1;

  @Mixin ClusterOptions options = new ClusterOptions();

  @Override
  public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
    Scenario scenario = Names.parseName(Scenario.class, "scenario", scenarioName);
    HeadstartConfig reference =
        LocalProfile.REFERENCE.createConfig(Runtime.getRuntime().availableProcessors());
    // The trace opens at its baseline without a warning, so the hot floor grows with the load.
    int minWorkers =
        (int)
            Math.min(
                reference.autoscaler().maxWorkers(),
                Math.ceil(Math.max(1, scale) * reference.autoscaler().minWorkers()));
    HeadstartConfig config = reference.with("autoscaler.min_workers", String.valueOf(minWorkers));
    Measurement measurement;
    try (BenchmarkCluster cluster = BenchmarkCluster.start(config, options)) {
      scenario.createPlan(options.seed).writeFiles(cluster.getTraceFile());
      measurement = cluster.replayTrace(scale);
    }
    boolean held = measurement.result().isSuccess();
    Report.Totals totals = measurement.result().report().totals();
    System.out.printf(
        Locale.ROOT,
        "contract=%s late=%d refused=%d %s burst_p99_ms=%d%n",
        held ? "held" : "missed",
        totals.late(),
        totals.refused(),
        measurement.formatUsage(),
        totals.worstBurstP99Ms());
    return held ? 0 : 1;
  }
}
