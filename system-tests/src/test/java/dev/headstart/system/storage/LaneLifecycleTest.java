package dev.headstart.system.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.cli.local.NodeProcess;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.Role;
import dev.headstart.client.ScoreConsumer;
import dev.headstart.client.ScoredMessage;
import dev.headstart.client.Subscription;
import dev.headstart.core.config.ConfigWriter;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.io.FileTrees;
import dev.headstart.core.membership.ClusterLayout;
import dev.headstart.replication.StateFiles;
import dev.headstart.system.CommandProcess;
import dev.headstart.system.TestCluster;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Adds, backs up, restores, loses and retires lanes on real processes. */
@Tag("long")
class LaneLifecycleTest {
  /** Too short and irregular to be compressed. */
  private static final String TEXT = "ERASE-7Q4Z";

  private static final HeadstartConfig CONFIG =
      TestCluster.createPacedConfig()
          .with("replication.snapshot_interval", "1s")
          .with("replication.rebalance_after", "1s");

  @TempDir Path directory;

  @Test
  void addsLanesToAClusterAndRestoresThemToASmallerOneThatRetiresThem() throws Exception {
    Path backup = directory.resolve("backup");
    List<ScoredMessage> expected;
    try (TestCluster source = TestCluster.start("lanes-source", CONFIG, 4)) {
      sendMessage(source, 0, "inline");
      restartWithConfig(source, source.getNodes().getConfig().with("cluster.lanes", "4"));
      TestCluster.waitUntil(
          "four lanes have leaders",
          () -> listLanes(source).stream().filter(lane -> lane.leaderId() != null).count() == 4);
      for (int brokerId = 0; brokerId < 4; brokerId++) {
        sendMessage(source, brokerId, "lane-" + brokerId);
      }
      expected = waitForRecords(source, 5);
      assertThat(expected).allMatch(record -> record.text().equals(TEXT) && record.score() != null);
      assertThat(source.sumMetric("headstart_lane_stored_bytes")).isPositive();
      runCommand(source, "backup", backup.toString());
    }

    try (TestCluster target = TestCluster.start("lanes-target", CONFIG, 3);
        HeadstartClient client = target.connectClient()) {
      runCommand(target, "restore", backup.toString());
      TestCluster.waitUntil(
          "the four lanes are sealed",
          () -> listLanes(target).stream().filter(ClusterLayout.GroupView::sealed).count() == 4);
      assertThat(waitForRecords(target, 5)).containsExactlyInAnyOrderElementsOf(expected);

      // A broker that misses the retirement deletes its replicas when it returns.
      target.getBroker(2).kill();
      byte[] retention = "{\"retention\":\"1s\"}".getBytes(UTF_8);
      client.requestJson(
          Role.ADMIN, "PUT", "/v1/settings/retention", retention, TestCluster.TIMEOUT);
      TestCluster.waitUntil("the lanes are retired", () -> listLanes(target).isEmpty());
      target.startStoppedNodes();
      for (NodeProcess broker : target.getNodes().getBrokers()) {
        Path replicas = broker.getDataDirectory().resolve("replicas");
        TestCluster.waitUntil(
            broker.getName() + " has deleted its lanes",
            () ->
                StateFiles.listFileNames(replicas).stream()
                    .noneMatch(name -> name.startsWith("lane-")));
      }
      runCommand(target, "backup", directory.resolve("second").toString());
    }
  }

  @Test
  void keepsLargeAndRepeatedBatchesWhileABrokerIsRemoved() throws Exception {
    try (TestCluster cluster =
        TestCluster.start("lanes-shrink", CONFIG.with("cluster.lanes", "4"), 4)) {
      List<String> texts = IntStream.range(0, 12_000).mapToObj(index -> "goal " + index).toList();
      sendBatch(cluster, 3, "large", texts);
      sendBatch(cluster, 3, "small", List.of(TEXT));
      List<ScoredMessage> expected = waitForRecords(cluster, texts.size() + 1);
      assertThat(expected)
          .filteredOn(record -> record.match().equals("large"))
          .map(ScoredMessage::text)
          .isEqualTo(texts);

      runCommand(cluster, "brokers", "remove", "3");
      cluster.getBroker(3).kill();
      sendBatch(cluster, 1, "large", texts);
      sendBatch(cluster, 1, "small", List.of(TEXT));
      sendMessage(cluster, 1, "last");

      List<ScoredMessage> records = waitForRecords(cluster, expected.size() + 1);
      // Only each shard's records have an order.
      Comparator<ScoredMessage> byShard = Comparator.comparingInt(ScoredMessage::shard);
      assertThat(records).hasSize(expected.size() + 1);
      assertThat(records.stream().filter(record -> !record.match().equals("last")).sorted(byShard))
          .containsExactlyElementsOf(expected.stream().sorted(byShard).toList());
      ScoredMessage last =
          records.stream().filter(record -> record.match().equals("last")).findAny().orElseThrow();
      assertThat(last.offset())
          .isEqualTo(expected.stream().filter(record -> record.shard() == last.shard()).count());
    }
  }

