package dev.headstart.system.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.cli.Main;
import dev.headstart.cli.local.LoopbackPorts;
import dev.headstart.core.io.JdkExecutables;
import dev.headstart.core.io.ResourceStack;
import dev.headstart.system.CommandProcess;
import dev.headstart.system.TestCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Exceeds each limit on brokers with a tenth of the usual memory, and limits scaled to match. Each
 * gets its documented refusal, and no broker exits, as one does on an OutOfMemoryError.
 */
@Tag("long")
class MemoryLimitsTest {
  private static final String MEMORY_CAP = "-Xms256m -Xmx256m -XX:MaxDirectMemorySize=100m";
  private static final int MAX_BODY_BYTES = 1 << 20;
  private static final int MAX_BODIES_IN_FLIGHT = 12;
  private static final int MAX_CONNECTIONS = 400;
  private static final int MAX_CONSUMERS = 25;

  @TempDir Path directory;
  private final int port = LoopbackPorts.findFirstPort(3);
  private final HttpClient client = HttpClient.newHttpClient();
  private long sequence;

  @Test
  void refusesAtEachLimitAndKeepsServing() throws Exception {
    Path logFile = directory.resolve("local.log");
    ProcessBuilder command =
        new ProcessBuilder(
            JdkExecutables.resolvePath("java"),
            Main.class.getName(),
            "local",
            "--port=" + port,
            "--data-dir=" + directory.resolve("data"),
            "--set=worker.scorer=paced",
            "--set=worker.scorer_options={wait_ms: 0}",
            "--set=agent.slots=2",
            "--set=admission.ceiling=600k/s",
            "--set=admission.refuse_over_capacity=false",
            "--set=limits.max_body_size=" + MAX_BODY_BYTES + "B",
            "--set=limits.max_in_flight_size=" + MAX_BODIES_IN_FLIGHT * MAX_BODY_BYTES + "B",
            "--set=limits.max_connections=" + MAX_CONNECTIONS,
            "--set=limits.max_consumers=" + MAX_CONSUMERS,
            "--set=cluster.shards=3",
            "--set=storage.cache_size=19MiB",
            "--set=storage.max_keys_per_shard=10000",
            "--set=storage.max_matches_per_shard=100",
            "--set=storage.max_producers_per_shard=20");
    command
        .environment()
        .putAll(
            Map.of(
                "HEADSTART_JAVA_OPTS",
                MEMORY_CAP,
                "CLASSPATH",
                System.getProperty("java.class.path")));
    command.redirectErrorStream(true).redirectOutput(logFile.toFile());
    try (CommandProcess local = new CommandProcess(command.start(), logFile)) {
      local.waitForOutput("Ready at");
      exceedBodyLimits();
      exceedStateLimits();
      exceedInFlightLimit();
      exceedConsumerLimit();
      exceedConnectionLimit();
      assertThat(putLines("p", 1, index -> formatLine("m", 0, "goal"))).contains("accepted");
      assertThat(local.readOutput()).doesNotContain("Restarted");
    }
  }

  private void exceedBodyLimits() throws Exception {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (GZIPOutputStream output = new GZIPOutputStream(compressed)) {
      for (int mebibytes = 0; mebibytes < 512; mebibytes++) {
        output.write(new byte[1 << 20]);
      }
    }
    assertThat(compressed.size()).isLessThan(MAX_BODY_BYTES);
    assertThat(putBody("p", compressed.toByteArray(), "gzip")).contains("limits.max_body_size");
    assertThat(putLines("p", 1, index -> formatLine("m", 0, "x".repeat(1_000_000))))
        .contains("limits.max_line_size");
    assertThat(putLines("p".repeat(257), 1, index -> formatLine("m", 0, "")))
        .contains("limits.max_identifier_size");
  }

  private void exceedStateLimits() throws Exception {
    assertThat(putLines("p", 1000, index -> formatLine("m" + index, 0, "")))
        .contains("storage.max_matches_per_shard");
    assertThat(putLines("p", 20_000, index -> formatLine("m", index, ""))).contains("accepted");
    TestCluster.waitUntil(
        "every key is scored",
        () -> fetchBody("/v1/scores?follow=false").strip().lines().count() >= 20_000);
    assertThat(putLines("p", 20_000, index -> formatLine("n", index, "")))
        .contains("storage.max_keys_per_shard");
    String answer = "";
    for (int producer = 0; producer <= 60 && !answer.contains("413"); producer++) {
      answer = putLines("p" + producer, 1, index -> formatLine("m", 0, ""));
    }
    assertThat(answer).contains("storage.max_producers_per_shard");
  }

