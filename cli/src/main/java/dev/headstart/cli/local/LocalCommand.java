package dev.headstart.cli.local;

import dev.headstart.cli.common.NodeLifecycle;
import dev.headstart.cli.common.NodeOptions;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.ClusterConfig;
import dev.headstart.core.config.HeadstartConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "local",
    description = "Runs brokers and an agent on this machine, and restarts any that dies.")
public final class LocalCommand implements Callable<Integer> {
  private static final Duration RESTART_INTERVAL = Duration.ofSeconds(1);

  /** The HTTP port of a further broker would be the internal port of the first. */
  private static final int MAX_BROKER_COUNT = 20;

  @Mixin NodeOptions nodeOptions = new NodeOptions();

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description =
          "The first broker's HTTP port (default: ${DEFAULT-VALUE}); all ports are below PORT + 100.")
  int port = ClusterConfig.DEFAULT_PORT;

  @Option(
      names = "--brokers",
      paramLabel = "COUNT",
      description = "3 to 20 brokers (default: ${DEFAULT-VALUE}). From six, each has a lane.")
  int brokerCount = ClusterConfig.REPLICA_COUNT;

  @Option(
      names = "--zones",
      paramLabel = "COUNT",
      description = "Puts the brokers into zone-a, zone-b and so on, in turn (default: no zones).")
  int zoneCount;

  @Option(
      names = "--profile",
      paramLabel = "NAME",
      description = {
        "machine (default): the real model, sized to this machine.",
        "demo: the fleet and delays of the demo.",
        "reference: 600,000/s on paced workers; needs about 32 cores and 64 GiB."
      })
  LocalProfile profile = LocalProfile.MACHINE;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (brokerCount < ClusterConfig.REPLICA_COUNT || brokerCount > MAX_BROKER_COUNT) {
      throw new InvalidInputException(
          "--brokers must be between 3 and " + MAX_BROKER_COUNT + ", found " + brokerCount);
    }
    HeadstartConfig config =
        nodeOptions.loadConfig(profile.createConfig(Runtime.getRuntime().availableProcessors()));
    if (zoneCount < 0 || zoneCount > brokerCount) {
      throw new InvalidInputException(
          "--zones must be between 0 and --brokers, found " + zoneCount);
    }
    if (brokerCount < config.cluster().replicas()) {
      throw new InvalidInputException(
          "--brokers must be at least cluster.replicas, which is %d, found %d"
              .formatted(config.cluster().replicas(), brokerCount));
    }
    LocalCluster cluster =
        new LocalCluster(
            LocalCluster.configureLoopback(config, port, brokerCount),
            /* hasResidentHeaps= */ false,
            zoneCount);
    NodeLifecycle.closeOnExit(cluster);
    ClusterLauncher.launchCluster(cluster);
    System.out.println("Press Ctrl-C to stop.");
    while (!cluster.isClosed()) {
      for (NodeProcess node : cluster.startStoppedNodes()) {
        System.out.println(
            "Restarted " + node.getName() + ", which had exited; see " + node.getLogFile());
      }
      Thread.sleep(RESTART_INTERVAL.toMillis());
    }
    return ExitCode.OK;
  }
}