  @Test
  void marksTheRecordsOfALostLaneAndContinuesInIt() throws Exception {
    HeadstartConfig config =
        TestCluster.createPacedConfig().with("cluster.shards", "1").with("cluster.lanes", "2");
    try (TestCluster cluster = TestCluster.start("lanes-lost", config, 6)) {
      // Brokers 0 to 2 hold the shard and lane-0, and the others the control group and lane-1.
      sendMessage(cluster, findLeaderId(cluster, "lane-0"), "kept");
      sendMessage(cluster, findLeaderId(cluster, "lane-1"), "lost");
      List<ScoredMessage> before = waitForRecords(cluster, 2);
      String timeline = readText(cluster, "/v1/timeline");

      cluster.getNodes().getBrokers().forEach(NodeProcess::kill);
      for (int brokerId = 3; brokerId < 6; brokerId++) {
        FileTrees.deleteRecursively(cluster.getBroker(brokerId).getDataDirectory());
      }
      cluster.getNodes().startStoppedNodes();
      TestCluster.waitUntil(
          "every broker is reachable",
          () ->
              cluster.getNodes().getUrls().stream().allMatch(cluster.getProbe()::isRunning)
                  && cluster.fetchLayout().listUnreachableIds().isEmpty());
      runCommand(cluster, "recover", "--accept-data-loss", "--accept-empty-groups=control,lane-1");
      cluster.startStoppedNodes();
      sendMessage(cluster, findLeaderId(cluster, "lane-1"), "new");

      List<ScoredMessage> after = waitForRecords(cluster, 3);
      assertThat(after).map(ScoredMessage::text).containsExactly(TEXT, "", TEXT);
      assertThat(after).map(ScoredMessage::match).containsExactly("kept", "lost", "new");
      assertThat(after).map(ScoredMessage::lost).containsExactly(false, true, false);
      assertThat(readText(cluster, "/v1/scores?from=earliest&follow=false&match=lost"))
          .contains("\"lost\":true");
      assertThat(after.get(1).score()).isEqualTo(before.get(1).score());
      assertThat(readText(cluster, "/v1/scores?from=earliest&follow=false").lines())
          .filteredOn(line -> line.contains("\"lost\":true"))
          .singleElement()
          .matches(line -> line.contains("\"match\":\"lost\""));
      assertThat(readText(cluster, "/v1/timeline")).isNotEqualTo(timeline);
    }
  }

  private static void restartWithConfig(TestCluster cluster, HeadstartConfig config)
      throws Exception {
    Files.writeString(
        config.node().dataDirectory().resolve("generated.yaml"), ConfigWriter.toYaml(config));
    NodeProcess.stopAll(cluster.getNodes().getBrokers(), TestCluster.TIMEOUT);
    cluster.startStoppedNodes();
  }

  private static List<ClusterLayout.GroupView> listLanes(TestCluster cluster) throws IOException {
    return cluster.fetchLayout().groups().stream()
        .filter(group -> group.name().startsWith("lane-"))
        .toList();
  }

  private static int findLeaderId(TestCluster cluster, String group) throws Exception {
    return TestCluster.waitForValue(
        group + " has a leader",
        () -> cluster.fetchLayout().findGroup(group).map(ClusterLayout.GroupView::leaderId));
  }

  /** Sends through {@code brokerId} alone, so the chunk goes to the lane that it leads. */
  private static void sendMessage(TestCluster cluster, int brokerId, String match)
      throws Exception {
    sendBatch(cluster, brokerId, match, List.of(TEXT));
  }

  private static void sendBatch(TestCluster cluster, int brokerId, String match, List<String> texts)
      throws Exception {
    String body =
        texts.stream()
            .map(text -> "{\"match\":\"%s\",\"text\":\"%s\"}".formatted(match, text))
            .collect(Collectors.joining("\n"));
    HttpRequest request =
        HttpRequest.newBuilder(
                cluster.getUrl(brokerId).resolve("/v1/producers/" + match + "/batches/1"))
            .version(HttpClient.Version.HTTP_1_1)
            .PUT(HttpRequest.BodyPublishers.ofString(body))
            .build();
    HttpClient http = HttpClient.newHttpClient();
    TestCluster.waitUntil(
        "the batch for " + match + " is saved",
        () -> http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() == 200);
  }

  private static String readText(TestCluster cluster, String target) throws IOException {
    try (HeadstartClient client = cluster.connectClient()) {
      return new String(client.getJson(target), UTF_8);
    }
  }

  private static List<ScoredMessage> waitForRecords(TestCluster cluster, int count)
      throws Exception {
    List<ScoredMessage> records = new ArrayList<>();
    try (HeadstartClient client = cluster.connectClient();
        ScoreConsumer consumer = client.openConsumer(Subscription.startFrom("earliest"))) {
      TestCluster.waitUntil(
          "the output has " + count + " records",
          () -> {
            records.addAll(consumer.pollMessages());
            return records.size() >= count;
          });
    }
    return records;
  }

  private void runCommand(TestCluster cluster, String... arguments) throws IOException {
    String[] command =
        Stream.concat(Stream.of(arguments), Stream.of("--url=" + cluster.getUrl(0)))
            .toArray(String[]::new);
    try (CommandProcess process = CommandProcess.start(directory.resolve("output.txt"), command)) {
      int exitCode = process.waitForExit();
      assertThat(exitCode).as(process.readOutput()).isZero();
    }
  }
}
