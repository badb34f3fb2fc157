package dev.headstart.benchmarks.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.headstart.cli.credentials.CredentialsGenerator;
import dev.headstart.cli.local.ClusterProbe;
import dev.headstart.cli.local.LocalCluster;
import dev.headstart.cli.local.LocalProfile;
import dev.headstart.client.HeadstartClient;
import dev.headstart.core.Json;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.io.ResourceStack;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** The packaged plugin between real Kafka, Connect and Headstart processes. */
@Tag("long")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConnectPluginTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final int PARTITION_COUNT = 4;
  private static final List<String> WORKER_OPTIONS = List.of("-Xmx512m", "-XX:TieredStopAtLevel=1");

  private final ResourceStack resources = new ResourceStack();
  private final Queue<String> deadLetters = new ConcurrentLinkedQueue<>();
  private final Queue<JsonNode> seriesRows = new ConcurrentLinkedQueue<>();
  private LocalCluster headstart;
  private ClusterProbe probe;
  private ConnectCluster connect;
  private TopicAudit audit;

  @BeforeAll
  void startClusters(@TempDir Path directory) throws Exception {
    Path logDirectory =
        Files.createTempDirectory(
                Files.createDirectories(Path.of("target", "clusters")), "connect-")
            .toAbsolutePath();
    connect = resources.add(new ConnectCluster(directory, logDirectory));
    CredentialsGenerator credentials = new CredentialsGenerator(directory.resolve("credentials"));
    credentials.generateCredentials(List.of("127.0.0.1"));
    headstart =
        new LocalCluster(
            LocalCluster.configureFreePorts(
                    LocalProfile.createCappedFleetConfig(3, 1000).with("cluster.shards", "3"), 3)
                .with("worker.scorer", "paced")
                .with("autoscaler.min_workers", "3")
                .with(
                    "security.credentials_directory",
                    credentials.getCredentials("broker").directory().toString())
                .with("node.data_directory", logDirectory.toString()));
    resources.add(headstart::closeAndDeleteData);
    headstart.startStoppedNodes();
    probe = new ClusterProbe(headstart);
    connect.createTopics(PARTITION_COUNT);
    connect.startWorker(0, WORKER_OPTIONS);
    connect.startWorker(1, WORKER_OPTIONS);
    connect.configureConnector(ConnectCluster.SINK, headstart, 2);
    connect.configureConnector(ConnectCluster.SOURCE, headstart, 2);
    audit = resources.add(new TopicAudit(connect.kafka.getBootstrapServers(), PARTITION_COUNT));
    audit.followPartition(
        new TopicPartition("dead-letters", 0), value -> deadLetters.add(new String(value, UTF_8)));
    audit.followPartition(
        new TopicPartition("series", 0),
        value -> seriesRows.add(Json.decode(value, JsonNode.class)));
  }

  @AfterAll
  void stopClusters() {
    resources.close();
  }

  @Test
  @Order(1)
  void deliversEachMessageOnceAndInOrderThroughFaults() throws Exception {
    List<String> invalidValues =
        List.of(
            "not JSON",
            "42",
            "{\"match\": \"m1\"}",
            " ",
            "{\"match\": \"m1\", \"text\": \"" + "x".repeat(70_000) + "\"}");
    AtomicBoolean done = new AtomicBoolean();
    Set<String> scoredTags = ConcurrentHashMap.newKeySet();
    audit.followPartition(
        new TopicPartition("scores", 0),
        value -> scoredTags.add(Json.decode(value, JsonNode.class).path("tags").toString()));
    try (TopicLoad load = createLoad("m1")) {
      load.setTags(Map.of("team", "home"));
      CompletableFuture<Void> sending =
          CompletableFuture.runAsync(
              () -> load.sendMessages(500, done::get), task -> new Thread(task).start());
      resources.add(() -> done.set(true));
      waitForTasks("both workers have tasks", workers -> workers.containsAll(List.of(0, 1)));
      waitForCatchUp("the start", load);
      invalidValues.forEach(value -> load.sendRecord("messages", "m1/0", value));
      load.sendRecord("events", "m1", "{\"match\": \"m1\"}");
      load.sendRecord("events", "m1", "{\"match\": \"m1\",\n \"event\": \"kickoff\"}");

      signalWorker(0, "STOP");
      waitForTasks("worker 1 has every task", workers -> !workers.contains(0));
      waitForCatchUp("a pause of a Connect worker", load);
      signalWorker(0, "CONT");
      waitForTasks("the former zombie has tasks", workers -> workers.contains(0));
      waitForCatchUp("its return", load);

      connect.getWorker(1).destroyForcibly();
      headstart.getBrokers().get(probe.fetchStatus().orElseThrow().shards().get(0).leader()).kill();
      waitForCatchUp("a crash of a Connect worker and a Headstart broker", load);

      connect.kafka.killBroker(0);
      waitForCatchUp("a crash of a Kafka broker", load);
      connect.configureConnector(ConnectCluster.SINK, headstart, 3);
      connect.configureConnector(ConnectCluster.SOURCE, headstart, 3);
      waitUntil("six tasks exist", () -> connect.listTasks().size() == 6);
      waitForCatchUp("a change of the task count", load);
      done.set(true);
      sending.join();
      waitUntil("the output is complete", () -> audit.getReceivedCount() >= load.getSentCount());

      try (HeadstartClient client = HeadstartClient.connect(probe.getClientConfig())) {
        assertThat(client.fetchEndOffsets().values().stream().mapToLong(Long::longValue).sum())
            .isEqualTo(audit.getReceivedCount())
            .isEqualTo(load.getSentCount());
      }
      assertThat(scoredTags).containsExactly("{\"team\":\"home\"}");
      assertThat(deadLetters)
          .hasSameElementsAs(invalidValues)
          .filteredOn("{\"match\": \"m1\"}"::equals)
          .hasSizeGreaterThanOrEqualTo(2);
      assertThat(probe.fetchStatus().orElseThrow().events())
          .extracting(ClusterStatus.Event::event)
          .containsExactly("kickoff");
      waitUntil("the series has every message", () -> countSeriesMessages() >= load.getSentCount());
      assertThat(countSeriesMessages()).isEqualTo(load.getSentCount());
      assertThat(seriesRows)
          .allMatch(row -> row.path("match").asText().equals("m1") && row.has("mean_score"));
      assertThat(seriesRows.stream().map(row -> row.path("start_ms").asLong())).isSorted();
    }
  }

  /** Under a new prefix Headstart recognizes no batch. */
  @Test
  @Order(2)
  void commitsEverySavedMessageWhenTheSinkStops() throws Exception {
    long scoredBefore = audit.getReceivedCount();
    AtomicBoolean done = new AtomicBoolean();
    try (TopicLoad load = createLoad("stopped")) {
      resources.add(() -> done.set(true));
      CompletableFuture<Void> sending =
          CompletableFuture.runAsync(
              () -> load.sendMessages(500, done::get), task -> new Thread(task).start());
      waitUntil("messages flow", () -> audit.getReceivedCount() > scoredBefore + 500);

      stopConnector(ConnectCluster.SINK);
      done.set(true);
      sending.join();
      connect.sendRequest(
          "PATCH",
          "/connectors/" + ConnectCluster.SINK + "/config",
          Json.MAPPER.createObjectNode().put("headstart.producer.prefix", "second"));
      resumeConnector(ConnectCluster.SINK);

      long expectedCount = scoredBefore + load.getSentCount();
      waitUntil("the output is complete", () -> audit.getReceivedCount() >= expectedCount);
      assertThat(audit.getReceivedCount()).isEqualTo(expectedCount);
    }
  }

  /** Deleted records are as invisible to a consumer as aborted ones. */
  @Test
  @Order(3)
  void repeatsNoCommittedScoreThatTheAuditCannotFind() throws Exception {
    long expectedCount = audit.getReceivedCount() + 300;
    stopConnector(ConnectCluster.SOURCE);
    try (Admin admin =
            Admin.create(Map.of("bootstrap.servers", connect.kafka.getBootstrapServers()));
        TopicLoad load = createLoad("deleted")) {
      admin
          .deleteRecords(Map.of(new TopicPartition("scores", 0), RecordsToDelete.beforeOffset(-1)))
          .all()
          .get();
      load.sendMessages(500, () -> load.getSentCount() >= 300);
      resumeConnector(ConnectCluster.SOURCE);

      waitUntil("the output is complete", () -> audit.getReceivedCount() >= expectedCount);
      assertThat(audit.getReceivedCount()).isEqualTo(expectedCount);
    }
  }

  /**
   * Shard 0's offset is stored although its records are aborted. The other shards' records and the
   * series rows are committed without their offsets.
   */
  @Test
  @Order(4)
  void repairsTransactionsThatKafkaCommittedOnlyPartly() throws Exception {
    String target = "/connectors/" + ConnectCluster.SOURCE + "/offsets";
    waitUntil("the series is complete", () -> countSeriesMessages() >= audit.getReceivedCount());
    JsonNode offsets = connect.sendRequest("GET", target, Json.MAPPER.createObjectNode());
    long expectedCount = audit.getReceivedCount() + 600;
    try (TopicLoad load = createLoad("partial");
        HeadstartClient client = HeadstartClient.connect(probe.getClientConfig())) {
      load.sendMessages(500, () -> load.getSentCount() >= 300);
      waitUntil("the series is complete", () -> countSeriesMessages() >= expectedCount - 300);
      stopConnector(ConnectCluster.SOURCE);
      long abortedOffset = client.fetchEndOffsets().get(0);
      load.sendMessages(500, () -> load.getSentCount() >= 600);
      waitUntil(
          "the messages are scored",
          () ->
              client.fetchEndOffsets().values().stream().mapToLong(Long::longValue).sum()
                  >= expectedCount);
      long endOffset = client.fetchEndOffsets().get(0);
      writeAbortedScores(abortedOffset, endOffset);
      for (JsonNode entry : offsets.path("offsets")) {
        if (entry.at("/partition/shard").asInt(-1) == 0) {
          ((ObjectNode) entry)
              .putObject("offset")
              .put("next_offset", endOffset)
              .put("audited_position", endOffset + "/0");
        }
      }
      connect.sendRequest("DELETE", target, Json.MAPPER.createObjectNode());
      connect.sendRequest("PATCH", target, offsets);
      resumeConnector(ConnectCluster.SOURCE);

      waitUntil(
          "the output is complete",
          () ->
              audit.getReceivedCount() >= expectedCount && countSeriesMessages() >= expectedCount);
      assertThat(List.of(audit.getReceivedCount(), countSeriesMessages()))
          .containsOnly(expectedCount);
    }
  }

  /** The open transaction stands in for another connector's, whose markers Kafka has dropped. */
  @Test
  @Order(5)
  void sourceContinuesOrFailsDespiteAHangingTransaction() throws Exception {
    long scoredBefore = audit.getReceivedCount();
    stopConnector(ConnectCluster.SOURCE);
    try (TopicLoad load = createLoad("hanging");
        KafkaProducer<String, String> producer = createTransactionalProducer("hanging")) {
      producer.send(new ProducerRecord<>("connect-offsets", "[\"other\",{}]", "{}")).get();
      load.sendMessages(500, () -> load.getSentCount() >= 100);
      resumeConnector(ConnectCluster.SOURCE);

      String connector = "/connectors/" + ConnectCluster.SOURCE;
      Callable<JsonNode> fetchState =
          () -> connect.sendRequest("GET", connector + "/status", null).path("connector");
      long deadlineNs = System.nanoTime() + Duration.ofSeconds(15).toNanos();
      waitUntil(
          "the connector fails, or 15 s pass",
          () ->
              fetchState.call().path("state").asText().equals("FAILED")
                  || System.nanoTime() > deadlineNs);
      JsonNode state = fetchState.call();
      producer.abortTransaction();
      waitUntil("the output is complete", () -> audit.getReceivedCount() >= scoredBefore + 100);
      connect.sendRequest("POST", connector + "/restart", Json.MAPPER.createObjectNode());
      assertThat(state.path("state").asText()).isEqualTo("FAILED");
      assertThat(state.path("trace").asText()).contains("connect-offsets-0", "belongs to hanging");
    }
  }

  @Test
  @Order(6)
  void detectorsSeeDemandAndWarningsThatWaitInKafka() throws Exception {
    long scoredBefore = audit.getReceivedCount();
    AtomicBoolean done = new AtomicBoolean();
    try (TopicLoad load = createLoad("m2")) {
      resources.add(() -> done.set(true));
      // The ceiling is 2,850/s, so the lag grows by 2.5 s each second.
      CompletableFuture<Void> sending =
          CompletableFuture.runAsync(
              () -> load.sendMessages(10_000, done::get), task -> new Thread(task).start());
      waitUntil("120,000 messages are sent", () -> load.getSentCount() >= 120_000);
      waitUntil(
          "the demand is the input rate",
          () ->
              probe
                  .fetchStatus()
                  .filter(status -> status.load().offeredRate() >= 10_000)
                  .isPresent());
      assertThat(probe.fetchStatus().orElseThrow().load().offeredRate()).isLessThan(25_000);
      assertThat(isKeywordSignalFiring()).isFalse();

      long sentBeforeWarning = load.getSentCount();
      load.setTexts(createTexts("golazo "));
      waitUntil("the keyword signal fires", this::isKeywordSignalFiring);
      load.sendRecord("events", "m2", "{\"match\": \"m2\", \"event\": \"goal\"}");
      waitUntil(
          "the event arrives",
          () -> probe.fetchStatus().filter(status -> status.events().size() == 2).isPresent());
      assertThat(audit.getReceivedCount() - scoredBefore)
          .isPositive()
          .isLessThan(sentBeforeWarning / 2);
      done.set(true);
      sending.join();
    }
  }

  private void writeAbortedScores(long startOffset, long endOffset) {
    String connectorId = Integer.toHexString(ConnectCluster.SOURCE.hashCode());
    try (KafkaProducer<String, String> producer = createTransactionalProducer("aborted")) {
      for (long offset = startOffset; offset < endOffset; offset++) {
        ProducerRecord<String, String> score = new ProducerRecord<>("scores", "{}");
        score
            .headers()
            .add(
                "headstart.position",
                (connectorId + "/shard/0/" + (offset + 1) + "/0").getBytes(UTF_8));
        var unused = producer.send(score);
      }
      producer.flush();
      producer.abortTransaction();
    }
  }

  /** Returns a producer that has begun a transaction, with a timeout of 10 minutes. */
  private KafkaProducer<String, String> createTransactionalProducer(String transactionalId) {
    KafkaProducer<String, String> producer =
        new KafkaProducer<>(
            Map.of(
                "bootstrap.servers",
                connect.kafka.getBootstrapServers(),
                "transactional.id",
                transactionalId,
                "transaction.timeout.ms",
                600_000),
            new StringSerializer(),
            new StringSerializer());
    producer.initTransactions();
    producer.beginTransaction();
    return producer;
  }

  private void stopConnector(String name) throws Exception {
    connect.sendRequest("PUT", "/connectors/" + name + "/stop", Json.MAPPER.createObjectNode());
    waitUntil(
        name + " has stopped",
        () ->
            connect
                .sendRequest("GET", "/connectors/" + name + "/status", null)
                .path("tasks")
                .isEmpty());
  }

  private void resumeConnector(String name) throws Exception {
    connect.sendRequest("PUT", "/connectors/" + name + "/resume", Json.MAPPER.createObjectNode());
  }

  private long countSeriesMessages() {
    return seriesRows.stream().mapToLong(row -> row.path("count").asLong()).sum();
  }

  private boolean isKeywordSignalFiring() {
    return probe.fetchStatus().orElseThrow().matches().stream()
        .filter(match -> match.match().equals("m2"))
        .flatMap(match -> match.signals().entrySet().stream())
        .anyMatch(signal -> signal.getKey().startsWith("keyword") && signal.getValue() >= 1);
  }

  private TopicLoad createLoad(String match) {
    return new TopicLoad(connect.kafka.getBootstrapServers(), match, 0, createTexts(""));
  }

  /** With more words in a text, the detector of a new match sometimes fires by chance. */
  private static List<String> createTexts(String prefix) {
    Random random = new Random(1);
    return IntStream.range(0, 5000)
        .mapToObj(
            index ->
                random
                    .ints(2, 1000, 3000)
                    .mapToObj(word -> "w" + Integer.toString(word, 36))
                    .collect(Collectors.joining(" ", prefix, "")))
        .toList();
  }

  private void signalWorker(int index, String signal) throws Exception {
    String command = "kill -s " + signal + " " + connect.getWorker(index).pid();
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }

  private void waitForTasks(String description, Predicate<List<Integer>> workerCondition)
      throws Exception {
    waitUntil(
        description,
        () -> {
          List<JsonNode> tasks = connect.listTasks();
          return tasks.size() == 4
              && workerCondition.test(tasks.stream().map(connect::getWorkerIndex).toList());
        });
  }

  /** Waits until the output is within 2 s of the input, and has 1,000 messages sent after now. */
  private void waitForCatchUp(String cause, TopicLoad load) throws Exception {
    long startNs = System.nanoTime();
    long minCount = load.getSentCount() + 1000;
    waitUntil(
        "the output has caught up after " + cause,
        () -> audit.getReceivedCount() >= Math.max(minCount, load.getSentCount() - 1000));
    System.out.printf("Caught up %.1f s after %s%n", (System.nanoTime() - startNs) / 1e9, cause);
  }

  private void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long startNs = System.nanoTime();
    while (!condition.call()) {
      if (System.nanoTime() - startNs > TIMEOUT.toNanos()) {
        throw new AssertionError(
            "timed out waiting until " + description + "; tasks: " + connect.listTasks());
      }
      Thread.sleep(100);
    }
  }
}
