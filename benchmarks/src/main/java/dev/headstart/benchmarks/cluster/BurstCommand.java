package dev.headstart.benchmarks.cluster;

import dev.headstart.benchmarks.cluster.BenchmarkCluster.Measurement;
import dev.headstart.cli.local.LocalProfile;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.message.ShardHash;
import dev.headstart.report.Report;
import dev.headstart.system.broker.BrokerFault;
import dev.headstart.system.broker.BrokerFaultRig;
import dev.headstart.workload.Names;
import dev.headstart.workload.generator.Scenario;
import dev.headstart.workload.generator.TracePlan;
import dev.headstart.workload.replay.ReplaySettings;
import dev.headstart.workload.trace.EventLine;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Replays a burst against the reference profile. Exits with 1 if the contract is missed. */
@Command(
    name = "burst",
    description = "Replays 40,000 to 600,000 messages/s with 80%% on one key, on paced workers.")
public final class BurstCommand implements Callable<Integer> {
  private static final int START_DELAY_SECONDS = 5;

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

  @Option(
      names = "--fault",
      paramLabel = "FAULT",
      description =
          "Hits the hot key's leader at the peak: crash or pause, for example. Use it with"
              + " --scenario steepest-burst (default: none).")
  BrokerFault fault = BrokerFault.NONE;

  @Mixin ClusterOptions options = new ClusterOptions();

  @Override
  public Integer call() throws Exception {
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
      TracePlan plan = scenario.createPlan(options.seed);
      plan.writeFiles(cluster.getTraceFile());
      measurement =
          fault == BrokerFault.NONE ? cluster.replayTrace(scale) : replayWithFault(cluster, plan);
    }
    boolean held = measurement.result().isSuccess();
    Report.Totals totals = measurement.result().report().totals();
    System.out.printf(
        Locale.ROOT,
        "contract=%s late=%d refused=%d %s burst_p99_ms=%d%n",
        held ? "held" : "missed",
        totals.countLateOrRefused(),
        totals.refused(),
        measurement.formatUsage(),
        totals.worstBurstP99Ms());
    return held ? 0 : 1;
  }

  private Measurement replayWithFault(BenchmarkCluster cluster, TracePlan plan) throws Exception {
    if (plan.getTruth().bursts().size() != 1 || plan.getEvents().size() != 1) {
      throw new InvalidInputException(
          "--fault needs a scenario with one goal, such as steepest-burst");
    }
    EventLine goal = plan.getEvents().get(0);
    int hotShard =
        ShardHash.getShard(
            goal.match(), goal.player(), cluster.getNodes().getConfig().cluster().shards());
    Instant startTime = Instant.now().plusSeconds(START_DELAY_SECONDS);
    Instant peakTime = startTime.plusMillis(plan.getTruth().bursts().get(0).peakMs());
    ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    try {
      Future<?> injection =
          executor.schedule(
              () -> {
                new BrokerFaultRig(cluster.getNodes(), 0, null).injectFault(fault, hotShard);
                return null;
              },
              Duration.between(Instant.now(), peakTime).toMillis(),
              TimeUnit.MILLISECONDS);
      Path measurementsFile = cluster.getTraceFile().resolveSibling("measurements.jsonl");
      Measurement measurement =
          cluster.replayTrace(scale, new ReplaySettings.Part(0, 1, startTime, measurementsFile));
      injection.get();
      return measurement;
    } finally {
      executor.shutdownNow();
    }
  }
}
