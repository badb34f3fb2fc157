package dev.headstart.system.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.cli.local.NodeProcess;
import dev.headstart.core.io.FileTrees;
import dev.headstart.system.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Brokers 0 and 1 alone hold the latest entries. Broker 1 loses them and returns with broker 2,
 * while broker 0 is down. If those two formed a majority, acknowledged messages would be lost.
 */
@Tag("long")
class StaleDiskTest {
  /** Many election timeouts. A slower machine can hide a violation, but cannot cause a failure. */
  private static final long OBSERVATION_MS = 8000;

  @ParameterizedTest(name = "old copy: {0}")
  @ValueSource(booleans = {true, false})
  void waitsForTheOnlyOtherHolder(boolean restoreOldCopy, @TempDir Path temporaryDirectory)
      throws Exception {
    try (RecordedCluster run = new RecordedCluster("stale-disk", TestCluster.createPacedConfig())) {
      List<NodeProcess> brokers = run.getCluster().getNodes().getBrokers();
      Path dataDirectory = brokers.get(1).getDataDirectory();
      Path copyDirectory = temporaryDirectory.resolve("copy");
      run.waitForOutput();
      if (restoreOldCopy) {
        brokers.get(1).kill();
        copyTree(dataDirectory, copyDirectory);
        run.getCluster().startStoppedNodes();
      }
      brokers.get(2).kill();
      run.waitForOutput();
      brokers.get(0).kill();
      brokers.get(1).kill();
      FileTrees.deleteRecursively(dataDirectory);
      if (restoreOldCopy) {
        copyTree(copyDirectory, dataDirectory);
      }
      brokers.get(1).start();
      brokers.get(2).start();

      assertUnavailable(run.getCluster());
      assertThat(run.collectViolations()).isEmpty();
    }
  }

  private static void assertUnavailable(TestCluster cluster) throws Exception {
    RunClock clock = new RunClock();
    long timeoutMs = TestCluster.TIMEOUT.toMillis();
    try (BrokerPool brokers = new BrokerPool(cluster.getNodes().getUrls(), clock)) {
      for (int broker : List.of(1, 2)) {
        TestCluster.waitUntil(
            "broker " + broker + " listens",
            () -> brokers.sendRequest(broker, "GET", "/healthz", null, timeoutMs).status() == 200);
      }
      for (long endMs = clock.getNowMs() + OBSERVATION_MS;
          clock.getNowMs() < endMs;
          Thread.sleep(100)) {
        for (int broker : List.of(1, 2)) {
          assertThat(brokers.sendRequest(broker, "GET", "/readyz", null, timeoutMs).status())
              .isNotEqualTo(200);
        }
      }
    }
  }

  private static void copyTree(Path source, Path destination) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, destination.resolve(source.relativize(path)));
      }
    }
  }
}
