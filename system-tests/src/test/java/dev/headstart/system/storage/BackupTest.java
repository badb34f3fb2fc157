package dev.headstart.system.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.fasterxml.jackson.databind.JsonNode;
import dev.headstart.autoscaler.RuntimeSettings;
import dev.headstart.broker.backup.RestorePlan;
import dev.headstart.broker.cluster.topology.BackupLanes;
import dev.headstart.broker.control.SavedSettings;
import dev.headstart.cli.credentials.CredentialsGenerator;
import dev.headstart.client.BatchSender;
import dev.headstart.client.ClientConfig;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.RequestRejectedException;
import dev.headstart.client.Role;
import dev.headstart.client.ScoreConsumer;
import dev.headstart.client.ScoredMessage;
import dev.headstart.client.Subscription;
import dev.headstart.core.Json;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.Readiness;
import dev.headstart.system.ExternalPrograms;
import dev.headstart.system.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs {@code headstart backup} and {@code headstart restore} against real clusters. */
@Tag("long")
class BackupTest {
  private static final int BATCH_SIZE = 12;
  private static final int PRODUCER_COUNT = 4;
  private static final long FUTURE_MS = Instant.parse("2099-01-01T00:00:00Z").toEpochMilli();

  @TempDir Path directory;
  private Path backup;
  private ExternalPrograms programs;
  private HeadstartConfig config =
      TestCluster.createPacedConfig().with("storage.segment_size", "16KiB");
  private List<String> clientArguments = List.of();

  @BeforeEach
  void createPrograms() {
    programs = new ExternalPrograms(directory);
    backup = directory.resolve("backup");
  }

  @AfterEach
  void closePrograms() {
    programs.close();
  }

  @ParameterizedTest(name = "from {0} brokers with {1} shards to {2} with {3}, from {4} lanes")
  @CsvSource({"5, 4, 3, 3, 0", "3, 2, 5, 3, 0", "5, 2, 4, 1, 5"})
  void restoresAConsistentCutThatWasTakenUnderLoadAndKills(
      int sourceBrokerCount,
      String sourceShardCount,
      int targetBrokerCount,
      String targetShardCount,
      String sourceLaneCount)
      throws Exception {
    Map<String, Integer> acknowledged = new ConcurrentHashMap<>();
    Map<String, Integer> acknowledgedBeforeBackup = Map.of();
    try (TestCluster source =
            TestCluster.start(
                "backup-source",
                config
                    .with("cluster.shards", sourceShardCount)
                    .with("cluster.lanes", sourceLaneCount),
                sourceBrokerCount);
        HeadstartClient client = source.connectClient()) {
      AtomicBoolean isProducing = new AtomicBoolean(true);
      ExecutorService executor = Executors.newCachedThreadPool();
      List<Future<?>> producers = new ArrayList<>();
      for (int index = 0; index < PRODUCER_COUNT; index++) {
        String producer = "p" + index;
        producers.add(
            executor.submit(() -> sendBatches(client, producer, isProducing, acknowledged)));
      }
      executor.shutdown();
      TestCluster.waitUntil(
          "every producer has a batch", () -> acknowledged.size() == PRODUCER_COUNT);
      for (int brokerId = 1; brokerId <= 2; brokerId++) {
        acknowledgedBeforeBackup = Map.copyOf(acknowledged);
        source.getBroker(brokerId).kill();
        runCommand(source, "backup", backup.toString()).requireOutput();
        source.startStoppedNodes();
      }
      isProducing.set(false);
      for (Future<?> producer : producers) {
        producer.get();
      }
    }

    try (TestCluster target =
            TestCluster.start(
                "backup-target",
                config.with("cluster.shards", targetShardCount),
                targetBrokerCount);
        HeadstartClient client = target.connectClient()) {
      assertThat(runCommand(target, "restore", backup.toString()).requireOutput())
          .contains(sourceShardCount + " shards");
      // The adopted shard count outlasts a restart with the configured one.
      target.getBroker(0).kill();
      target.startStoppedNodes();

      // Only a producer's last batch may be incomplete, so its retry alone completes the output.
      List<String> expectedIds = new ArrayList<>();
      for (Map.Entry<String, Integer> producer : acknowledgedBeforeBackup.entrySet()) {
        int lastSequence = findLatestSequence(client, producer.getKey());
        assertThat(lastSequence).isGreaterThanOrEqualTo(producer.getValue());
        sendBatch(client, producer.getKey(), lastSequence);
        for (int sequence = 1; sequence <= lastSequence; sequence++) {
          expectedIds.addAll(listIds(producer.getKey(), sequence));
        }
      }
      assertThat(readOutput(target, client, "earliest").stream().map(ScoredMessage::id).sorted())
          .containsExactlyElementsOf(expectedIds.stream().sorted().toList());
    }
  }

