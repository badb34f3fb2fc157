package dev.headstart.system.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.headstart.client.CorrectionConsumer;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.Message;
import dev.headstart.client.Producer;
import dev.headstart.client.ScoreConsumer;
import dev.headstart.client.ScoredMessage;
import dev.headstart.client.Subscription;
import dev.headstart.core.Json;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.message.Correction;
import dev.headstart.system.TestCluster;
import dev.headstart.system.worker.FaultyScorerProvider.Fault;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failing texts on real brokers and workers. */
@Tag("long")
@Timeout(600)
class CorrectionsTest {
  private static final Subscription EVERYTHING = Subscription.startFrom("earliest");

  private volatile boolean isBackendDown = true;

  @ParameterizedTest(name = "with {0} lanes")
  @ValueSource(strings = {"0", "3"})
  void correctsTheTextsOfAFailedBackendOnceAfterAFailoverAndARestart(String laneCount)
      throws Exception {
    ExecutorService handlers = Executors.newCachedThreadPool();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(handlers);
    server.createContext("/", this::predictScores);
    server.start();
    HeadstartConfig config =
        TestCluster.createPacedConfig()
            .with("worker.scorer", "http")
            .with("worker.scorer_options.url", "http://127.0.0.1:" + server.getAddress().getPort())
            .with("worker.scorer_options.model_id", "mock:1")
            .with("cluster.lanes", laneCount)
            .with("admission.ceiling", "200/s");
    try (TestCluster cluster = TestCluster.start("corrections", config);
        HeadstartClient client = cluster.connectClient();
        CorrectionConsumer follower = client.openCorrections(EVERYTHING)) {
      List<String> texts =
          IntStream.range(0, 200)
              .mapToObj(
                  index ->
                      (index % 20 == 3 ? "status 500 " : index == 7 ? "status 422 " : "goal ")
                          + index)
              .toList();
      List<ScoredMessage> records = scoreTexts(client, texts);
      List<ScoredMessage> parked = records.stream().filter(ScoredMessage::retrying).toList();
      assertThat(records)
          .allMatch(record -> record.text().startsWith("status") == (record.error() != null))
          .allMatch(record -> record.text().startsWith("status 500") == record.retrying());

      cluster.getBroker(0).kill();
      cluster.startStoppedNodes();
      cluster.getNodes().getBrokers().forEach(broker -> broker.kill());
      cluster.startStoppedNodes();
      isBackendDown = false;
      List<Correction> corrections = readCorrections(follower, parked.size());

      assertThat(corrections)
          .extracting(
              Correction::shard,
              Correction::offset,
              Correction::text,
              Correction::score,
              Correction::model)
          .containsExactlyInAnyOrderElementsOf(
              parked.stream()
                  .map(
                      record ->
                          tuple(record.shard(), record.offset(), record.text(), 0.5f, "mock:1"))
                  .toList());
      assertThat(corrections).extracting(Correction::tags).containsOnly(Map.of("team", "home"));
      cluster.getBroker(1).kill();
      assertThat(readAllCorrections(client, EVERYTHING))
          .containsExactlyInAnyOrderElementsOf(corrections);
      assertThat(readAllCorrections(client, EVERYTHING.withPlayer("p3")))
          .isNotEmpty()
          .isEqualTo(
              corrections.stream().filter(correction -> "p3".equals(correction.player())).toList());
      assertThat(readAllCorrections(client, Subscription.startFrom(follower.formatPosition())))
          .isEmpty();
      assertThat(readRecords(client, records.size())).containsExactlyInAnyOrderElementsOf(records);
    } finally {
      server.stop(0);
      handlers.shutdownNow();
    }
  }

  @Test
  void keepsItsWorkersThroughManyFatalTextsAndCorrectsThemAfterARepair(@TempDir Path directory)
      throws Exception {
    Path repairFile = directory.resolve("repaired");
    HeadstartConfig config =
        TestCluster.createPacedConfig()
            .with("worker.scorer", "faulty")
            .with("worker.scorer_options.repair_file", repairFile.toString());
    try (TestCluster cluster = TestCluster.start("fatal-texts", config);
        HeadstartClient client = cluster.connectClient();
        CorrectionConsumer follower = client.openCorrections(EVERYTHING)) {
      List<ProcessHandle> workers = listWorkers(cluster);
      List<String> texts =
          IntStream.range(0, 1000)
              .mapToObj(index -> (index % 100 == 3 ? Fault.EXIT.getText() : "goal") + " " + index)
              .toList();
      List<ScoredMessage> records = scoreTexts(client, texts);
      assertThat(records)
          .allMatch(record -> record.retrying() == (record.score() == null))
          .allMatch(record -> record.retrying() || record.text().startsWith("goal"));
      List<String> parkedTexts =
          records.stream().filter(ScoredMessage::retrying).map(ScoredMessage::text).toList();

      Files.createFile(repairFile);

      assertThat(readCorrections(follower, parkedTexts.size()))
          .extracting(Correction::text)
          .containsExactlyInAnyOrderElementsOf(parkedTexts);
      assertThat(workers).hasSize(4).allMatch(ProcessHandle::isAlive);
    }
  }

  private static List<ProcessHandle> listWorkers(TestCluster cluster) {
    return cluster
        .getNodes()
        .getAgent()
        .getProcess()
        .children()
        .filter(child -> child.info().command().orElse("").endsWith("java"))
        .toList();
  }

  private static List<ScoredMessage> scoreTexts(HeadstartClient client, List<String> texts)
      throws Exception {
    try (Producer producer = client.createProducer()) {
      List<CompletableFuture<?>> acknowledgements = new ArrayList<>();
      for (int index = 0; index < texts.size(); index++) {
        acknowledgements.add(
            producer.sendMessage(
                Message.of("m1", "p" + index % 7, texts.get(index))
                    .withTags(Map.of("team", "home"))));
      }
      acknowledgements.forEach(CompletableFuture::join);
    }
    return readRecords(client, texts.size());
  }

  private static List<ScoredMessage> readRecords(HeadstartClient client, int count)
      throws IOException {
    List<ScoredMessage> records = new ArrayList<>();
    try (ScoreConsumer consumer = client.openConsumer(EVERYTHING)) {
      while (records.size() < count) {
        records.addAll(consumer.pollMessages());
      }
    }
    return records;
  }

  private static List<Correction> readAllCorrections(
      HeadstartClient client, Subscription subscription) throws IOException {
    try (CorrectionConsumer consumer = client.openCorrections(subscription.withFollow(false))) {
      return readCorrections(consumer, Integer.MAX_VALUE);
    }
  }

  private static List<Correction> readCorrections(CorrectionConsumer consumer, int maxCount)
      throws IOException {
    List<Correction> corrections = new ArrayList<>();
    while (corrections.size() < maxCount && !consumer.isFinished()) {
      consumer.pollCorrection().ifPresent(corrections::add);
    }
    return corrections;
  }

  private void predictScores(HttpExchange exchange) throws IOException {
    try (exchange) {
      List<Double> predictions = new ArrayList<>();
      int status = 200;
      for (JsonNode text : Json.MAPPER.readTree(exchange.getRequestBody()).path("instances")) {
        predictions.add(0.5);
        if (text.asText().startsWith("status 422")) {
          status = 422;
        } else if (text.asText().startsWith("status 500") && isBackendDown) {
          status = 500;
        }
      }
      byte[] body = Json.encode(Map.of("predictions", predictions));
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
