package dev.headstart.system.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.headstart.cli.local.NodeProcess;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.Message;
import dev.headstart.client.Producer;
import dev.headstart.client.RequestRejectedException;
import dev.headstart.client.ScoreConsumer;
import dev.headstart.client.ScoredMessage;
import dev.headstart.client.Subscription;
import dev.headstart.core.io.FileTrees;
import dev.headstart.system.ExternalPrograms;
import dev.headstart.system.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Follows the backup, restore and rollback procedures of docs/deployment.md. */
@Tag("long")
class BackupTest {
  private static final int BATCH_SIZE = 300;

  @ParameterizedTest(name = "from {0} of the three brokers")
  @ValueSource(ints = {1, 3})
  void restoresTheBackupAndContinuesItsKeys(int backupCount, @TempDir Path directory)
      throws Exception {
    try (TestCluster cluster =
            TestCluster.start("backup", TestCluster.createPacedConfig().with("agent.id", "a"));
        ExternalPrograms programs = new ExternalPrograms(directory)) {
      List<NodeProcess> brokers = cluster.getNodes().getBrokers();
      List<NodeProcess> backedUp = brokers.subList(0, backupCount);
      List<ScoredMessage> expected = sendAndReadOutput(cluster, "before", BATCH_SIZE);
      NodeProcess.stopAll(backedUp, TestCluster.TIMEOUT);
      runTar(programs, "-czf", backedUp);
      cluster.startStoppedNodes();
      sendAndReadOutput(cluster, "after the backup", 2 * BATCH_SIZE);
      String position = fetchLatestPosition(cluster);

      restoreBackup(cluster, programs, backedUp);
      cluster.getNodes().startStoppedNodes();
      if (backupCount == 1) {
        List<String> recover =
            List.of("recover", "--accept-data-loss", "--url=" + cluster.getUrl(0));
        TestCluster.waitUntil(
            "recover succeeds",
            () ->
                programs
                    .runCommand(
                        Map.of(), ExternalPrograms.createHeadstartCommand(List.of(), recover))
                    .output()
                    .contains("shard-2 continues"));
      }
      cluster.startStoppedNodes();

      List<ScoredMessage> restored =
          sendAndReadOutput(cluster, "after the restore", 2 * BATCH_SIZE);
      assertThat(restored)
          .filteredOn(record -> record.keySequence() <= BATCH_SIZE / 10)
          .containsExactlyInAnyOrderElementsOf(expected);
      assertThat(restored)
          .filteredOn(record -> record.text().equals("after the restore"))
          .hasSize(BATCH_SIZE);
      assertThat(readAfterConflict(cluster, position))
          .hasSize(BATCH_SIZE)
          .allMatch(record -> record.text().equals("after the restore"));
    }
  }

  @Test
  void refusesAPositionAfterANewerBackupReplacesAnOlderOne(
      @TempDir Path olderDirectory, @TempDir Path newerDirectory) throws Exception {
    try (TestCluster cluster =
            TestCluster.start("backups", TestCluster.createPacedConfig().with("agent.id", "a"));
        ExternalPrograms older = new ExternalPrograms(olderDirectory);
        ExternalPrograms newer = new ExternalPrograms(newerDirectory)) {
      List<NodeProcess> brokers = cluster.getNodes().getBrokers();
      int totalCount = 0;
      for (ExternalPrograms backup : List.of(older, newer)) {
        totalCount += BATCH_SIZE;
        sendAndReadOutput(cluster, "before a backup", totalCount);
        NodeProcess.stopAll(brokers, TestCluster.TIMEOUT);
        runTar(backup, "-czf", brokers);
        cluster.startStoppedNodes();
      }
      restoreBackup(cluster, older, brokers);
      cluster.startStoppedNodes();
      String commonPosition = fetchLatestPosition(cluster);
      sendAndReadOutput(cluster, "between the restores", totalCount);
      String position = fetchLatestPosition(cluster);
      restoreBackup(cluster, newer, brokers);
      cluster.startStoppedNodes();

      assertThat(readAfterConflict(cluster, position)).hasSize(BATCH_SIZE);
      assertThat(readFromPosition(cluster, commonPosition)).hasSize(BATCH_SIZE);
    }
  }

  private static String fetchLatestPosition(TestCluster cluster) throws IOException {
    try (HeadstartClient client = cluster.connectClient();
        ScoreConsumer consumer = client.openConsumer(Subscription.startFrom("latest"))) {
      return consumer.formatPosition();
    }
  }

  /** Stops all nodes, deletes their data, and unpacks the archives of {@code backedUp}. */
  private static void restoreBackup(
      TestCluster cluster, ExternalPrograms programs, List<NodeProcess> backedUp) throws Exception {
    NodeProcess.stopAll(cluster.getNodes().getNodes(), TestCluster.TIMEOUT);
    for (NodeProcess broker : cluster.getNodes().getBrokers()) {
      FileTrees.deleteRecursively(broker.getDataDirectory());
    }
    FileTrees.deleteRecursively(cluster.getNodes().getAgent().getDataDirectory());
    runTar(programs, "-xzf", backedUp);
  }

  /** Expects 409 for {@code position}, and reads from the position that the error names. */
  private static List<ScoredMessage> readAfterConflict(TestCluster cluster, String position)
      throws IOException {
    try (HeadstartClient client = cluster.connectClient()) {
      RequestRejectedException conflict =
          catchThrowableOfType(
              RequestRejectedException.class,
              () -> client.openConsumer(Subscription.startFrom(position)).close());
      assertThat(conflict).hasMessageEndingWith("(HTTP 409)");
      return readFromPosition(cluster, conflict.getDetail().replaceFirst(".* ", ""));
    }
  }

  private static List<ScoredMessage> readFromPosition(TestCluster cluster, String position)
      throws IOException {
    try (HeadstartClient client = cluster.connectClient();
        ScoreConsumer consumer =
            client.openConsumer(Subscription.startFrom(position).withFollow(false))) {
      List<ScoredMessage> output = new ArrayList<>();
      while (!consumer.isFinished()) {
        output.addAll(consumer.pollMessages());
      }
      return output;
    }
  }

  private static void runTar(ExternalPrograms programs, String flags, List<NodeProcess> brokers)
      throws IOException {
    for (NodeProcess broker : brokers) {
      List<String> command = new ArrayList<>(List.of("tar", flags, broker.getName() + ".tar.gz"));
      command.addAll(
          List.of("-C", broker.getDataDirectory().getParent().toString(), broker.getName()));
      programs.runCommand(Map.of(), command).requireOutput();
    }
  }

  /** Sends one batch over ten keys, and returns the whole output once it has {@code totalCount}. */
  private static List<ScoredMessage> sendAndReadOutput(
      TestCluster cluster, String text, int totalCount) throws Exception {
    try (HeadstartClient client = cluster.connectClient();
        ScoreConsumer consumer = client.openConsumer(Subscription.startFrom("earliest"))) {
      try (Producer producer = client.createProducer()) {
        for (int index = 0; index < BATCH_SIZE; index++) {
          var unused = producer.sendMessage(Message.of("m1", "p" + index % 10, text));
        }
      }
      List<ScoredMessage> output = new ArrayList<>();
      TestCluster.waitUntil(
          "the output has " + totalCount + " records",
          () -> {
            output.addAll(consumer.pollMessages());
            return output.size() >= totalCount;
          });
      return output;
    }
  }
}
