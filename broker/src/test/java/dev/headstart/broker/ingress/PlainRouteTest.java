package dev.headstart.broker.ingress;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdOutputStream;
import dev.headstart.broker.http.RawConnection;
import dev.headstart.broker.http.TestServer;
import dev.headstart.broker.replication.InMemoryGroup;
import dev.headstart.broker.shard.RequestIds;
import dev.headstart.broker.shard.ShardFixtures;
import dev.headstart.broker.shard.ShardService;
import dev.headstart.broker.shard.ShardStatistics;
import dev.headstart.broker.shard.routing.TwoBrokerCluster;
import dev.headstart.core.Json;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.Refusal;
import dev.headstart.core.history.LatencyPage;
import dev.headstart.core.history.LatencyQuery;
import dev.headstart.core.io.ResourceStack;
import dev.headstart.core.message.ShardHash;
import dev.headstart.core.record.ScoredRecords;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Sends requests to two brokers, one of which leads three real shards. */
class PlainRouteTest {
  private static final String PATH = "/v1/messages";
  private static final String KEY = "Idempotency-Key";
  private static final HeadstartConfig CONFIG =
      HeadstartConfig.DEFAULTS.with("cluster.shards", "3");
  private static final String FIRST = "{\"match\":\"m\",\"text\":\"a, \\\"b]\\\\\"}";
  private static final String SECOND = "{\"match\":\"m\",\"text\":\"c\",\"user\":{\"ids\":[1]}}";

  private final ResourceStack resources = new ResourceStack();
  private final List<TestServer> servers = new ArrayList<>();
  @TempDir private Path directory;
  private TwoBrokerCluster cluster;
  private volatile Optional<Refusal> refusal = Optional.empty();

  @AfterEach
  void stopBrokers() {
    resources.close();
  }

  private void startBrokers(HeadstartConfig config) {
    cluster = resources.add(new TwoBrokerCluster(directory, config, "1s"));
    for (ShardService shards : List.of(cluster.leader, cluster.remote)) {
      TestServer server = resources.add(new TestServer(config));
      IngressRoutes.registerRoutes(server.router, config, shards, createGate(), server.meters);
      servers.add(server);
    }
  }