  @Test
  void restoresKeysSeriesAndSettingsOfASecuredClusterAndSkipsTheLostOffsets() throws Exception {
    CredentialsGenerator generator = new CredentialsGenerator(directory.resolve("credentials"));
    generator.generateCredentials(List.of("127.0.0.1"));
    config =
        config.with(
            "security.credentials_directory",
            generator.getCredentials("broker").directory().toString());
    clientArguments = List.of("--credentials=" + generator.getCredentials("admin").directory());
    List<ScoredMessage> expected;
    String lostPosition;
    String timeline;
    JsonNode settings;
    byte[] series;
    String seriesTarget;
    try (TestCluster source = TestCluster.start("backup-secured", config);
        HeadstartClient client = source.connectClient()) {
      // A higher term gives the retention a version that the new cluster has yet to reach.
      for (int brokerId = 0; brokerId < 3; brokerId++) {
        source.getBroker(brokerId).kill();
        source.startStoppedNodes();
      }
      runCommand(source, "settings", "retention", "5h").requireOutput();
      runCommand(source, "settings", "ceiling", "2500/s").requireOutput();
      runCommand(source, "settings", "pin", "2", "--for=1h").requireOutput();
      Path schedule =
          Files.writeString(
              directory.resolve("schedule.yaml"),
              "fixtures: [{match: m1, kickoff: '2099-05-29T20:00Z'}]");
      runCommand(source, "settings", "schedule", schedule.toString()).requireOutput();
      Path calibration =
          Files.writeString(directory.resolve("calibration.yaml"), "autoscaler: {min_lead: 40s}");
      runCommand(source, "settings", "calibration", calibration.toString()).requireOutput();
      settings = readSettings(client);
      sendBatch(client, "p", 1);
      expected = readOutput(source, client, "earliest");
      seriesTarget =
          "/v1/matches/m1/series?follow=false&from_ms=0&to_ms="
              + (expected.get(0).receivedMs() / 1000 + 3) * 1000;
      series =
          client.requestJson(
              Role.CONSUME,
              "GET",
              seriesTarget.replace("follow=false", "follow=true"),
              null,
              TestCluster.TIMEOUT);
      runCommand(source, "backup", backup.toString()).requireOutput();
      sendBatch(client, "p", 2);
      readOutput(source, client, "earliest");
      try (ScoreConsumer consumer = client.openConsumer(Subscription.startFrom("latest"))) {
        lostPosition = consumer.formatPosition();
      }
      timeline = readTimeline(client);
    }

    try (TestCluster target = TestCluster.start("backup-secured", config);
        HeadstartClient client = target.connectClient()) {
      String emptyTimeline = readTimeline(client);
      runCommand(target, "restore", backup.toString()).requireOutput();
      assertThat(readOutput(target, client, "earliest"))
          .containsExactlyInAnyOrderElementsOf(expected);
      assertThat(new String(client.getJson(seriesTarget), UTF_8).strip())
          .isEqualTo(new String(series, UTF_8).strip());
      assertThat(readTimeline(client)).isNotIn(timeline, emptyTimeline);

      sendBatch(client, "p", 3);
      RequestRejectedException conflict =
          catchThrowableOfType(
              RequestRejectedException.class,
              () -> client.openConsumer(Subscription.startFrom(lostPosition)).close());
      assertThat(conflict).hasMessageEndingWith("(HTTP 409)");
      assertThat(readOutput(target, client, conflict.getDetail().replaceFirst(".* ", "")))
          .allMatch(record -> record.keySequence() == 2)
          .map(ScoredMessage::id)
          .containsExactlyInAnyOrderElementsOf(listIds("p", 3));

      assertThat(runCommand(target, "settings", "show").requireOutput()).contains("5h", "2,500/s");
      assertThat(readSettings(client)).isEqualTo(settings);
      assertThat(runCommand(target, "settings", "retention", "7h").requireOutput()).contains("7h");
    }
  }

