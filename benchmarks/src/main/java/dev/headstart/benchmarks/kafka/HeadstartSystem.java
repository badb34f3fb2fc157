package dev.headstart.benchmarks.kafka;

import dev.headstart.benchmarks.cluster.BenchmarkCluster;
import dev.headstart.benchmarks.cluster.ClusterOptions;
import dev.headstart.cli.local.ClusterProbe;
import dev.headstart.client.ClientConfig;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.Role;
import dev.headstart.core.Json;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.workload.replay.ReplayResult;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Map;

/**
 * Headstart with a pinned fleet. The initial ceiling leaves no warm pool, so the fleet grows by new
 * processes, as Kafka's does. Like Kafka, it queues an overload instead of refusing it.
 */
final class HeadstartSystem implements SystemUnderTest {
  private final int maxWorkerCount;
  private final ClusterOptions options;
  private BenchmarkCluster cluster;

  HeadstartSystem(int maxWorkerCount, ClusterOptions options)
      throws IOException, InterruptedException, GeneralSecurityException {
    this.maxWorkerCount = maxWorkerCount;
    this.options = options;
    cluster = BenchmarkCluster.start(createConfig(maxWorkerCount), options);
  }

  @Override
  public Path getTraceFile() {
    return cluster.getTraceFile();
  }

  @Override
  public ReplayResult replayTrace() throws IOException, InterruptedException {
    return cluster.replayTrace(1).result();
  }

  @Override
  public void growFleet(int workerCount) throws IOException {
    putSetting("pin", Map.of("workers", workerCount, "duration", "24h"));
    putSetting("ceiling", Map.of("ceiling", 2 * workerCount * TrialRunner.WORKER_RATE + "/s"));
  }

  @Override
  public void prepareFleet(int workerCount, StreamsTuning tuning)
      throws IOException, InterruptedException, GeneralSecurityException {
    if (workerCount == maxWorkerCount) {
      growFleet(workerCount);
    } else {
      // A new cluster, because the autoscaler would suspend the workers instead of ending them.
      cluster.close();
      cluster = BenchmarkCluster.start(createConfig(workerCount), options);
    }
  }

  @Override
  public int countActiveWorkers() {
    return new ClusterProbe(cluster.getNodes())
        .fetchStatus()
        .map(status -> status.workers().hot())
        .orElse(0);
  }

  @Override
  public void close() {
    cluster.close();
  }

  private HeadstartConfig createConfig(int initialWorkerCount) {
    return HeadstartConfig.DEFAULTS
        .with("worker.scorer", "paced")
        .with("agent.slots", String.valueOf(maxWorkerCount))
        .with("autoscaler.min_workers", String.valueOf(initialWorkerCount))
        .with("autoscaler.max_workers", String.valueOf(maxWorkerCount))
        .with("admission.ceiling", 0.7 * initialWorkerCount * TrialRunner.WORKER_RATE + "/s")
        .with("admission.refuse_over_capacity", "false");
  }

  private void putSetting(String name, Map<String, Object> body) throws IOException {
    ClientConfig config = new ClusterProbe(cluster.getNodes()).getClientConfig();
    try (HeadstartClient client = HeadstartClient.connect(config)) {
      client.requestJson(
          Role.ADMIN, "PUT", "/v1/settings/" + name, Json.encode(body), config.attemptTimeout());
    }
  }
}
