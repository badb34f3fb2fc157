package dev.headstart.cli.local;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.ClusterStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** Starts a local cluster for a command, with progress on standard output. */
final class ClusterLauncher {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(10);
  private static final int PROGRESS_INTERVAL_SECONDS = 10;

  private final long startNs = System.nanoTime();
  private long nextProgressSeconds;

  private ClusterLauncher() {}

  /** Starts the nodes, and returns once {@code cluster} is ready. */
  static void launchCluster(LocalCluster cluster) throws IOException, InterruptedException {
    HeadstartConfig config = cluster.getConfig();
    LoopbackPorts.requireFreePorts(config.cluster().brokers());
    System.out.printf(
        Locale.ROOT,
        """
        Local mode: all replicas share one machine, so data survives a process crash but not the loss of this machine.
        Starting %d brokers and %s; scorer %s, ceiling %s.
        Data and logs: %s
        Dashboard:     %s/
        """,
        cluster.getBrokers().size(),
        cluster.getAgents().size() == 1
            ? "an agent with " + config.agent().getSlotCount() + " worker slots"
            : "an agent in each of " + cluster.getAgents().size() + " zones",
        config.worker().scorer(),
        config.admission().ceiling(),
        config.node().dataDirectory(),
        cluster.getUrls().get(0));
    cluster.startStoppedNodes();
    ClusterStatus.Workers workers =
        new ClusterProbe(cluster)
            .awaitReady(READY_TIMEOUT, new ClusterLauncher()::printProgress)
            .workers();
    System.out.println(
        "Ready at "
            + cluster.getUrls().get(0)
            + " with "
            + workers.hot()
            + " hot and "
            + workers.warm()
            + " warm workers.");
  }

  private void printProgress(ClusterStatus status) {
    long elapsedSeconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNs);
    if (elapsedSeconds >= nextProgressSeconds) {
      nextProgressSeconds = elapsedSeconds + PROGRESS_INTERVAL_SECONDS;
      ClusterStatus.Workers workers = status.workers();
      System.out.printf(
          Locale.ROOT,
          "%4d s  building the reserve: %d starting, %d hot, %d warm%n",
          elapsedSeconds,
          workers.starting(),
          workers.hot(),
          workers.warm());
    }
  }
}
