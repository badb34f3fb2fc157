package dev.headstart.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.cli.credentials.CredentialsGenerator;
import dev.headstart.cli.local.NodeProcess;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster with TLS on every port and a token for each role. */
@Tag("long")
class SecuredClusterTest {
  @TempDir static Path directory;
  @AutoClose static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    CredentialsGenerator generator = new CredentialsGenerator(directory);
    generator.generateCredentials(List.of("127.0.0.1"));
    cluster =
        TestCluster.start(
            "secured",
            TestCluster.createPacedConfig()
                .with("security.credentials_directory", directory.resolve("broker").toString()));
  }

  @Test
  void losesNothingInRollingRestart() throws Exception {
    for (NodeProcess broker : cluster.getNodes().getBrokers()) {
      cluster.waitForStatus("the cluster is idle", status -> status.load().scoredRate() < 1);
      BackgroundReplay replay = new BackgroundReplay(cluster, 2000, 15);
      cluster.waitForStatus(
          "messages are being scored", status -> status.load().scoredRate() > 100);
      assertThat(replay.isRunning()).isTrue();
      NodeProcess.stopAll(List.of(broker), TestCluster.TIMEOUT);
      cluster.startStoppedNodes();
      replay.assertCleanAudit();
    }
  }

  @Test
  void acceptsBatchesOnlyWithProduceToken() throws Exception {
    assertThat(runProduceCommand("produce")).isZero();
    assertThat(runProduceCommand("consume")).isEqualTo(2);
  }

  private static int runProduceCommand(String role) throws Exception {
    Path messages =
        Files.writeString(
            directory.resolve("messages.jsonl"), "{\"match\": \"m2\", \"text\": \"goal\"}");
    try (CommandProcess produce =
        CommandProcess.start(
            directory.resolve(role + ".log"),
            "produce",
            messages.toString(),
            "--url=" + cluster.getUrl(0),
            "--credentials=" + directory.resolve(role))) {
      return produce.waitForExit();
    }
  }
}
