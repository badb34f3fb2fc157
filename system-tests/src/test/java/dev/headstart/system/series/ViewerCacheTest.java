package dev.headstart.system.series;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.headstart.cli.credentials.CredentialsGenerator;
import dev.headstart.cli.local.LoopbackPorts;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.Message;
import dev.headstart.client.Producer;
import dev.headstart.core.Json;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.message.LatestSums;
import dev.headstart.system.ExternalPrograms;
import dev.headstart.system.TestCluster;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs examples/nginx in front of a cluster. */
@Tag("long")
class ViewerCacheTest {
  private static final String LATEST = "/v1/matches/m1/latest?window=5m";

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private int cachePort;

  @TempDir Path directory;

  @Test
  void theBrokersLoadDoesNotGrowWithTheViewers() throws Exception {
    try (TestCluster cluster = TestCluster.start("viewers", TestCluster.createPacedConfig());
        ExternalPrograms programs = new ExternalPrograms(directory)) {
      String range = sendMessage(cluster);
      startCache(programs, cluster.getUrl(0).getPort(), UnaryOperator.identity());
      for (int viewerCount : List.of(4, 400)) {
        long startNs = System.nanoTime();
        double previousCount = cluster.sumMetric("headstart_http_responses_total");

        for (int round = 0; round < 16; round++) {
          for (String target : List.of(LATEST, range)) {
            assertThat(sendConcurrently(target, viewerCount))
                .allMatch(body -> body.contains("\"count\":1,"));
          }
          Thread.sleep(250);
        }

        // Three of the responses are those with the first metrics.
        double brokerCount =
            cluster.sumMetric("headstart_http_responses_total") - previousCount - 3;
        long elapsedSeconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNs) + 1;
        System.out.printf(
            "viewers=%d viewer_requests=%d broker_requests=%.0f seconds=%d%n",
            viewerCount, 32 * viewerCount, brokerCount, elapsedSeconds);
        assertThat(brokerCount).isBetween(2.0, elapsedSeconds + 2.0 + elapsedSeconds / 60.0);
      }
      String entityTag = sendGet(range).headers().firstValue("ETag").orElseThrow();
      assertThat(sendGet(range, "If-None-Match", entityTag).statusCode()).isEqualTo(304);
      assertThat(sendGet(range, "Accept", "text/event-stream").body()).contains("data: ");
      assertThat(sendGet("/v1/matches/m1/series").statusCode()).isEqualTo(403);
      String futureRange = "/v1/matches/m1/series?to_ms=" + Long.MAX_VALUE;
      for (String suffix : List.of("", "&follow=false")) {
        // The request's timeout ends with the headers, and a live series never ends.
        assertThat(
                http.sendAsync(
                        createRequest(futureRange + suffix), HttpResponse.BodyHandlers.ofString())
                    .thenApply(HttpResponse::body))
            .succeedsWithin(TestCluster.TIMEOUT)
            .asString()
            .contains("\"count\":1,");
      }
      assertThat(sendGet(futureRange + "&follow=true").statusCode()).isEqualTo(400);

      cluster.getBroker(0).kill();
      long killedMs = System.currentTimeMillis();
      TestCluster.waitUntil(
          "the cache has an answer from after the failure",
          () ->
              Json.MAPPER.readTree(sendGet(LATEST).body()).path("end_ms").asLong()
                  > killedMs + 1000);
    }
  }

  /** Without the example's key, nginx has only the brokers' {@code Vary} to go by. */
  @Test
  void noTokenGetsTheAnswerToAnother() throws Exception {
    CredentialsGenerator generator = new CredentialsGenerator(directory.resolve("credentials"));
    generator.generateCredentials(List.of("127.0.0.1"));
    List<String> tokens = new ArrayList<>();
    for (String match : List.of("m1", "m2")) {
      generator.addToken("series", match, null, List.of(match));
      tokens.add(generator.getCredentials("series-" + match).readToken("series"));
    }
    HeadstartConfig config =
        TestCluster.createPacedConfig()
            .with(
                "security.credentials_directory",
                generator.getCredentials("broker").directory().toString());
    try (TestCluster cluster = TestCluster.start("viewer-tokens", config)) {
      String range = sendMessage(cluster);
      for (String keyPrefix : List.of("", "#")) {
        try (ExternalPrograms programs = new ExternalPrograms(directory)) {
          startCache(
              programs,
              cluster.getUrl(0).getPort(),
              text ->
                  text.replace("http://brokers", "https://brokers")
                      .replace("proxy_cache_key", keyPrefix + "proxy_cache_key"));
          for (String target : List.of(LATEST, range)) {
            waitForCacheHit(target, "Authorization", "Bearer " + tokens.get(0));
            assertThat(sendGet(target).statusCode()).isEqualTo(401);
            assertThat(sendGet(target, "Authorization", "Bearer " + tokens.get(1)).statusCode())
                .isEqualTo(403);

            waitForCacheHit(target + "&access_token=" + tokens.get(0));
            assertThat(sendGet(target + "&access_token=" + tokens.get(1)).statusCode())
                .isEqualTo(403);
          }
        }
      }
    }
  }

  /** A broker answers 503 to a tenant at its share of a limit, and to all during an election. */
  @Test
  void aRefusalDoesNotAffectOtherViewers() throws Exception {
    int firstPort = LoopbackPorts.findFirstPort(3);
    List<HttpServer> brokers = new ArrayList<>();
    AtomicReference<String> refusedMatch = new AtomicReference<>("m2");
    try (ExternalPrograms programs = new ExternalPrograms(directory)) {
      for (int index = 0; index < 3; index++) {
        HttpServer broker =
            HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), firstPort + index), 0);
        brokers.add(broker);
        broker.createContext(
            "/",
            exchange -> {
              boolean isRefused = exchange.getRequestURI().getPath().contains(refusedMatch.get());
              exchange
                  .getResponseHeaders()
                  .add("Cache-Control", isRefused ? "no-store" : "max-age=1");
              exchange.sendResponseHeaders(isRefused ? 503 : 200, -1);
              exchange.close();
            });
        broker.start();
      }
      startCache(programs, firstPort, UnaryOperator.identity());

      for (int index = 0; index < 3; index++) {
        assertThat(sendGet("/v1/matches/m2/latest").statusCode()).isEqualTo(503);
      }
      assertThat(sendGet(LATEST).statusCode()).isEqualTo(200);

      refusedMatch.set("m1");
      TestCluster.waitUntil(
          "the cache serves its previous answer",
          () -> sendGet(LATEST).headers().allValues("X-Cache").contains("STALE"));
    } finally {
      brokers.forEach(broker -> broker.stop(0));
    }
  }

  /** Returns the target of a range of final rows that has the message. */
  private static String sendMessage(TestCluster cluster) throws Exception {
    try (HeadstartClient client = cluster.connectClient();
        Producer producer = client.createProducer()) {
      producer.sendMessage(Message.of("m1", null, "what a goal")).join();
      LatestSums latest =
          TestCluster.waitForValue(
              "the message's second is final",
              () ->
                  Optional.of(client.fetchLatest("m1", Duration.ofMinutes(5)))
                      .filter(sums -> sums.count() == 1));
      return "/v1/matches/m1/series?from_ms=" + latest.startMs() + "&to_ms=" + latest.endMs();
    }
  }

  private void startCache(
      ExternalPrograms programs, int firstBrokerPort, UnaryOperator<String> edit) throws Exception {
    cachePort = LoopbackPorts.findFirstPort(1);
    Path prefix = Files.createTempDirectory(directory, "nginx");
    Path file = prefix.resolve("nginx.conf");
    Files.writeString(file, edit.apply(ExampleCache.readConfiguration(cachePort, firstBrokerPort)));
    programs.startProcess(
        "nginx", Map.of(), List.of("nginx", "-p", prefix.toString(), "-c", file.toString()));
    TestCluster.waitUntil("nginx listens", () -> ExampleCache.isListening(cachePort));
  }

  private void waitForCacheHit(String target, String... headers) throws Exception {
    TestCluster.waitUntil(
        "a cached answer to " + target,
        () -> sendGet(target, headers).headers().allValues("X-Cache").contains("HIT"));
  }

  private List<String> sendConcurrently(String target, int count) {
    List<CompletableFuture<HttpResponse<String>>> responses =
        Stream.generate(
                () -> http.sendAsync(createRequest(target), HttpResponse.BodyHandlers.ofString()))
            .limit(count)
            .toList();
    return responses.stream().map(response -> response.join().body()).toList();
  }

  private HttpResponse<String> sendGet(String target, String... headers) throws Exception {
    return http.send(createRequest(target, headers), HttpResponse.BodyHandlers.ofString());
  }

  private HttpRequest createRequest(String target, String... headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + cachePort + target))
            .timeout(TestCluster.TIMEOUT);
    return (headers.length == 0 ? request : request.headers(headers)).build();
  }
}
