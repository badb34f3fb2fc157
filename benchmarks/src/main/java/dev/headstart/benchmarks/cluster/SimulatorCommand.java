package dev.headstart.benchmarks.cluster;

import dev.headstart.autoscaler.FleetSizing;
import dev.headstart.benchmarks.ScratchDirectory;
import dev.headstart.cli.common.ConfigOptions;
import dev.headstart.cli.common.NodeLifecycle;
import dev.headstart.cli.local.ClusterProbe;
import dev.headstart.cli.local.LocalCluster;
import dev.headstart.cli.local.LocalProfile;
import dev.headstart.core.config.ClusterConfig;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.io.ResourceStack;
import dev.headstart.report.Report;
import dev.headstart.report.ReportFiles;
import dev.headstart.simulator.Simulator;
import dev.headstart.simulator.Trial;
import dev.headstart.simulator.traffic.Workload;
import dev.headstart.system.function.LocalProvider;
import dev.headstart.workload.Names;
import dev.headstart.workload.generator.Scenario;
import dev.headstart.workload.generator.TracePlan;
import dev.headstart.workload.replay.ReplaySettings;
import dev.headstart.workload.replay.Replayer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures the simulator's error against the live cluster. Exits with 1 if they disagree. */
@Command(
    name = "simulator",
    description =
        "Replays a scaled-down scenario on paced workers, and compares it with its simulation.")
public final class SimulatorCommand implements Callable<Integer> {
  private static final double MAX_COST_ERROR = 0.1;
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(5);

  @Option(
      names = "--scenario",
      paramLabel = "NAME",
      description = "A scenario of `headstart generate` (default: ${DEFAULT-VALUE}).")
  String scenarioName = "demo";

  @Option(
      names = "--scale",
      paramLabel = "X",
      description =
          "Multiplies the load, the ceiling and the brokers' price (default: ${DEFAULT-VALUE}).")
  double scale = 0.05;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "The trace's seed (default: ${DEFAULT-VALUE}).")
  long seed = 1001;

  @Option(
      names = "--output",
      paramLabel = "DIR",
      description = "Receives both reports (default: ${DEFAULT-VALUE}).")
  Path outputDirectory = Path.of("target", "benchmark");

  @Mixin ConfigOptions configOptions = new ConfigOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    TracePlan plan = Names.parseName(Scenario.class, "scenario", scenarioName).createPlan(seed);
    Workload workload = Workload.fromPlan(plan, scale);
    HeadstartConfig config = createConfig(workload.getOpeningRate());
    Report simulated = Simulator.createReport(workload, Trial.ofConfiguredPolicy(config));
    ReportFiles.writeReport(simulated, outputDirectory.resolve("simulated.json"));
    Report live = replayPlan(plan, config);
    ReportFiles.writeReport(live, outputDirectory.resolve("report.json"));
    double costError = simulated.cost().coreSeconds() / live.cost().coreSeconds() - 1;
    System.out.printf(
        Locale.ROOT,
        "%s%n%s%ncost_error=%+.1f%%%n",
        formatRun(live),
        formatRun(simulated),
        100 * costError);
    return live.contractHeld() == simulated.contractHeld() && Math.abs(costError) <= MAX_COST_ERROR
        ? 0
        : 1;
  }

  /** Unlike the speed benchmarks, it sends the trace's own texts, which carry the signals. */
  private Report replayPlan(TracePlan plan, HeadstartConfig config)
      throws IOException, InterruptedException {
    try (ResourceStack resources = new ResourceStack()) {
      NodeLifecycle.closeOnExit(resources);
      Path directory = resources.add(ScratchDirectory.create()).path();
      Path trace = directory.resolve("trace.jsonl");
      plan.writeFiles(trace);
      Optional<LocalProvider> provider =
          config.functions().isEnabled()
              ? Optional.of(resources.add(new LocalProvider(config)))
              : Optional.empty();
      HeadstartConfig liveConfig =
          provider.isEmpty()
              ? config
              : provider.get().configureTarget(config.with("functions.kind", "http"), directory);
      LocalCluster cluster =
          resources.add(
              new LocalCluster(
                  LocalCluster.configureFreePorts(
                      liveConfig.with("node.data_directory", directory.toString()),
                      ClusterConfig.REPLICA_COUNT)));
      cluster.startStoppedNodes();
      ClusterProbe probe = new ClusterProbe(cluster);
      probe.awaitReady(READY_TIMEOUT, status -> {});
      provider.ifPresent(local -> local.scheduleFaults(config.simulation().functions()));
      Report report =
          Replayer.replayTrace(
                  probe.getClientConfig(), ReplaySettings.of(trace, scale), System.out::println)
              .report();
      provider.ifPresent(
          local ->
              System.out.printf(
                  Locale.ROOT,
                  "provider: %s metered=%.0f%n",
                  local.describeCalls(),
                  probe.fetchStatus().orElseThrow().cost().functions()));
      return report;
    }
  }

  private HeadstartConfig createConfig(double openingRate) {
    HeadstartConfig reference =
        LocalProfile.REFERENCE.createConfig(Runtime.getRuntime().availableProcessors());
    HeadstartConfig config =
        configOptions.loadConfig(
            reference
                .with("autoscaler.min_workers", "1")
                .with(
                    "admission.ceiling",
                    Math.round(reference.admission().ceiling().perSecond() * scale) + "/s")
                .with(
                    "prices.broker_cores",
                    String.valueOf(reference.prices().brokerCores() * scale)));
    // An idle live cluster would otherwise begin the trace with fewer hot workers than the
    // simulation.
    FleetSizing opening = FleetSizing.compute(config, openingRate);
    return config.with("autoscaler.min_workers", String.valueOf(opening.hotWorkers()));
  }

  private static String formatRun(Report report) {
    return String.format(
        Locale.ROOT,
        "%s: contract=%s core_seconds=%.0f functions=%.0f late=%d refused=%d burst_p99_ms=%d",
        report.mode(),
        report.contractHeld() ? "held" : "missed",
        report.cost().coreSeconds(),
        report.cost().functions(),
        report.totals().countLateOrRefused(),
        report.totals().refused(),
        report.totals().worstBurstP99Ms());
  }
}