  @Test
  void repeatReusesAndRepairsFilesAndRestoreRefusesWhatIsUnsafe() throws Exception {
    try (TestCluster source = TestCluster.start("backup-repeat", config);
        HeadstartClient client = source.connectClient()) {
      sendBatch(client, "p", 1);
      readOutput(source, client, "earliest");
      runCommand(source, "backup", backup.toString()).requireOutput();
      List<Path> messageFiles = listMessageFiles();
      FileTime reusedTime = Files.getLastModifiedTime(messageFiles.get(0));
      byte[] content = Files.readAllBytes(messageFiles.get(1));
      content[content.length / 2] ^= 1;
      Files.write(messageFiles.get(1), content);
      assertRefused(runCommand(source, "restore", backup.toString()), "is damaged");
      Files.delete(messageFiles.get(1));
      assertRefused(runCommand(source, "restore", backup.toString()), "is incomplete");
      Files.write(messageFiles.get(1), content);

      runCommand(source, "backup", backup.toString()).requireOutput();
      assertThat(Files.getLastModifiedTime(messageFiles.get(0))).isEqualTo(reusedTime);
      assertRefused(runCommand(source, "restore", backup.toString()), "is not empty");
      sendBatch(client, "p", 2);
      try (Stream<Path> paths = Files.walk(backup)) {
        for (Path path : paths.toList()) {
          assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
              .as("the mode of %s", path)
              .endsWith("------");
        }
      }
    }

    try (TestCluster target = TestCluster.start("backup-repeat", config);
        HeadstartClient client = target.connectClient()) {
      assertRefused(runCommand(target, "backup", backup.toString()), "from another cluster");

      // The first step of a restore of another backup, which is then interrupted.
      String initialSettings = runCommand(target, "settings", "show").requireOutput();
      RuntimeSettings otherSettings =
          new RuntimeSettings(
              2500.0,
              List.of(new RuntimeSettings.Fixture("m1", FUTURE_MS, FUTURE_MS + 1000, 0)),
              new RuntimeSettings.Pin(2, FUTURE_MS),
              "min_lead: 40s",
              0);
      client.requestJson(
          Role.ADMIN,
          "PUT",
          "/v1/admin/restores/" + UUID.randomUUID(),
          Json.encode(
              new RestorePlan(
                  "other", 1, 2, BackupLanes.NONE, new SavedSettings(otherSettings, 1000, 0))),
          TestCluster.TIMEOUT);
      target.getBroker(1).kill();
      target.getNodes().startStoppedNodes();
      target.waitForStatus(
          "the restore is a readiness reason",
          status ->
              status.readiness().reasons().stream()
                  .anyMatch(reason -> reason.code() == Readiness.Code.RESTORE_INCOMPLETE));
      try (HeadstartClient shortTimeoutClient =
          HeadstartClient.connect(
              ClientConfig.of(List.of(target.getUrl(0)))
                  .withBrokers(List.of(target.getUrl(0)), false)
                  .withRetryTimeout(Duration.ofSeconds(1)))) {
        assertThatThrownBy(() -> sendBatch(shortTimeoutClient, "p", 9))
            .hasMessageContaining("being restored");
        assertThatThrownBy(() -> shortTimeoutClient.getJson("/v1/matches"))
            .hasMessageContaining("being restored");
      }

      runCommand(target, "restore", backup.toString()).requireOutput();
      assertThat(readOutput(target, client, "earliest"))
          .map(ScoredMessage::id)
          .containsExactlyInAnyOrderElementsOf(listIds("p", 1));
      assertThat(runCommand(target, "settings", "show").requireOutput()).isEqualTo(initialSettings);
      runCommand(target, "backup", backup.toString()).requireOutput();
    }
  }

