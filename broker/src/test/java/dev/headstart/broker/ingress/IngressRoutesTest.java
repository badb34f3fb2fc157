package dev.headstart.broker.ingress;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.http.AccessRole;
import dev.headstart.broker.http.InMemoryShards;
import dev.headstart.broker.http.RawConnection;
import dev.headstart.broker.http.TestServer;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.MessageKey;
import dev.headstart.broker.shard.Receipt;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.broker.shard.StateLimit;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.Refusal;
import dev.headstart.core.message.ChunkBodies;
import dev.headstart.core.message.MessageBlockWriter;
import dev.headstart.core.message.Utf8Slice;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class IngressRoutesTest implements BatchSampler, BatchLimiter, IngressRecorder {
  private static final String ACCEPTED = "{\"accepted\":20}\n";
  private static final String BODY =
      IntStream.range(0, 20)
          .mapToObj(i -> "{\"match\":\"m1\",\"player\":" + i + ",\"text\":\"goal\"}\n")
          .collect(joining());

  private final TestServer server = new TestServer(HeadstartConfig.DEFAULTS);
  private final IngressGate gate = new IngressGate(this, this, this);
  private final InMemoryShards shards = new InMemoryShards();
  private final AtomicInteger sampledCount = new AtomicInteger();
  private final AtomicInteger observedSaveCount = new AtomicInteger();
  private final Map<Refusal.Reason, Double> refusedCounts = new ConcurrentHashMap<>();

  private final Map<String, Integer> partCountsByMatch = new ConcurrentHashMap<>();

  private final AtomicInteger notedRefusalCount = new AtomicInteger();

  private final AtomicInteger observedCount = new AtomicInteger();
  private final AtomicInteger partRoom = new AtomicInteger();
  private final AtomicInteger refundedCount = new AtomicInteger();
  private final AtomicInteger finishedCount = new AtomicInteger();
  private volatile long admissionDelayMs;
  private volatile Optional<Refusal> refusal = Optional.empty();

  @Override
  public void sampleBatch(OfferedBatch batch) {
    sampledCount.addAndGet(batch.getMessageCount());
  }

  @Override
  public CompletableFuture<Optional<Refusal>> admitBatch(OfferedBatch batch) {
    return admissionDelayMs == 0
        ? CompletableFuture.completedFuture(refusal)
        : CompletableFuture.supplyAsync(
            () -> refusal,
            CompletableFuture.delayedExecutor(admissionDelayMs, TimeUnit.MILLISECONDS));
  }

  @Override
  public void sampleCount(String match, double messageCount) {
    sampledCount.addAndGet((int) messageCount);
  }

  @Override
  public void recordRefusal(Refusal cause, double messageCount) {
    refusedCounts.merge(cause.reason(), messageCount, Double::sum);
  }

  @Override
  public void finishBatch(int messageCount) {
    finishedCount.addAndGet(messageCount);
  }

  @Override
  public boolean isLargeBatch(OfferedBatch batch) {
    return batch.getMessageCount() >= 1000;
  }

  @Override
  public String findMainTenant(OfferedBatch batch) {
    return batch.getMessageCountsByMatch().containsKey("sky-1") ? "sky" : "default";
  }

  @Override
  public Optional<Refusal> admitLargeBatch(OfferedBatch batch) {
    return refusal;
  }

  @Override
  public int admitPart(int remainingCount) {
    return Math.min(remainingCount, partRoom.getAndSet(0));
  }

  @Override
  public void refundPart(int messageCount) {
    refundedCount.addAndGet(messageCount);
  }

  @Override
  public void recordFirstRefusal(
      Refusal.Reason reason, Map<String, ? extends Number> countsByMatch) {
    notedRefusalCount.incrementAndGet();
  }

  @Override
  public void recordObservation(Map<String, ? extends Number> countsByMatch) {
    countsByMatch.values().forEach(count -> observedCount.addAndGet(count.intValue()));
  }

  @Override
  public void recordReadmission(Map<String, Integer> countsByMatch) {}

  @Override
  public void recordPart(Map<String, Integer> countsByMatch, long waitMs) {
    countsByMatch.forEach((match, count) -> partCountsByMatch.merge(match, count, Integer::sum));
  }

  @Override
  public void observeSave(CompletableFuture<?> save) {
    observedSaveCount.incrementAndGet();
  }

  @BeforeEach
  void registerRoutes() {
    IngressRoutes.registerRoutes(
        server.router, HeadstartConfig.DEFAULTS, shards, gate, server.meters);
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  private static void fillInFlightBudget(TestServer small, List<RawConnection> connections)
      throws Exception {
    small.router.addRoute(
        "PUT", "/unanswered", AccessRole.PRODUCE, request -> new CompletableFuture<>());
    for (RawConnection connection : connections) {
      connection.sendText(
          "PUT /unanswered HTTP/1.1\r\nContent-Length: 16384\r\n\r\n" + "x".repeat(16384));
    }
    small.waitForGauge("headstart.http.in.flight.bytes", 32 << 10);
  }

  @Test
  void reportsNoLossIfOnlyThisBrokersTimelineWasOutOfDate() throws Exception {
    shards.offsetsListener = () -> shards.timelineId = "second";
    String path = "/v1/producers/p/batches/1?timeline=second";

    assertThat(server.sendPut(path, new byte[0]).statusCode()).isEqualTo(503);
    assertThat(server.sendPut(path, new byte[0]).statusCode()).isEqualTo(200);
  }

  @Test
  void refusesABatchOfAnotherTimeline() throws Exception {
    String body = "{\"match\":\"m1\",\"text\":\"goal\"}";
    String path = "/v1/producers/p/batches/";
    assertThat(
            server
                .sendPut(path + 1, body.getBytes(UTF_8))
                .headers()
                .firstValue("Headstart-Timeline"))
        .contains("first");
    assertThat(server.sendPut(path + "2?timeline=first", body.getBytes(UTF_8)).statusCode())
        .isEqualTo(200);
    shards.timelineId = "second";

    HttpResponse<String> response = server.sendPut(path + "3?timeline=first", body.getBytes(UTF_8));

    assertThat(response.statusCode()).isEqualTo(409);
    assertThat(response.body())
        .contains("\"reason\":\"timeline_changed\"", "\"timeline\":\"second\"");
    assertThat(shards.countSavedMessages()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"?timeline=first, 409", "'', 200"})
  void acknowledgesNoNewTimelineForABatchWhoseSaveSpansALoss(String query, int status)
      throws Exception {
    shards.limitCheckListener = () -> shards.timelineId = "second";

    HttpResponse<String> response =
        server.sendPut(
            "/v1/producers/p/batches/1" + query,
            "{\"match\":\"m1\",\"text\":\"goal\"}".getBytes(UTF_8));

    assertThat(response.statusCode()).isEqualTo(status);
    assertThat(response.headers().allValues("Headstart-Timeline")).doesNotContain("second");
  }

  private static HttpResponse<String> putChunks(TestServer target, String text, int count)
      throws Exception {
    MessageBlockWriter messages = new MessageBlockWriter();
    IntStream.range(0, count).forEach(index -> messages.append("m1", "p" + index, null, text, 0));
    return target.sendPut(
        "/v1/producers/p/batches/1",
        ChunkBodies.encodeBody(messages, 2, new byte[0]),
        "Content-Type",
        ChunkBodies.MEDIA_TYPE + "; a=b");
  }

  @Test
  void savesABinaryBatchOnceAndOffersTheFormat() throws Exception {
    assertThat(putChunks(server, "goal", 20).body()).isEqualTo(ACCEPTED);
    HttpResponse<String> retry = putChunks(server, "goal", 20);

    assertThat(retry.headers().firstValue(ChunkBodies.OFFER_HEADER))
        .contains("shards=2, max_line_size=65536");
    assertThat(putChunks(server, "miss", 20).statusCode()).isEqualTo(409);
    assertThat(shards.countSavedMessages()).isEqualTo(20);
    assertThat(sampledCount).hasValue(20);
  }

  @Test
  void countsDecompressedChunksAgainstTheInFlightLimit() throws Exception {
    HeadstartConfig config =
        HeadstartConfig.DEFAULTS
            .with("limits.max_body_size", "16KiB")
            .with("limits.max_in_flight_size", "32KiB");
    try (TestServer small = new TestServer(config);
        RawConnection first = small.openConnection();
        RawConnection second = small.openConnection()) {
      IngressRoutes.registerRoutes(small.router, config, shards, gate, small.meters);
      fillInFlightBudget(small, List.of(first, second));

      assertThat(putChunks(small, "a".repeat(1000), 10).statusCode()).isEqualTo(429);
      assertThat(shards.countSavedMessages()).isZero();
    }
  }

  private HttpResponse<String> putBatch(long sequence, String body) throws Exception {
    return server.sendPut(
        "/v1/producers/p/batches/" + sequence,
        body.getBytes(UTF_8),
        "Content-Type",
        "application/x-www-form-urlencoded");
  }

  @ParameterizedTest
  @CsvSource({"0, 20", "16, 5", "21, 0", "99, 0"})
  void demandCountsRepeatedLinesWithoutSamplingTheirTexts(int repeatedCount, int expectedTextCount)
      throws Exception {
    HttpResponse<String> response =
        server.sendPost("/v1/demand?count=25&repeated=" + repeatedCount, "\n" + BODY.strip());

    assertThat(response.body()).isEqualTo("{\"sampled\":" + expectedTextCount + "}\n");
    assertThat(sampledCount).hasValue(25);
  }

  @Test
  void savesABatchAfterItsAdmissionDelay() throws Exception {
    admissionDelayMs = 100;
    long startNs = System.nanoTime();

    assertThat(server.sendPut("/v1/producers/p/batches/1", BODY.getBytes(UTF_8)).statusCode())
        .isEqualTo(200);
    assertThat(System.nanoTime() - startNs).isGreaterThanOrEqualTo(100_000_000);
    assertThat(shards.countSavedMessages()).isEqualTo(20);
    assertThat(finishedCount).hasValue(20);
  }

  @Test
  void refusalNamesTheResourceThatLacksCapacity() throws Exception {
    refusal = Optional.of(Refusal.ofCapacity(Refusal.Resource.BROKERS, 500));

    assertThat(server.sendPut("/v1/producers/p/batches/1", BODY.getBytes(UTF_8)).body())
        .contains("\"reason\":\"capacity\"", "\"resource\":\"brokers\"", "the brokers could not");
    assertThat(finishedCount).hasValue(0);
  }

  @Test
  void doesNotSampleAReportedBatch() throws Exception {
    server.sendPut("/v1/producers/p/batches/1?reported=true", BODY.getBytes(UTF_8));

    assertThat(shards.countSavedMessages()).isEqualTo(20);
    assertThat(sampledCount).hasValue(0);
  }

  @Test
  void shadowClusterDoesNotSampleAReportedBatch() throws Exception {
    try (TestServer shadow = new TestServer(HeadstartConfig.DEFAULTS)) {
      IngressRoutes.registerRoutes(
          shadow.router,
          HeadstartConfig.DEFAULTS.with("cluster.shadow", "true"),
          shards,
          gate,
          shadow.meters);

      assertThat(
              shadow
                  .sendPut("/v1/producers/p/batches/1?reported=true", BODY.getBytes(UTF_8))
                  .statusCode())
          .isEqualTo(202);
      assertThat(sampledCount).hasValue(0);
      assertThat(observedCount).hasValue(20);
    }
  }

  @Test
  void shadowClusterOnlyCountsTheRefusalOfABodyThatDoesNotFitInMemory() throws Exception {
    HeadstartConfig config =
        HeadstartConfig.DEFAULTS
            .with("cluster.shadow", "true")
            .with("limits.max_body_size", "16KiB")
            .with("limits.max_in_flight_size", "32KiB");
    try (TestServer small = new TestServer(config);
        RawConnection first = small.openConnection();
        RawConnection second = small.openConnection()) {
      IngressRoutes.registerRoutes(small.router, config, shards, gate, small.meters);
      fillInFlightBudget(small, List.of(first, second));
      byte[] body = BODY.repeat(10).getBytes(UTF_8);

      assertThat(small.sendPut("/v1/producers/p/batches/1", body).statusCode()).isEqualTo(202);
      assertThat(notedRefusalCount).hasValue(1);
    }
  }

  @Test
  void shadowClusterAdmitsALargeBatchInParts() throws Exception {
    byte[] body = "{\"match\":\"m1\",\"text\":\"goal\"}\n".repeat(1000).getBytes(UTF_8);
    try (TestServer shadow = new TestServer(HeadstartConfig.DEFAULTS)) {
      IngressRoutes.registerRoutes(
          shadow.router,
          HeadstartConfig.DEFAULTS.with("cluster.shadow", "true"),
          shards,
          gate,
          shadow.meters);
      partRoom.set(5);

      assertThat(shadow.sendPut("/v1/producers/p/batches/1", body).statusCode()).isEqualTo(202);
      assertThat(observedCount).hasValue(5);

      partRoom.set(1000);
      TestServer.waitUntil(() -> partCountsByMatch.equals(Map.of("m1", 1000)));
      assertThat(observedCount).hasValue(1000);
    }
  }

  @Test
  void answersARetryAlikeAndSamplesItOnce() throws Exception {
    assertThat(putBatch(0, BODY).body()).isEqualTo(ACCEPTED);
    assertThat(
            server
                .sendPut(
                    "/v1/producers/p/batches/0",
                    TestServer.compressGzip(BODY.getBytes(UTF_8)),
                    "Content-Encoding",
                    "gzip")
                .body())
        .isEqualTo(ACCEPTED);
    assertThat(shards.countSavedMessages()).isEqualTo(20);
    assertThat(sampledCount).hasValue(20);
    assertThat(observedSaveCount).hasValue(2);
  }

  @Test
  void rejectsAReusedOrLowerSequence() throws Exception {
    putBatch(5, BODY);
    assertThat(putBatch(5, BODY + BODY).body())
        .contains("409", "another body", "\"latest_sequence\":5");
    assertThat(putBatch(4, BODY).body()).contains("409", "below", "\"latest_sequence\":5");
    assertThat(shards.countSavedMessages()).isEqualTo(20);
  }

  @Test
  void emptyBatchCancelsADelayedAttemptAndIsNeverRefused() throws Exception {
    refusal = Optional.of(new Refusal(Refusal.Reason.CEILING, 1200));
    shards.diskFull = true;
    assertThat(putBatch(1, "").statusCode()).isEqualTo(200);
    assertThat(putBatch(1, BODY).statusCode()).isEqualTo(409);
    assertThat(shards.countSavedMessages()).isZero();
  }

  @Test
  void savesNothingOfABatchWithAnInvalidLine() throws Exception {
    assertThat(putBatch(1, BODY + "{}").body()).contains("400", "line 21");
    assertThat(shards.countSavedMessages()).isZero();
    assertThat(putBatch(1, BODY).body()).isEqualTo(ACCEPTED);
  }

  @Test
  void samplesARefusedBatchOnceAndLeavesItsSequenceUnused() throws Exception {
    refusal = Optional.of(new Refusal(Refusal.Reason.CEILING, 1200));
    putBatch(1, BODY + BODY);
    HttpResponse<String> refused = putBatch(1, BODY + BODY);
    assertThat(refused.statusCode()).isEqualTo(429);
    assertThat(refused.headers().firstValue("Retry-After")).contains("2");
    assertThat(refused.body()).contains("\"reason\":\"ceiling\"", "\"retry_after_ms\":1200");
    assertThat(sampledCount).hasValue(40);
    assertThat(shards.countSavedMessages()).isZero();
    refusal = Optional.empty();
    assertThat(putBatch(1, BODY).body()).isEqualTo(ACCEPTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void neverRefusesTheRetryOfAPartlySavedBatch(boolean localReplicaStale) throws Exception {
    shards.localReplicaStale = localReplicaStale;
    shards.appendsToShardOneFail = true;
    assertThat(putBatch(1, BODY).statusCode()).isEqualTo(503);
    assertThat(shards.countSavedMessages()).isBetween(1, 19);
    shards.appendsToShardOneFail = false;
    shards.exceededLimit = Optional.of(new StateLimit("storage.max_keys_per_shard", 1, Set.of()));
    assertThat(putBatch(1, BODY).body()).isEqualTo(ACCEPTED);
    refusal = Optional.of(new Refusal(Refusal.Reason.CAPACITY, 1));
    assertThat(putBatch(1, BODY).body()).isEqualTo(ACCEPTED);
    assertThat(shards.countSavedMessages()).isEqualTo(20);
  }

  @Test
  void savesALargeBatchInPartsWhileSmallOnesPass() throws Exception {
    byte[] large = BODY.repeat(50).getBytes(UTF_8);
    partRoom.set(500);
    FutureTask<HttpResponse<String>> response =
        new FutureTask<>(() -> server.sendPut("/v1/producers/bulk/batches/1", large));
    new Thread(response).start();
    TestServer.waitUntil(() -> shards.countSavedMessages() >= 500);

    assertThat(putBatch(1, BODY).body()).isEqualTo(ACCEPTED);
    assertThat(server.sendPut("/v1/producers/other/batches/1", large).statusCode()).isEqualTo(429);
    assertThat(shards.countSavedMessages()).isEqualTo(520);
    assertThat(response.isDone()).isFalse();

    partRoom.set(500);
    assertThat(response.get().statusCode()).isEqualTo(200);
    assertThat(server.sendPut("/v1/producers/bulk/batches/1", large).statusCode()).isEqualTo(200);
    assertThat(shards.countSavedMessages()).isEqualTo(1020);
  }

  @Test
  void savesTheLargeBatchesOfTwoTenantsAtOnce() throws Exception {
    List<FutureTask<HttpResponse<String>>> responses = new ArrayList<>();
    for (String body :
        List.of(BODY.repeat(50), "{\"match\":\"sky-1\",\"text\":\"a\"}\n".repeat(1000))) {
      String path = "/v1/producers/bulk" + responses.size() + "/batches/1";
      FutureTask<HttpResponse<String>> response =
          new FutureTask<>(() -> server.sendPut(path, body.getBytes(UTF_8)));
      responses.add(response);
      new Thread(response).start();
      TestServer.waitUntil(
          () -> shards.limitCheckCount.get() >= responses.size() || response.isDone());
    }

    TestServer.waitUntil(
        () -> {
          partRoom.set(1000);
          return responses.stream().allMatch(FutureTask::isDone);
        });

    for (FutureTask<HttpResponse<String>> response : responses) {
      assertThat(response.get().statusCode()).isEqualTo(200);
    }
    assertThat(shards.countSavedMessages()).isEqualTo(2000);
  }

  @Test
  void refusesASecondLargeBatchWhileTheKeysOfTheFirstAreChecked() throws Exception {
    byte[] large = BODY.repeat(50).getBytes(UTF_8);
    shards.exceededLimit = Optional.of(new StateLimit("storage.max_keys_per_shard", 1, Set.of()));
    shards.limitCheckAllowed = new CompletableFuture<>();
    FutureTask<HttpResponse<String>> first =
        new FutureTask<>(() -> server.sendPut("/v1/producers/bulk/batches/1", large));
    new Thread(first).start();
    TestServer.waitUntil(() -> shards.limitCheckCount.get() == 1);

    assertThat(server.sendPut("/v1/producers/other/batches/1", large).statusCode()).isEqualTo(429);

    shards.limitCheckAllowed.complete(null);
    assertThat(first.get().statusCode()).isEqualTo(413);
    assertThat(server.sendPut("/v1/producers/other/batches/1", large).statusCode()).isEqualTo(413);
  }

  @Test
  void refundsAPartThatAnotherAttemptHasSavedAndRenewsTheKeys() throws Exception {
    BatchId id = new BatchId("bulk", 1, 1);
    List<ShardBlock> blocks =
        ParsedBatch.parseBody(BODY.getBytes(UTF_8), HeadstartConfig.DEFAULTS.limits(), 2)
            .compressBlocks();
    AtomicLong clockNs = new AtomicLong();
    CompletableFuture<Void> save =
        new PacedAppender(shards, this, clockNs::get)
            .appendBlocks("default", id, Receipt.NONE, blocks);
    clockNs.set(PacedAppender.KEY_RENEWAL_INTERVAL_NS);
    TestServer.waitUntil(() -> shards.limitCheckCount.get() == 1);
    blocks.forEach(block -> shards.append(id, Receipt.NONE, block).join());

    partRoom.set(20);
    save.get();

    assertThat(refundedCount).hasValue(20);
  }

  @Test
  void refusesAtTheStorageLimits() throws Exception {
    shards.producerLimitReached = true;
    assertThat(putBatch(1, BODY).body()).contains("413", "max_producers_per_shard");
    shards.exceededLimit =
        Optional.of(
            new StateLimit(
                "storage.max_keys_per_shard",
                7,
                Set.of(MessageKey.of(Utf8Slice.of("room"), Utf8Slice.of(null)))));
    assertThat(
            putBatch(
                    1,
                    "{'match':'m','text':''}\n\n{'match':'room','text':''}\n"
                        .repeat(2)
                        .replace('\'', '"'))
                .body())
        .contains("\"lines\":[3,6]");
    assertThat(putBatch(1, BODY).body()).contains("413", "storage.max_keys_per_shard of 7");
    shards.diskFull = true;
    assertThat(putBatch(1, BODY).body()).contains("429", "\"reason\":\"disk\"");
    assertThat(refusedCounts).isEqualTo(Map.of(Refusal.Reason.DISK, 20.0));
    assertThat(shards.countSavedMessages()).isZero();
  }

  @Test
  void countsAndSamplesABatchWhoseBodyDoesNotFitInMemory() throws Exception {
    HeadstartConfig config =
        HeadstartConfig.DEFAULTS
            .with("limits.max_body_size", "16KiB")
            .with("limits.max_in_flight_size", "32KiB");
    try (TestServer small = new TestServer(config);
        RawConnection first = small.openConnection();
        RawConnection second = small.openConnection()) {
      IngressRoutes.registerRoutes(small.router, config, shards, gate, small.meters);
      small.sendPut("/v1/producers/p/batches/1", BODY.getBytes(UTF_8));
      fillInFlightBudget(small, List.of(first, second));

      for (int attempt = 0; attempt < 2; attempt++) {
        assertThat(
                small
                    .sendPut("/v1/producers/p/batches/2", BODY.repeat(10).getBytes(UTF_8))
                    .statusCode())
            .isEqualTo(429);
      }

      assertThat(
              small
                  .sendPut("/v1/producers/p/batches/1", BODY.repeat(10).getBytes(UTF_8))
                  .statusCode())
          .as("a registered sequence")
          .isEqualTo(503);
      assertThat(sampledCount).hasValue(20 + 200);
      assertThat(refusedCounts).isEqualTo(Map.of(Refusal.Reason.CAPACITY, 400.0));
      assertThat(
              small
                  .meters
                  .counter("headstart.ingress.refused.messages", "reason", "capacity")
                  .count())
          .isEqualTo(400);
    }
  }

  @ParameterizedTest
  @CsvSource({"2500, 429", "90000000, 503"})
  void usesTheAgeOfARetryWhoseBodyDoesNotFitInMemory(long ageMs, int expectedStatus)
      throws Exception {
    HeadstartConfig config =
        HeadstartConfig.DEFAULTS
            .with("limits.max_body_size", "16KiB")
            .with("limits.max_in_flight_size", "32KiB");
    try (TestServer small = new TestServer(config);
        RawConnection first = small.openConnection();
        RawConnection second = small.openConnection()) {
      IngressRoutes.registerRoutes(small.router, config, shards, gate, small.meters);
      fillInFlightBudget(small, List.of(first, second));
      shards.evictRegistrations(80_000_000);

      String path = "/v1/producers/p/batches/1?age_ms=" + ageMs;
      assertThat(small.sendPut(path, BODY.repeat(10).getBytes(UTF_8)).statusCode())
          .isEqualTo(expectedStatus);
      assertThat(shards.refusedAttempts).hasSize(expectedStatus == 429 ? 1 : 0);
    }
  }

  @Test
  void retryOlderThanAnEvictionNeedsARecordOfItsProducer() throws Exception {
    shards.evictRegistrations(80_000_000);
    String path = "/v1/producers/p/batches/1?age_ms=";
    byte[] body = BODY.getBytes(UTF_8);
    HttpResponse<String> forgotten = server.sendPut(path + 90_000_000, body);
    assertThat(forgotten.statusCode()).isEqualTo(410);
    assertThat(forgotten.body()).contains("outcome of this batch is unknown");
    assertThat(shards.findLatestBatchLocally("p")).isEmpty();

    assertThat(server.sendPut(path + 5000, body).statusCode()).isEqualTo(200);
    assertThat(server.sendPut(path + 90_000_000, body).statusCode()).isEqualTo(200);
  }

  @Test
  void refusesALateRetryThatNoShardHasSaved() throws Exception {
    assertThat(putBatch(1, BODY).body()).isEqualTo(ACCEPTED);

    refusal = Optional.of(new Refusal(Refusal.Reason.CAPACITY, 1));

    String path = "/v1/producers/p/batches/2?age_ms=90000000";
    assertThat(server.sendPut(path, BODY.getBytes(UTF_8)).statusCode()).isEqualTo(429);
    assertThat(shards.countSavedMessages()).isEqualTo(20);
  }

  @Test
  void neverRefusesALateRetryWhoseRegistrationWasEvicted() throws Exception {
    assertThat(putBatch(1, BODY).body()).isEqualTo(ACCEPTED);
    shards.evictRegistrations(80_000_000);
    refusal = Optional.of(new Refusal(Refusal.Reason.CAPACITY, 1));

    String path = "/v1/producers/p/batches/1?age_ms=90000000";
    assertThat(server.sendPut(path, BODY.getBytes(UTF_8)).statusCode()).isEqualTo(410);
    assertThat(shards.countSavedMessages()).isEqualTo(20);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"p/batches/-1", "p/batches/x", "p/batches/9223372036854775808", "%FF/batches/1"})
  void rejectsInvalidPathParameters(String path) throws Exception {
    assertThat(server.sendPut("/v1/producers/" + path, BODY.getBytes(UTF_8)).statusCode())
        .isEqualTo(400);
  }

  @Test
  void refusesABatchOnlyAfterTheHomeShardHasCountedIt() throws Exception {
    refusal = Optional.of(new Refusal(Refusal.Reason.CEILING, 100));
    shards.refusalCommit = new CompletableFuture<>();
    FutureTask<HttpResponse<String>> response = new FutureTask<>(() -> putBatch(1, BODY));
    new Thread(response).start();
    TestServer.waitUntil(() -> shards.refusalCommit.getNumberOfDependents() > 0);
    assertThat(response).isNotDone();

    shards.refusalCommit.complete(null);

    assertThat(response.get().statusCode()).isEqualTo(429);
    assertThat(response.get().headers().firstValue("Retry-After")).isPresent();
    assertThat(response.get().body())
        .contains("\"retry_after_ms\":100", "\"refused_ms\":" + InMemoryShards.REFUSED_MS);
    assertThat(notedRefusalCount).hasValue(1);
  }

  @Test
  void refusesForFullDisksThatCannotCommitTheCount() throws Exception {
    refusal = Optional.of(new Refusal(Refusal.Reason.DISK, 5000));
    shards.refusalCommit = new CompletableFuture<>();

    assertThat(putBatch(1, BODY).statusCode()).isEqualTo(429);
  }

  @Test
  void passesOnTheFirstRefusalOfAResentPart() throws Exception {
    refusal = Optional.of(new Refusal(Refusal.Reason.CEILING, 100));

    server.sendPut("/v1/producers/p/batches/2?refused_ms=77", BODY.getBytes(UTF_8));

    assertThat(shards.refusedAttempts)
        .extracting(attempt -> attempt.summary().refusedMs())
        .containsExactly(77L);
  }

  @Test
  void recordsTheAgeOfARetryFromAnotherBroker() throws Exception {
    server.sendPut("/v1/producers/p/batches/1?age_ms=2500", BODY.getBytes(UTF_8));

    assertThat(shards.waitsMs).singleElement().matches(waitMs -> waitMs >= 2500);
  }
}
