package dev.headstart.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.cli.local.ClusterProbe;
import dev.headstart.cli.local.LocalCluster;
import dev.headstart.cli.local.LocalProfile;
import dev.headstart.cli.local.LoopbackPorts;
import dev.headstart.cli.local.NodeProcess;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.Role;
import dev.headstart.core.Json;
import dev.headstart.core.config.ClusterConfig;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.membership.ClusterLayout;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Predicate;

/**
 * A cluster of real processes on free loopback ports. Its logs stay in target/clusters; its data is
 * deleted when it closes.
 */
public final class TestCluster implements AutoCloseable {
  /** Generous, because tests also run on a loaded machine with two cores. */
  public static final Duration TIMEOUT = Duration.ofMinutes(3);

  private final LocalCluster nodes;
  private final ClusterProbe probe;

  private TestCluster(HeadstartConfig config, int zoneCount) throws IOException {
    nodes = new LocalCluster(config, /* hasResidentHeaps= */ false, zoneCount);
    probe = new ClusterProbe(nodes);
  }

  /** Returns four {@code paced} workers that are always hot, and a ceiling of 3,800/s. */
  public static HeadstartConfig createPacedConfig() {
    return LocalProfile.createCappedFleetConfig(4, 1000)
        .with("cluster.shards", "3")
        .with("worker.scorer", "paced")
        .with("autoscaler.min_workers", "4")
        .with("autoscaler.cold_start", "3s")
        .with("autoscaler.resume", "1s");
  }

  public static TestCluster start(String name, HeadstartConfig config) throws Exception {
    return start(name, config, ClusterConfig.REPLICA_COUNT);
  }

  /** Starts a cluster and waits until it is ready. */
  public static TestCluster start(String name, HeadstartConfig config, int brokerCount)
      throws Exception {
    return start(createDirectory(name), config, brokerCount);
  }

  public static Path createDirectory(String name) throws IOException {
    return Files.createTempDirectory(
        Files.createDirectories(Path.of("target", "clusters")), name + "-");
  }

  /** Starts a cluster on the data that {@code directory} already holds, if any. */
  public static TestCluster start(Path directory, HeadstartConfig config, int brokerCount)
      throws Exception {
    return start(directory, config, brokerCount, /* zoneCount= */ 0);
  }

  /** A positive {@code zoneCount} acts like {@code local --zones}. */
  public static TestCluster start(
      Path directory, HeadstartConfig config, int brokerCount, int zoneCount) throws Exception {
    TestCluster cluster =
        new TestCluster(
            LocalCluster.configureLoopback(
                    config, LoopbackPorts.findFirstPort(brokerCount), brokerCount)
                .with("node.warm_up", "false")
                .with("node.data_directory", directory.toAbsolutePath().toString()),
            zoneCount);
    try {
      cluster.startStoppedNodes();
      return cluster;
    } catch (Exception e) {
      cluster.close();
      throw e;
    }
  }

  /** Polls {@code source} until it returns a value. */
  public static <T> T waitForValue(String description, Callable<Optional<T>> source)
      throws Exception {
    long startNs = System.nanoTime();
    while (System.nanoTime() - startNs < TIMEOUT.toNanos()) {
      Optional<T> value = source.call();
      if (value.isPresent()) {
        return value.get();
      }
      Thread.sleep(100);
    }
    throw new AssertionError(
        "timed out after " + TIMEOUT.toSeconds() + " s waiting until " + description);
  }

  public static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    waitForValue(description, () -> Optional.of(condition.call()).filter(Boolean::booleanValue));
  }

  /** Starts every node that is not running, and waits until the cluster is ready. */
  public void startStoppedNodes() throws Exception {
    nodes.startStoppedNodes();
    probe.awaitReady(TIMEOUT, status -> {});
  }

  public ClusterStatus waitForStatus(String description, Predicate<ClusterStatus> condition)
      throws Exception {
    return waitForValue(description, () -> probe.fetchStatus().filter(condition));
  }

  public HeadstartClient connectClient() throws IOException {
    return HeadstartClient.connect(probe.getClientConfig());
  }

  public ClusterLayout fetchLayout() throws IOException {
    try (HeadstartClient client = connectClient()) {
      return Json.decode(
          client.requestJson(Role.ADMIN, "GET", "/v1/admin/cluster", null, TIMEOUT),
          ClusterLayout.class);
    }
  }

  /** Sums the samples of {@code name} over all brokers, which must run without TLS. */
  public double sumMetric(String name) throws IOException {
    double sum = 0;
    for (URI url : nodes.getUrls()) {
      try (InputStream body = url.resolve("/metrics").toURL().openStream()) {
        sum +=
            new String(body.readAllBytes(), UTF_8)
                .lines()
                .filter(line -> line.startsWith(name))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                .sum();
      }
    }
    return sum;
  }

  public LocalCluster getNodes() {
    return nodes;
  }

  public ClusterProbe getProbe() {
    return probe;
  }

  public NodeProcess getBroker(int brokerId) {
    return nodes.getBrokers().get(brokerId);
  }

  public URI getUrl(int brokerId) {
    return nodes.getUrls().get(brokerId);
  }

  @Override
  public void close() throws IOException {
    nodes.closeAndDeleteData();
  }
}