  private ExternalPrograms.Result runCommand(TestCluster cluster, String... arguments)
      throws IOException {
    List<String> all = new ArrayList<>(List.of(arguments));
    all.add("--url=" + cluster.getUrl(0));
    all.addAll(clientArguments);
    return programs.runCommand(Map.of(), ExternalPrograms.createHeadstartCommand(List.of(), all));
  }

  private List<Path> listMessageFiles() throws IOException {
    try (Stream<Path> paths = Files.walk(backup)) {
      return paths.filter(path -> path.toString().contains(".messages.")).sorted().toList();
    }
  }

  private static void assertRefused(ExternalPrograms.Result result, String reason) {
    assertThat(result.errors()).contains(reason);
    assertThat(result.exitCode()).isEqualTo(2);
  }

  private static JsonNode readSettings(HeadstartClient client) throws IOException {
    return Json.MAPPER.readTree(
        client.requestJson(Role.CONSUME, "GET", "/v1/settings", null, TestCluster.TIMEOUT));
  }

  private static String readTimeline(HeadstartClient client) throws IOException {
    return new String(
        client.requestJson(Role.PRODUCE, "GET", "/v1/timeline", null, TestCluster.TIMEOUT), UTF_8);
  }

  private static boolean sendBatches(
      HeadstartClient client,
      String producer,
      AtomicBoolean isProducing,
      Map<String, Integer> acknowledged)
      throws IOException {
    BatchSender sender = client.createBatchSender(producer);
    for (int sequence = 1; isProducing.get(); sequence++) {
      byte[] body = encodeBatch(producer, sequence);
      sender.sendBatch(body, body.length, BatchSender.RefusalPolicy.RETRY);
      acknowledged.put(producer, sequence);
    }
    return true;
  }

  private static void sendBatch(HeadstartClient client, String producer, int sequence)
      throws IOException {
    client.requestJson(
        Role.PRODUCE,
        "PUT",
        "/v1/producers/" + producer + "/batches/" + sequence,
        encodeBatch(producer, sequence),
        TestCluster.TIMEOUT);
  }

  /** The 409 for a sequence below the producer's first names its latest. */
  private static int findLatestSequence(HeadstartClient client, String producer) {
    return Integer.parseInt(
        catchThrowableOfType(RequestRejectedException.class, () -> sendBatch(client, producer, 0))
            .getDetail()
            .replaceFirst(".* ", ""));
  }

  /** Each message has another player, so that the batch spans the shards. */
  private static byte[] encodeBatch(String producer, int sequence) {
    List<String> ids = listIds(producer, sequence);
    return IntStream.range(0, BATCH_SIZE)
        .mapToObj(
            index ->
                "{\"match\":\"m1\",\"player\":\"k%d\",\"id\":\"%s\",\"text\":\"goal\"}\n"
                    .formatted(index, ids.get(index)))
        .collect(Collectors.joining())
        .getBytes(UTF_8);
  }

  private static List<String> listIds(String producer, int sequence) {
    return IntStream.range(0, BATCH_SIZE)
        .mapToObj(index -> producer + ":" + sequence + ":" + index)
        .toList();
  }

  /** Reads to the end, once every acknowledged message has been scored. */
  private static List<ScoredMessage> readOutput(
      TestCluster cluster, HeadstartClient client, String position) throws Exception {
    // A status can be older than the last acknowledgement, but not older than a poll's timeout.
    long startMs = cluster.waitForStatus("a status arrives", status -> true).timeMs();
    cluster.waitForStatus(
        "no shard has a backlog",
        status ->
            status.timeMs() > startMs + 1000
                && status.shards().stream()
                    .allMatch(shard -> shard.leader() != null && shard.backlog() == 0));
    try (ScoreConsumer consumer =
        client.openConsumer(Subscription.startFrom(position).withFollow(false))) {
      List<ScoredMessage> output = new ArrayList<>();
      while (!consumer.isFinished()) {
        output.addAll(consumer.pollMessages());
      }
      return output;
    }
  }
}
