package dev.headstart.benchmarks.launcher;

import dev.headstart.benchmarks.CpuOption;
import dev.headstart.benchmarks.FreeScorerProvider;
import dev.headstart.benchmarks.TextsOption;
import dev.headstart.cli.common.ConfigOptions;
import dev.headstart.cli.local.ClusterProbe;
import dev.headstart.cli.local.LocalCluster;
import dev.headstart.cli.local.LocalProfile;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.ClusterConfig;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.Rate;
import dev.headstart.core.config.Units;
import dev.headstart.core.membership.ClusterLayout;
import dev.headstart.replication.GroupId;
import dev.headstart.report.Report;
import dev.headstart.system.broker.BrokerFault;
import dev.headstart.system.broker.BrokerFaultRig;
import dev.headstart.workload.replay.ReplayResult;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures the output stall of each {@link BrokerFault}. Exits with 1 on an audit violation. */
@Command(
    name = "failover",
    description =
        "Measures output stalls while the hot shard's leader fails, with scoring made free.")
final class FailoverCommand implements Callable<Integer> {
  private static final int WORKER_COUNT = 8;

  @Option(
      names = "--rate",
      defaultValue = "600k/s",
      description = "The load (default: ${DEFAULT-VALUE}).")
  Rate rate = Units.parseRate("600k/s");

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "FAULT",
      defaultValue = "none,move_leader,crash,pause,empty_disk,full_disk,rolling_restart",
      description =
          "The faults in order, from ${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
  List<BrokerFault> faults = new ArrayList<>();

  @Option(
      names = "--brokers",
      paramLabel = "N",
      description = "The broker count (default: ${DEFAULT-VALUE}).")
  int brokerCount = ClusterConfig.REPLICA_COUNT;

  @Option(
      names = "--lane",
      paramLabel = "N",
      description = "Applies the faults to this lane's leader, instead of the hot shard's.")
  @Nullable Integer lane;

  @Mixin TextsOption texts = new TextsOption();
  @Mixin CpuOption cpus = new CpuOption();
  @Mixin ConfigOptions configOptions = new ConfigOptions();

  @Override
  public Integer call() throws Exception {
    if (lane != null
        && (faults.contains(BrokerFault.MOVE_LEADER) || faults.contains(BrokerFault.MOVE_SHARD))) {
      throw new InvalidInputException("only shards can be moved; with --lane, name other --faults");
    }
    Path directory =
        Files.createTempDirectory(Files.createDirectories(Path.of("target")), "failover-")
            .toAbsolutePath();
    Path textsFile = texts.prepareFile(directory);
    HeadstartConfig base =
        LocalProfile.createCappedFleetConfig(WORKER_COUNT, 500_000)
            .with("worker.scorer", FreeScorerProvider.NAME)
            .with("autoscaler.min_workers", String.valueOf(WORKER_COUNT))
            .with("storage.retention", "60s")
            .with("node.data_directory", directory.toString());
    LocalCluster cluster =
        new LocalCluster(
            LocalCluster.configureFreePorts(configOptions.loadConfig(base), brokerCount));

    try {
      System.out.println("Logs: " + directory);
      cluster.startStoppedNodes();
      new ClusterProbe(cluster).awaitReady(Duration.ofMinutes(3), status -> {});
      try (Closeable unused = cpus.pinProcesses(cluster.getBrokers())) {
        return measureFaults(new BrokerFaultRig(cluster, rate.perSecond(), textsFile));
      }
    } finally {
      cluster.closeAndDeleteData();
    }
  }

  private int measureFaults(BrokerFaultRig rig) throws Exception {
    rig.replayWithFault(BrokerFault.NONE); // Warms up the JIT compiler.
    long longestStallMs = 0;
    for (BrokerFault fault : faults) {
      long termsBefore = sumTerms(rig);
      ReplayResult result =
          lane == null
              ? rig.replayWithFault(fault)
              : rig.replayWithFault(fault, GroupId.ofLane(lane));
      long stallMs = Collections.max(result.audit().longestStallsMs().values());
      longestStallMs = Math.max(longestStallMs, stallMs);
      Report.Totals totals = result.report().totals();
      System.out.printf(
          Locale.ROOT,
          "fault=%s stall_ms=%d p99_ms=%d late=%d new_terms=%d contract_held=%b%n",
          fault,
          stallMs,
          totals.p99Ms(),
          totals.countLateOrRefused(),
          sumTerms(rig) - termsBefore,
          result.report().contractHeld());
      if (!result.failures().isEmpty() || result.audit().toReportAudit().countViolations() > 0) {
        System.out.println(result.formatSummary());
        return 1;
      }
    }
    System.out.println("longest_stall_ms=" + longestStallMs);
    return 0;
  }

  private static long sumTerms(BrokerFaultRig rig) throws IOException {
    return rig.fetchLayout().groups().stream().mapToLong(ClusterLayout.GroupView::term).sum();
  }
}
