package dev.headstart.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.headstart.cli.local.LoopbackPorts;
import dev.headstart.core.Json;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses {@code headstart local} with the real model, through plain HTTP. */
@Tag("long")
class LocalModeTest {
  private static final byte[] BATCH =
      """
      {"match": "m1", "player": "p9", "text": "what a brilliant goal"}
      {"match": "m1", "player": "p9", "text": "awful, terrible miss"}
      """
          .getBytes(UTF_8);

  @TempDir Path directory;
  private final int port = LoopbackPorts.findFirstPort(3);
  private final HttpClient http = HttpClient.newHttpClient();

  @Test
  void scoresMessagesAndKeepsThemThroughRestarts() throws Exception {
    List<JsonNode> scores;
    try (CommandProcess local = startLocalCluster()) {
      assertThat(putBatch(1, BATCH, "identity").body()).contains("\"accepted\":2");
      assertDocumentedErrors();
      TestCluster.waitUntil("both messages are scored", () -> readScores().size() == 2);
      scores = readScores();
      assertThat(scores.get(0).get("score").asDouble()).isPositive();
      assertThat(scores.get(1).get("score").asDouble()).isNegative();

      long brokerPid =
          Json.MAPPER
              .readTree(sendRequest(createRequest("/v1/status")).body())
              .at("/brokers/1/pid")
              .asLong();
      local
          .process()
          .children()
          .filter(child -> child.pid() == brokerPid)
          .forEach(ProcessHandle::destroyForcibly);
      local.waitForOutput("Restarted broker-1");

      assertNoProcessRemains(local, Process::destroy);
    }
    try (CommandProcess local = startLocalCluster()) {
      assertThat(putBatch(1, BATCH, "identity").body()).contains("\"accepted\":2");
      assertThat(readScores()).isEqualTo(scores);
      assertNoProcessRemains(local, Process::destroyForcibly);
    }
  }

  @Test
  void refusesToListenBeyondLoopbackWithoutCredentials() throws Exception {
    try (CommandProcess broker =
        CommandProcess.start(
            directory.resolve("broker.log"),
            "broker",
            "--id=0",
            "--data-dir=" + directory,
            "--set=node.bind_host=0.0.0.0")) {
      assertThat(broker.waitForExit()).isEqualTo(2);
      assertThat(broker.readOutput()).contains("refusing to listen on 0.0.0.0");
    }
  }

  private void assertDocumentedErrors() throws Exception {
    assertProblem(putBatch(2, "{\"match\": \"m1\"".getBytes(UTF_8), "identity"), 400, "line 1");
    assertProblem(
        putBatch(
            2, "{\"match\": \"m1\", \"text\": \"caf\u00e9\"}".getBytes(ISO_8859_1), "identity"),
        400,
        "UTF-8");
    assertProblem(
        putBatch(1, "{\"match\": \"m1\", \"text\": \"other\"}".getBytes(UTF_8), "identity"),
        409,
        "latest_sequence");
    ByteArrayOutputStream oversized = new ByteArrayOutputStream();
    try (GZIPOutputStream gzip = new GZIPOutputStream(oversized)) {
      for (int size = 0; size < 32 << 20; size += BATCH.length) {
        gzip.write(BATCH);
      }
    }
    assertProblem(putBatch(2, oversized.toByteArray(), "gzip"), 413, "limits.");
  }

  private static void assertProblem(
      HttpResponse<String> response, int expectedStatus, String expectedText) {
    assertThat(response.statusCode()).isEqualTo(expectedStatus);
    assertThat(response.headers().firstValue("Content-Type").orElseThrow())
        .startsWith("application/problem+json");
    assertThat(response.body()).contains(expectedText);
  }

  private static void assertNoProcessRemains(CommandProcess local, Consumer<Process> stopProcess)
      throws Exception {
    List<ProcessHandle> descendants = local.process().descendants().toList();
    assertThat(descendants).hasSizeGreaterThanOrEqualTo(7);
    stopProcess.accept(local.process());
    TestCluster.waitUntil(
        "every process has exited",
        () -> descendants.stream().allMatch(process -> process.info().command().isEmpty()));
  }

  private CommandProcess startLocalCluster() throws Exception {
    CommandProcess local =
        CommandProcess.start(
            directory.resolve("local.log"),
            "local",
            "--port=" + port,
            "--data-dir=" + directory.resolve("data"),
            "--set=agent.slots=3",
            "--set=admission.ceiling=50k/s");
    try {
      local.waitForOutput("all replicas share one machine");
      local.waitForOutput("Ready at");
      return local;
    } catch (AssertionError e) {
      local.close();
      throw e;
    }
  }

  private List<JsonNode> readScores() throws Exception {
    return sendRequest(createRequest("/v1/scores?follow=false"))
        .body()
        .lines()
        .filter(line -> !line.isEmpty())
        .map(line -> Json.decode(line.getBytes(UTF_8), JsonNode.class))
        .toList();
  }

  private HttpResponse<String> putBatch(int sequence, byte[] body, String encoding)
      throws Exception {
    return sendRequest(
        createRequest("/v1/producers/test/batches/" + sequence)
            .header("Content-Encoding", encoding)
            .PUT(HttpRequest.BodyPublishers.ofByteArray(body)));
  }

  private HttpRequest.Builder createRequest(String target) {
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + target));
  }

  /** Retries after a 503, as the protocol requires. */
  private HttpResponse<String> sendRequest(HttpRequest.Builder request) throws Exception {
    return TestCluster.waitForValue(
        "the status is not 503",
        () ->
            Optional.of(http.send(request.build(), HttpResponse.BodyHandlers.ofString()))
                .filter(response -> response.statusCode() != 503));
  }
}