  /** A batch of 1,000 messages is large, and is saved in parts of 300. */
  private IngressGate createGate() {
    Object hooks =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {BatchSampler.class, BatchLimiter.class, IngressRecorder.class},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "admitBatch" -> completedFuture(refusal);
                  case "admitLargeBatch" -> refusal;
                  case "isLargeBatch" -> ((OfferedBatch) arguments[0]).getMessageCount() >= 1000;
                  case "findMainTenant" -> "default";
                  case "admitPart" -> Math.min(300, (int) arguments[0]);
                  default -> null;
                });
    return new IngressGate((BatchSampler) hooks, (BatchLimiter) hooks, (IngressRecorder) hooks);
  }

  private static List<String> createTexts(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
  }

  private static String createBody(String prefix, int count) {
    return createTexts(prefix, count).stream()
        .map(
            text ->
                "{\"match\":\"m\",\"player\":%d,\"text\":\"%s\"}\n"
                    .formatted(text.hashCode() % 10, text))
        .collect(joining());
  }

  private HttpResponse<String> sendPost(int broker, String query, String body, String... headers)
      throws Exception {
    return servers.get(broker).sendPost(PATH + query, body.getBytes(UTF_8), headers);
  }

  private static JsonNode parseAnswer(HttpResponse<String> response, int expectedStatus) {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
    return Json.decode(response.body().getBytes(UTF_8), JsonNode.class);
  }

  private static List<Integer> listRejectedLines(JsonNode answer) {
    return answer.get("rejected").findValues("line").stream().map(JsonNode::asInt).toList();
  }

  private List<String> readTexts() {
    List<String> texts = new ArrayList<>();
    for (ShardStatistics shard : cluster.leader.getStatistics()) {
      for (long offset = 0; offset < shard.admittedCount(); ) {
        ScoredRecords records =
            cluster.leader.read(shard.shard(), offset, 1 << 20, Duration.ofSeconds(10)).join();
        ShardFixtures.decodeOutput(records).forEach(output -> texts.add(output.message().text()));
        offset = records.getNextOffset();
      }
    }
    return texts;
  }

  static Stream<String> listBodies() {
    return Stream.of(
        FIRST + "\n" + SECOND,
        "\uFEFF" + FIRST + "\r\n\r\n" + SECOND + "\r\n",
        "[" + FIRST + "," + SECOND + "]",
        "\uFEFF [\r\n  " + FIRST + " ,\r\n  " + SECOND.replace(":", " :\r\n\t") + "\r\n]\r\n",
        FIRST.replace("{", "{\n  ") + "\n" + SECOND.replace(",", ",\n") + "\n",
        FIRST.replace("{", "{\n  ") + SECOND.replace(",", ",\n"),
        FIRST.replace("}", ",\"links\":[\n{},\n{\"a\":\n{}}]}\n") + SECOND);
  }

  @ParameterizedTest
  @MethodSource("listBodies")
  void acceptsEveryFormOfJson(String body) throws Exception {
    startBrokers(CONFIG);

    assertThat(sendPost(1, "", body, "Content-Type", "text/plain").body())
        .isEqualTo("{\"accepted\":2}\n");
    assertThat(readTexts()).containsExactly("a, \"b]\\", "c");
  }

  @Test
  void acceptsEmptyBodiesAndAChunkedBodyAfterContinue() throws Exception {
    startBrokers(CONFIG);
    for (String body : List.of("", "\n", "[]", " [ ]\n", "\uFEFF")) {
      assertThat(sendPost(0, "", body).body()).isEqualTo("{\"accepted\":0}\n");
    }

    try (RawConnection connection = servers.get(0).openConnection()) {
      connection.sendText(
          "POST /v1/messages HTTP/1.1\r\nTransfer-Encoding: chunked\r\nExpect: 100-continue\r\n\r\n");
      assertThat(connection.readUntil("\r\n\r\n")).startsWith("HTTP/1.1 100");
      connection.sendText(
          "1\r\n[\r\n%x\r\n%s]\r\n0\r\n\r\n".formatted(SECOND.length() + 1, SECOND));
      assertThat(connection.readJsonResponse()).contains("{\"accepted\":1}");
    }
    assertThat(readTexts()).containsExactly("c");
  }

  @Test
  void refusesAMalformedArrayEvenWithSkip() throws Exception {
    startBrokers(CONFIG);
    for (String body :
        List.of(
            "[",
            "[" + FIRST,
            "[\n" + FIRST + "\n",
            "[" + FIRST + ",]",
            "[" + FIRST + FIRST + "]")) {
      assertThat(parseAnswer(sendPost(0, "?invalid=skip", body), 400).get("detail").asText())
          .contains("JSON array is truncated or malformed");
    }
    assertThat(readTexts()).isEmpty();
  }

  /** A shipper that got 200 would discard all of these messages. */
  @Test
  void refusesAnUndeclaredEncodingEvenWithSkip() throws Exception {
    startBrokers(CONFIG);
    String text = createBody("a", 100);
    ByteArrayOutputStream gzip = new ByteArrayOutputStream();
    try (GZIPOutputStream output = new GZIPOutputStream(gzip)) {
      output.write(text.getBytes(UTF_8));
    }

    for (Map.Entry<String, byte[]> body :
        List.of(
            Map.entry("Content-Encoding: gzip", gzip.toByteArray()),
            Map.entry("Content-Encoding: zstd", compressAsStream(text.getBytes(UTF_8), 1)),
            Map.entry("as UTF-8", ("\uFEFF" + text).getBytes(UTF_16BE)),
            Map.entry("as UTF-8", ("\uFEFF" + text).getBytes(UTF_16LE)))) {
      JsonNode problem =
          parseAnswer(servers.get(0).sendPost(PATH + "?invalid=skip", body.getValue()), 400);
      assertThat(problem.get("detail").asText()).contains(body.getKey());
    }
    assertThat(readTexts()).isEmpty();
  }

  @Test
  void keepsTheLinesBetweenAMissingAndAnExcessBrace() throws Exception {
    startBrokers(CONFIG);
    String body = String.join("\n", FIRST.replace("}", ""), FIRST, SECOND + "}", SECOND);

    assertThat(listRejectedLines(parseAnswer(sendPost(0, "?invalid=skip", body), 200)))
        .containsExactly(1, 3);
    assertThat(readTexts()).containsExactly("a, \"b]\\", "c");
  }

  @Test
  void namesEveryInvalidLineOnBothRoutes() throws Exception {
    startBrokers(CONFIG);
    String body =
        String.join(
            "\n",
            "[INFO] started",
            FIRST,
            "{\"match\":\"m\",\"text\":\"cut",
            SECOND + SECOND,
            "{\"match\":\"m\",\"text\":\"" + "x".repeat(70_000) + "\"}",
            "{\"text\":\"d\"}",
            SECOND);

    for (HttpResponse<String> response :
        List.of(
            sendPost(0, "", body),
            servers.get(0).sendPut("/v1/producers/p/batches/1", body.getBytes(UTF_8)))) {
      JsonNode problem = parseAnswer(response, 400);
      assertThat(listRejectedLines(problem)).containsExactly(1, 3, 4, 5, 6);
      assertThat(problem.get("lines").toString()).isEqualTo("[1,3,4,6]");
    }
    assertThat(readTexts()).isEmpty();

    JsonNode answer = parseAnswer(sendPost(0, "?invalid=skip", body), 200);
    assertThat(answer.get("accepted").asInt()).isEqualTo(2);
    assertThat(listRejectedLines(answer)).containsExactly(1, 3, 4, 5, 6);
    assertThat(answer.at("/rejected/4/detail").asText()).contains("\"match\" is required");
    assertThat(readTexts()).containsExactly("a, \"b]\\", "c");
  }

  @Test
  void numbersTheElementsOfAnArray() throws Exception {
    startBrokers(CONFIG);
    String body = "[" + FIRST + ",null,{\"match\":\"m\",\"text\":\"a\nb\"},[1,2],\n" + SECOND + "]";

    assertThat(listRejectedLines(parseAnswer(sendPost(0, "?invalid=skip", body), 200)))
        .containsExactly(2, 3, 4);
    assertThat(readTexts()).containsExactly("a, \"b]\\", "c");
  }

  @Test
  void refusesMoreInvalidLinesThanItsLimit() throws Exception {
    startBrokers(CONFIG);
    String body = FIRST + "\nx".repeat(InvalidLineException.MAX_COUNT);

    assertThat(
            parseAnswer(sendPost(0, "?invalid=skip", body + "\nx".repeat(1 << 20)), 400)
                .get("detail")
                .asText())
        .contains("more than 10000 lines");
    assertThat(readTexts()).isEmpty();
    assertThat(parseAnswer(sendPost(0, "?invalid=skip", body), 200).get("rejected"))
        .hasSize(InvalidLineException.MAX_COUNT);
  }

  /** The frame declares no content size. */
  private static byte[] compressAsStream(byte[] content, int copyCount) throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (ZstdOutputStream output = new ZstdOutputStream(compressed)) {
      for (int index = 0; index < copyCount; index++) {
        output.write(content);
      }
    }
    return compressed.toByteArray();
  }

  private HttpResponse<String> sendZstd(byte[] body) throws Exception {
    return servers.get(0).sendPost(PATH, body, "Content-Encoding", "zstd", KEY, "k");
  }

  @Test
  void decompressesZstandardWithinTheBodyLimit() throws Exception {
    startBrokers(CONFIG);
    String body = createBody("a", 400) + createBody("b", 400);
    byte[] content = body.getBytes(UTF_8);
    byte[] frame = Zstd.compress(content);
    ByteArrayOutputStream twoFrames = new ByteArrayOutputStream();
    twoFrames.write(Zstd.compress(Arrays.copyOf(content, 99)));
    twoFrames.write(compressAsStream(Arrays.copyOfRange(content, 99, content.length), 1));

    parseAnswer(sendZstd(Zstd.compress(new byte[9 << 20])), 413);
    parseAnswer(sendZstd(compressAsStream(new byte[1 << 20], 200)), 413);
    parseAnswer(sendZstd(Arrays.copyOf(frame, frame.length - 1)), 400);
    parseAnswer(sendZstd(Arrays.copyOf(frame, frame.length + 1)), 400);
    parseAnswer(sendZstd(content), 400);
    for (byte[] compressed :
        List.of(frame, compressAsStream(content, 1), twoFrames.toByteArray())) {
      assertThat(sendZstd(compressed).body()).isEqualTo("{\"accepted\":800}\n");
    }
    parseAnswer(sendPost(1, "", body, KEY, "k"), 200);
    assertThat(readTexts()).hasSize(800).doesNotHaveDuplicates();
  }

  @Test
  void savesEachConcurrentRequestOnceWithoutAProducerId() throws Exception {
    startBrokers(CONFIG.with("storage.max_producers_per_shard", "1"));
    List<Callable<HttpResponse<String>>> requests = new ArrayList<>();
    List<String> expected = new ArrayList<>();
    for (int index = 0; index < 400; index++) {
      int broker = index % 2;
      String key = "k" + index / 4 + "-";
      int count = 1 + index / 4 % 7;
      requests.add(() -> sendPost(broker, "", createBody(key, count), KEY, key));
      requests.add(() -> sendPost(broker, "", createBody("same", 3)));
      expected.addAll(createTexts(key, index % 4 == 0 ? count : 0));
      expected.addAll(createTexts("same", 3));
    }
    ExecutorService senders = Executors.newFixedThreadPool(32);
    resources.add(senders::shutdownNow);

    for (Future<HttpResponse<String>> response : senders.invokeAll(requests)) {
      parseAnswer(response.get(), 200);
    }

    assertThat(readTexts()).containsExactlyInAnyOrderElementsOf(expected);
    parseAnswer(servers.get(0).sendPut("/v1/producers/p/batches/1", FIRST.getBytes(UTF_8)), 200);
  }

  @Test
  void refusesAKeyWithAnotherBodyAndAnInvalidKey() throws Exception {
    startBrokers(CONFIG);
    parseAnswer(sendPost(0, "", FIRST, KEY, "k"), 200);

    parseAnswer(sendPost(1, "", FIRST, KEY, "\"k\""), 200);
    parseAnswer(sendPost(0, "", SECOND, KEY, "k"), 409);
    parseAnswer(sendPost(1, "", SECOND, KEY, "k"), 409);
    parseAnswer(sendPost(1, "", "", KEY, "k"), 409);
    parseAnswer(sendPost(1, "", SECOND, KEY, ""), 400);
    parseAnswer(sendPost(1, "", SECOND, KEY, "x".repeat(1025)), 400);
    parseAnswer(sendPost(1, "", SECOND, KEY, "a", KEY, "b"), 400);
    parseAnswer(sendPost(1, "?age_ms=3600000", SECOND, KEY, "forgotten"), 410);
    assertThat(readTexts()).hasSize(1);
  }

  @Test
  void completesAPartlySavedRequestDespiteARefusalAndARestart() throws Exception {
    startBrokers(CONFIG);
    // This reserves the players' keys, which needs every shard.
    parseAnswer(sendPost(1, "", createBody("a", 100)), 200);
    String body = createBody("b", 100);
    int homeShard = ShardHash.getHomeShard(RequestIds.formatKeyId(null, "k"), 3);
    InMemoryGroup otherShard = cluster.getGroup((homeShard + 1) % 3);
    otherShard.loseLeadership();
    parseAnswer(sendPost(1, "", body, KEY, "k"), 503);
    otherShard.gainLeadership();
    assertThat(readTexts().size()).isBetween(101, 199);
    cluster.getGroup(homeShard).takeSnapshot();
    cluster.getGroup(homeShard).restart();
    refusal = Optional.of(new Refusal(Refusal.Reason.CEILING, 100));

    parseAnswer(sendPost(1, "", body, KEY, "k"), 200);

    assertThat(readTexts()).hasSize(200).doesNotHaveDuplicates();
  }

  @Test
  void repeatsARequestWithoutAKeyItself() throws Exception {
    startBrokers(CONFIG);
    parseAnswer(sendPost(1, "", createBody("a", 100)), 200);
    cluster.getGroup(1).loseLeadership();
    CompletableFuture<Void> election =
        CompletableFuture.runAsync(
            cluster.getGroup(1)::gainLeadership,
            CompletableFuture.delayedExecutor(1500, TimeUnit.MILLISECONDS));

    parseAnswer(sendPost(1, "", createBody("b", 100)), 200);

    election.join();
    assertThat(readTexts()).hasSize(200).doesNotHaveDuplicates();
  }

  @Test
  void savesALargeRequestInPartsOnce() throws Exception {
    startBrokers(CONFIG);
    parseAnswer(sendPost(0, "", createBody("a", 2000), KEY, "k"), 200);
    parseAnswer(sendPost(1, "", createBody("a", 2000), KEY, "k"), 200);
    parseAnswer(sendPost(1, "", createBody("b", 2000)), 200);

    assertThat(readTexts()).hasSize(4000).doesNotHaveDuplicates();
  }

  @Test
  void refusesOnlyNewKeysWhileTheTableIsFull() throws Exception {
    startBrokers(
        CONFIG.with("cluster.shards", "1").with("storage.max_idempotency_keys_per_shard", "2"));
    parseAnswer(sendPost(0, "", FIRST, KEY, "a"), 200);
    parseAnswer(sendPost(0, "", FIRST, KEY, "b"), 200);

    for (int attempt = 0; attempt < 2; attempt++) {
      HttpResponse<String> response = sendPost(1, "", SECOND, KEY, "c");
      assertThat(parseAnswer(response, 429).get("limit").asText())
          .isEqualTo("storage.max_idempotency_keys_per_shard");
      assertThat(response.headers().firstValue("Retry-After")).isPresent();
    }
    parseAnswer(sendPost(1, "", FIRST, KEY, "a"), 200);
    parseAnswer(sendPost(1, "", FIRST), 200);
    assertThat(readTexts()).hasSize(3).doesNotContain("c");
  }

  @Test
  void countsARefusedKeyOnceAndEachRequestWithoutOne() throws Exception {
    startBrokers(CONFIG);
    long firstSecond = System.currentTimeMillis() / 1000 - 1;
    refusal = Optional.of(new Refusal(Refusal.Reason.CEILING, 100));
    long refusedMs = 0;
    for (int broker = 0; broker < 2; broker++) {
      parseAnswer(sendPost(broker, "", createBody("a", 10), KEY, "k"), 429);
      refusedMs =
          parseAnswer(sendPost(broker, "", createBody("b", 100)), 429).get("refused_ms").asLong();
    }
    parseAnswer(sendPost(0, "?refused_ms=" + refusedMs, createBody("b", 100)), 429);
    refusal = Optional.empty();
    parseAnswer(sendPost(0, "", createBody("a", 10), KEY, "k"), 200);
    parseAnswer(sendPost(1, "?refused_ms=" + refusedMs, createBody("b", 100)), 200);
    parseAnswer(sendPost(1, "", createBody("c", 7)), 200);
    assertThat(readTexts()).hasSize(117);

    long endSecond = System.currentTimeMillis() / 1000 + 1;
    TestServer.waitUntil(() -> readHistory(firstSecond).nextSecond() > endSecond);
    LatencyPage history = readHistory(firstSecond);
    assertThat(history.refusals().stream().mapToLong(LatencyPage.RefusalRow::count).sum())
        .isEqualTo(210);
    assertThat(
            history.rows().stream()
                .flatMap(row -> row.cohorts().stream())
                .filter(LatencyPage.Cohort::retried)
                .mapToLong(LatencyPage.Cohort::count)
                .sum())
        .isEqualTo(110);
  }

  private LatencyPage readHistory(long firstSecond) {
    return cluster.leader.getHistory().readLatencies(LatencyQuery.ofAllMatches(firstSecond)).join();
  }

  @Test
  void savesNothingInAShadowCluster() throws Exception {
    startBrokers(CONFIG.with("cluster.shadow", "true"));

    JsonNode answer = parseAnswer(sendPost(0, "?invalid=skip", FIRST + "\nx", KEY, "k"), 202);

    assertThat(answer.get("observed").asInt()).isEqualTo(1);
    assertThat(listRejectedLines(answer)).containsExactly(2);
    parseAnswer(sendPost(0, "", FIRST), 202);
    assertThat(readTexts()).isEmpty();
  }
}