  private void exceedInFlightLimit() throws Exception {
    // Uploads keep their share for a second after they stall, so each attempt opens new ones.
    TestCluster.waitUntil(
        "a batch is refused",
        () -> {
          try (ResourceStack uploads = openStalledUploads(60, 256 << 10)) {
            uploads.add(openStalledUploads(20, 30_000));
            return putLines("p", 1000, index -> formatLine("m", 0, ""))
                .contains("limits.max_in_flight_size");
          }
        });
    try (ResourceStack unused = openStalledUploads(300, MAX_BODY_BYTES)) {
      TestCluster.waitUntil(
          "a batch as large as the stalled ones is accepted",
          () ->
              putLines("p", 1000, index -> formatLine("m", 0, "goal ".repeat(200)))
                  .contains("accepted"));
    }
  }

  private ResourceStack openStalledUploads(int count, int bodyBytes) throws IOException {
    return openConnections(
        count,
        "PUT /v1/producers/slow/batches/1 HTTP/1.1\r\nContent-Length: "
            + bodyBytes
            + "\r\n\r\n"
            + "\n".repeat(bodyBytes - 1));
  }

  private void exceedConsumerLimit() throws Exception {
    for (int batchIndex = 0; batchIndex < 40; batchIndex++) {
      TestCluster.waitUntil(
          "a batch is accepted",
          () ->
              putLines("p", 1000, index -> formatLine("m", 0, "goal ".repeat(200)))
                  .contains("accepted"));
    }
    try (ResourceStack unused = openConnections(300, "GET /v1/scores HTTP/1.1\r\n\r\n")) {
      TestCluster.waitUntil(
          "a consumer is refused",
          () -> fetchBody("/v1/scores?from=latest&follow=false").contains("limits.max_consumers"));
      assertThat(putLines("p", 1, index -> formatLine("m", 0, "goal"))).contains("accepted");
    }
  }

  private void exceedConnectionLimit() throws Exception {
    try (ResourceStack unused =
        openConnections(MAX_CONNECTIONS + 200, "GET /healthz HTTP/1.1\r\n\r\n")) {
      TestCluster.waitUntil(
          "a new connection gets 503",
          () ->
              HttpClient.newHttpClient()
                  .sendAsync(
                      createRequest("/healthz").build(), HttpResponse.BodyHandlers.ofString())
                  .handle(
                      (response, failure) ->
                          failure == null && response.body().contains("limits.max_connections"))
                  .get());
    }
  }

  /** Opens connections that send {@code request} and never read. */
  private ResourceStack openConnections(int count, String request) throws IOException {
    ResourceStack sockets = new ResourceStack();
    for (int index = 0; index < count; index++) {
      sockets
          .add(new Socket(InetAddress.getLoopbackAddress(), port))
          .getOutputStream()
          .write(request.getBytes(UTF_8));
    }
    return sockets;
  }

  private String putLines(String producer, int lineCount, IntFunction<String> line)
      throws Exception {
    return putBody(
        producer,
        IntStream.range(0, lineCount).mapToObj(line).collect(joining()).getBytes(UTF_8),
        "identity");
  }

  private String putBody(String producer, byte[] body, String encoding) throws Exception {
    HttpRequest request =
        createRequest("/v1/producers/" + producer + "/batches/" + ++sequence)
            .header("Content-Encoding", encoding)
            .PUT(HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    return TestCluster.waitForValue(
        "the outcome of a batch is known",
        () ->
            Optional.of(client.send(request, HttpResponse.BodyHandlers.ofString()))
                .filter(response -> response.statusCode() != 503)
                .map(HttpResponse::body));
  }

  private String fetchBody(String target) throws Exception {
    return client.send(createRequest(target).build(), HttpResponse.BodyHandlers.ofString()).body();
  }

  private HttpRequest.Builder createRequest(String target) {
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + target))
        .timeout(TestCluster.TIMEOUT);
  }

  private static String formatLine(String match, int player, String text) {
    return "{\"match\":\"" + match + "\",\"player\":" + player + ",\"text\":\"" + text + "\"}\n";
  }
}
