package dev.headstart.broker.http;

import static dev.headstart.broker.http.TestServer.compressGzip;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.core.config.HeadstartConfig;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpServerTest {
  private static final String IN_FLIGHT = "headstart.http.in.flight.bytes";
  private static final int MAX_BODY_BYTES = 64 << 10;
  private static final HeadstartConfig CONFIG =
      HeadstartConfig.DEFAULTS
          .with("limits.max_body_size", "64KiB")
          .with("limits.max_in_flight_size", "128KiB");

  record Setting(int workerCount) {}

  private final CompletableFuture<ApiResponse> deferred = new CompletableFuture<>();
  private final AtomicBoolean ready = new AtomicBoolean();
  private TestServer server = startServer(CONFIG);

  private TestServer startServer(HeadstartConfig config) {
    TestServer started = new TestServer(config);
    started.router.addSyncRoute(
        "PUT",
        "/length/{name}",
        AccessRole.PRODUCE,
        request ->
            ApiResponse.ofJson(Map.of(request.getPathParameter("name"), request.getBody().length)));
    started.router.addSyncRoute(
        "PUT",
        "/setting",
        AccessRole.ADMIN,
        request -> ApiResponse.ofJson(request.parseJsonBody(Setting.class)));
    started.router.addRoute("PUT", "/deferred", AccessRole.PRODUCE, request -> deferred);
    HealthRoutes.registerRoutes(started.router, Map.of("replicas", ready::get));
    return started;
  }

  private void restartServer(String key, String value) {
    server.close();
    server = startServer(CONFIG.with(key, value));
  }

  @Test
  void stoppingServerAnswersAPendingRequestAndAnnouncesTheEndOfItsConnection() throws Exception {
    try (RawConnection connection = server.openConnection()) {
      connection.sendText("PUT /deferred HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n");
      TestServer.waitUntil(server.server::isAnswering);

      server.server.disableKeepAlive();
      server.server.closeListener();
      deferred.complete(ApiResponse.ofJson(Map.of()));

      assertThat(connection.readUntilClosed())
          .startsWith("HTTP/1.1 200")
          .containsIgnoringCase("connection: close");
      TestServer.waitUntil(() -> !server.server.isAnswering());
    }
  }

  @ParameterizedTest
  @CsvSource({
    "page.example:7400, 403",
    "page.example., 403",
    "127.0.0.1.page.example, 403",
    "localhost.page.example, 403",
    "Proxy.Example:8080, 200",
    "127.0.0.1:7400, 200",
    "[::ffff:127.0.0.1]:7400, 200",
    "localhost.:7400, 200",
    "app.localhost, 200",
    "localhost:7400, 200",
    "[::1]:7400, 200",
    "printer:7400, 403",
    "upstream, 200"
  })
  void refusesAnUnknownDomainAsHost(String host, int expectedStatus) throws Exception {
    restartServer("node.allowed_hosts", "[proxy.example]");
    try (RawConnection connection = server.openConnection()) {
      connection.sendText(formatPut("/length/a", 0, "Host: " + host + "\r\n"));
      assertThat(connection.readJsonResponse()).startsWith("HTTP/1.1 " + expectedStatus);
    }
  }

  private static String formatPut(String path, int length, String extraHeaders) {
    return "PUT "
        + path
        + " HTTP/1.1\r\n"
        + extraHeaders
        + "Content-Length: "
        + length
        + "\r\n\r\n";
  }

  @AfterEach
  void checkBudgetAndStopServer() throws InterruptedException {
    server.waitForGauge(IN_FLIGHT, 0);
    server.close();
  }

  @Test
  void acceptsAnAbsoluteRequestTarget() throws Exception {
    ready.set(true);
    try (RawConnection connection = server.openConnection()) {
      connection.sendText("GET http://localhost/readyz HTTP/1.1\r\nHost: localhost\r\n\r\n");
      assertThat(connection.readJsonResponse()).startsWith("HTTP/1.1 200");
      connection.sendText("GET http://page.example/readyz HTTP/1.1\r\nHost: localhost\r\n\r\n");
      assertThat(connection.readJsonResponse()).startsWith("HTTP/1.1 403").contains("page.example");
    }
  }

  @Test
  void acceptsARequestLineWithThreeEncodedIdentifiersOfTheLargestSize() throws Exception {
    assertThat(server.sendPut("/length/" + "%D1%8F".repeat(3 * 512), new byte[1]).statusCode())
        .isEqualTo(200);
  }

  @Test
  void decodesPathParameters() throws Exception {
    assertThat(server.sendPut("/length/a%2Fb+%C3%A9", new byte[3]).body())
        .isEqualTo("{\"a/b+é\":3}\n");
    try (RawConnection connection = server.openConnection()) {
      connection.sendText(formatPut("/length/é", 0, "") + formatPut("/length/%zz", 0, ""));
      assertThat(connection.readJsonResponse()).endsWith("{\"é\":0}\n");
      assertThat(connection.readJsonResponse()).contains("400", "invalid URL");
    }
  }

  @Test
  void answersUnknownPathsAndMethodsWithProblems() throws Exception {
    HttpResponse<String> unknown = server.sendGet("/missing");
    assertThat(unknown.statusCode()).isEqualTo(404);
    assertThat(unknown.headers().firstValue("Content-Type")).contains("application/problem+json");
    HttpResponse<String> wrongMethod = server.sendGet("/setting");
    assertThat(wrongMethod.statusCode()).isEqualTo(405);
    assertThat(wrongMethod.headers().firstValue("Allow")).contains("PUT");
  }

  @Test
  void reportsFailedReadinessChecks() throws Exception {
    assertThat(server.sendGet("/healthz").statusCode()).isEqualTo(200);
    assertThat(server.sendGet("/readyz").body()).contains("503", "replicas");
    assertThat(server.sendGet("/readyz", "Accept", "text/event-stream").statusCode())
        .isEqualTo(503);
    ready.set(true);
    assertThat(server.sendGet("/readyz").statusCode()).isEqualTo(200);
  }

  @Test
  void namesTheInvalidFieldOfAJsonBody() throws Exception {
    assertThat(server.sendPut("/setting", "{\"worker_count\":[]}".getBytes(UTF_8)).body())
        .contains("400", "worker_count");
    assertThat(server.sendPut("/setting", "null".getBytes(UTF_8)).statusCode()).isEqualTo(400);
    assertThat(server.sendPut("/setting", "{}\n{}".getBytes(UTF_8)).statusCode()).isEqualTo(400);
  }

  @Test
  void mapsATimeoutTo503() throws Exception {
    deferred.completeExceptionally(new TimeoutException());
    HttpResponse<String> response = server.sendPut("/deferred", new byte[10_000]);
    assertThat(response.statusCode()).isEqualTo(503);
    assertThat(response.headers().firstValue("Retry-After")).contains("1");
  }

  @Test
  void limitsTheBodyAfterDecompression() throws Exception {
    byte[] atLimit = compressGzip(new byte[MAX_BODY_BYTES]);
    assertThat(server.sendPut("/length/n", atLimit, "Content-Encoding", "gzip").body())
        .contains("65536}");
    assertThat(
            server
                .sendPut(
                    "/length/n",
                    compressGzip(new byte[MAX_BODY_BYTES + 1]),
                    "Content-Encoding",
                    "gzip")
                .body())
        .contains("413", "\"limit\":\"limits.max_body_size\"");
    assertThat(
            server
                .sendPut(
                    "/length/n",
                    Arrays.copyOf(atLimit, atLimit.length - 1),
                    "Content-Encoding",
                    "gzip")
                .body())
        .contains("400", "truncated");
    assertThat(server.sendPut("/length/n", atLimit, "Content-Encoding", "br").body())
        .contains("400", "not supported");
  }

  @Test
  void discardsAnOversizedBodyAndKeepsTheConnection() throws Exception {
    try (RawConnection connection = server.openConnection()) {
      connection.sendText(formatPut("/length/n", 8 << 20, "") + "x".repeat(8 << 20));
      assertThat(connection.readJsonResponse()).startsWith("HTTP/1.1 413");
      String chunk = "8000\r\n" + "x".repeat(0x8000) + "\r\n";
      String head = "PUT /length/n HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
      connection.sendText(head + chunk.repeat(3) + "0\r\n\r\n");
      assertThat(connection.readJsonResponse()).startsWith("HTTP/1.1 413");
      connection.sendText(head + chunk.repeat(2) + "0\r\n\r\n");
      assertThat(connection.readJsonResponse()).endsWith("65536}\n");
    }
  }

  @Test
  void sendsContinueOnlyForAnAcceptableRequest() throws Exception {
    try (RawConnection connection = server.openConnection()) {
      connection.sendText(formatPut("/length/n", 2, "Expect: 100-continue\r\n"));
      assertThat(connection.readUntil("\r\n\r\n")).startsWith("HTTP/1.1 100");
      connection.sendText("ab");
      assertThat(connection.readJsonResponse()).endsWith("2}\n");
      connection.sendText(formatPut("/length/n", 1 << 30, "Expect: 100-continue\r\n"));
      assertThat(connection.readJsonResponse())
          .startsWith("HTTP/1.1 413")
          .contains("connection: close");
    }
  }

  @Test
  void answersPipelinedRequestsInOrder() throws Exception {
    try (RawConnection connection = server.openConnection()) {
      connection.sendText(
          formatPut("/deferred", 5000, "")
              + "x".repeat(5000)
              + formatPut("/length/second", 1, "")
              + "x"
              + formatPut("/length/third", 0, "Connection: close\r\n"));
      server.waitForGauge(IN_FLIGHT, 5000);
      deferred.complete(ApiResponse.ofJson(Map.of("first", 0)));
      assertThat(connection.readUntilClosed()).containsSubsequence("first", "second", "third");
    }
  }

  @Test
  void refusesLargeBodiesButNotSmallOnesAtTheInFlightLimit() throws Exception {
    try (RawConnection first = server.openConnection();
        RawConnection second = server.openConnection()) {
      first.sendText(formatPut("/deferred", MAX_BODY_BYTES, "") + "x".repeat(MAX_BODY_BYTES));
      second.sendText(formatPut("/deferred", MAX_BODY_BYTES, "") + "x".repeat(MAX_BODY_BYTES));
      server.waitForGauge(IN_FLIGHT, 2 * MAX_BODY_BYTES);
      assertThat(server.sendPut("/length/n", new byte[5000]).body())
          .contains("429", "\"reason\":\"capacity\"", "max_in_flight_size");
      assertThat(server.sendPut("/length/n", new byte[100]).statusCode()).isEqualTo(200);
      try (RawConnection chunked = server.openConnection()) {
        chunked.sendText(formatChunkedPut("/length/n", 4096));
        assertThat(chunked.readJsonResponse()).startsWith("HTTP/1.1 200");
      }
      byte[] incompressible = new byte[2000];
      new Random(1).nextBytes(incompressible);
      assertThat(
              server
                  .sendPut("/length/n", compressGzip(incompressible), "Content-Encoding", "gzip")
                  .statusCode())
          .isEqualTo(200);
    }
    deferred.complete(ApiResponse.ofJson(Map.of()));
  }

  @Test
  void chargesACompleteChunkedBodyOnlyItsLength() throws Exception {
    try (RawConnection connection = server.openConnection()) {
      connection.sendText(formatChunkedPut("/deferred", 10_000));
      server.waitForGauge(IN_FLIGHT, 10_000);
    }
    deferred.complete(ApiResponse.ofJson(Map.of()));
  }

  @Test
  void keepsAnEighthOfTheBudgetForOrdinaryBatches() throws Exception {
    server.close();
    server =
        startServer(
            CONFIG.with("limits.max_in_flight_size", "4MiB").with("limits.max_body_size", "1MiB"));
    for (int index = 1; index <= 7; index++) {
      try (RawConnection upload = server.openConnection()) {
        upload.sendText(formatPut("/deferred", 512 << 10, "") + "x".repeat(512 << 10));
        server.waitForGauge(IN_FLIGHT, index * (512 << 10));
      }
    }

    assertThat(server.sendPut("/length/n", new byte[300_000]).statusCode()).isEqualTo(429);
    assertThat(server.sendPut("/length/n", new byte[256 << 10]).statusCode()).isEqualTo(200);
    try (RawConnection chunked = server.openConnection()) {
      chunked.sendText(formatChunkedPut("/length/n", 256 << 10));
      assertThat(chunked.readJsonResponse()).startsWith("HTTP/1.1 200");
    }
    deferred.complete(ApiResponse.ofJson(Map.of()));
  }

  private static String formatChunkedPut(String path, int length) {
    return "PUT %s HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n"
        .formatted(path, length, "x".repeat(length));
  }

  @Test
  void acceptsAnOrdinaryBatchWhileLargeUploadsStall() throws Exception {
    server.close();
    server = startServer(HeadstartConfig.DEFAULTS);
    List<RawConnection> uploads = new ArrayList<>();
    try {
      for (int index = 0; index < 16; index++) {
        RawConnection upload = server.openConnection();
        uploads.add(upload);
        upload.sendText(formatPut("/length/n", 8 << 20, "Expect: 100-continue\r\n"));
        upload.readUntil("\r\n\r\n");
      }
      assertThat(server.sendPut("/length/n", new byte[100_000]).statusCode()).isEqualTo(200);
    } finally {
      for (RawConnection upload : uploads) {
        upload.close();
      }
    }
  }

  @Test
  void reservesNothingForAnUnsentBody() throws Exception {
    try (RawConnection upload = server.openConnection()) {
      upload.sendText(formatPut("/length/n", MAX_BODY_BYTES, "Expect: 100-continue\r\n"));
      upload.readUntil("\r\n\r\n");
      assertThat(server.meters.get(IN_FLIGHT).gauge().value()).isZero();
    }
  }

  @Test
  void abortsTheLongestStalledUploadWhenAnotherNeedsTheBudget() throws Exception {
    restartServer("limits.request_timeout", "10m");
    String partialRequest =
        formatPut("/length/n", MAX_BODY_BYTES, "") + "x".repeat(MAX_BODY_BYTES - 1);
    try (RawConnection first = server.openConnection();
        RawConnection second = server.openConnection()) {
      first.sendText(partialRequest);
      server.waitForGauge(IN_FLIGHT, MAX_BODY_BYTES);
      second.sendText(partialRequest);
      server.waitForGauge(IN_FLIGHT, 2 * MAX_BODY_BYTES);

      TestServer.waitForSuccess(() -> server.sendPut("/length/n", new byte[5000]), 429);

      assertThat(first.readUntilClosed()).startsWith("HTTP/1.1 408").contains("max_in_flight_size");
      second.sendText("x");
      assertThat(second.readJsonResponse()).startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void timesOutAStalledBody() throws Exception {
    restartServer("limits.request_timeout", "100ms");
    try (RawConnection connection = server.openConnection()) {
      connection.sendText(formatPut("/length/n", 10_000, "") + "x");
      assertThat(connection.readUntilClosed()).startsWith("HTTP/1.1 408");
    }
  }

  @Test
  void closesAnIdleConnection() throws Exception {
    restartServer("limits.idle_timeout", "100ms");
    try (RawConnection connection = server.openConnection()) {
      assertThat(connection.readUntilClosed()).isEmpty();
    }
  }

  @Test
  void refusesConnectionsAboveTheLimit() throws Exception {
    restartServer("limits.max_connections", "1");
    try (RawConnection first = server.openConnection()) {
      first.sendText("HEAD /healthz HTTP/1.1\r\n\r\n");
      assertThat(first.readUntil("\r\n\r\n")).startsWith("HTTP/1.1 200");
      assertThat(server.sendGet("/healthz").body()).contains("503", "limits.max_connections");
    }
    server.waitForGauge("headstart.http.connections", 0);
    assertThat(server.sendGet("/healthz").statusCode()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "PUT /length/a HTT", "GET /unknown HTTP/1.1\r\n\r\n"})
  void replacesAConnectionWithoutAnAuthorizedRequestAtTheLimit(String text) throws Exception {
    restartServer("limits.max_connections", "3");
    try (RawConnection authorized = server.openConnection()) {
      authorized.sendText(formatPut("/length/a", 0, ""));
      assertThat(authorized.readJsonResponse()).startsWith("HTTP/1.1 200");
      try (RawConnection oldest = server.openConnection()) {
        oldest.sendText(text);
        server.waitForGauge("headstart.http.connections", 2);
        try (RawConnection newest = server.openConnection()) {
          newest.sendText(text);
          server.waitForGauge("headstart.http.connections", 3);

          assertThat(server.sendPut("/length/b", new byte[1]).statusCode()).isEqualTo(200);
          server.waitForGauge("headstart.http.connections", 3);
        }
      }
      authorized.sendText(formatPut("/length/a", 0, ""));
      assertThat(authorized.readJsonResponse()).startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void rejectsMalformedRequests() throws Exception {
    for (String request :
        new String[] {
          "not http\r\n\r\n",
          "GET /" + "x".repeat(17_000),
          "PUT /length/n HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n"
        }) {
      try (RawConnection connection = server.openConnection()) {
        connection.sendText(request);
        assertThat(connection.readJsonResponse()).contains("400", "malformed HTTP request");
      }
    }
  }

  @Test
  void answersPreflightsButClosesAConnectionThatLeavesThemUnread() throws Exception {
    restartServer("security.allowed_origins", "[https://tv.example.com]");
    String preflight =
        "OPTIONS /v1/scores HTTP/1.1\r\nOrigin: https://tv.example.com\r\nAccess-Control-Request-Method: GET\r\n\r\n";
    try (RawConnection connection = server.openConnection()) {
      for (int index = 0; index < 2; index++) {
        connection.sendText(preflight);
        assertThat(connection.readUntil("\r\n\r\n")).contains("access-control-allow-origin");
      }
      String thousandPreflights = preflight.repeat(1000);
      assertThatThrownBy(
              () -> {
                for (int index = 0; index < 500; index++) {
                  connection.sendText(thousandPreflights);
                }
              })
          .isInstanceOf(IOException.class);
    }
  }

  @Test
  void rejectsWritesFromPagesOfOtherOrigins() throws Exception {
    assertThat(
            server.sendPut("/length/n", new byte[0], "Sec-Fetch-Site", "cross-site").statusCode())
        .isEqualTo(403);
    assertThat(
            server.sendPut("/length/n", new byte[0], "Sec-Fetch-Site", "same-origin").statusCode())
        .isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource({
    "http://localhost:7400, 200",
    "http://localhost:8000, 403",
    "https://tv.example.com, 403",
    "null, 403"
  })
  void comparesOriginWithHostWithoutFetchMetadata(String origin, String status) throws Exception {
    try (RawConnection connection = server.openConnection()) {
      connection.sendText(
          "PUT /length/n HTTP/1.1\r\nHost: localhost:7400\r\nOrigin: " + origin + "\r\n\r\n");
      assertThat(connection.readJsonResponse()).startsWith("HTTP/1.1 " + status);
    }
  }

  @Test
  void refusesDataAfterAGzipMemberAndAcceptsAnEmptyGzipBody() throws Exception {
    byte[] member = compressGzip(new byte[5]);
    byte[] padded = Arrays.copyOf(member, member.length + 3);
    assertThat(server.sendPut("/length/n", padded, "Content-Encoding", "gzip").statusCode())
        .isEqualTo(400);
    assertThat(server.sendPut("/length/n", new byte[0], "Content-Encoding", "gzip").statusCode())
        .isEqualTo(200);
  }
}
