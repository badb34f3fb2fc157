package dev.headstart.connect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.headstart.core.message.SeriesRow;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTaskContext;
import org.apache.kafka.connect.source.TransactionContext;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs the task between a model of Connect's transactions and a stub broker with one shard. */
@Timeout(60)
class HeadstartSourceTaskTest {
  private static final Map<String, Integer> SHARD = Map.of("shard", 0);

  private final Map<String, String> settings = new HashMap<>();
  private final Map<Map<String, ?>, Map<String, Object>> storedOffsets = new ConcurrentHashMap<>();
  private final InMemoryOutputLog topic = new InMemoryOutputLog();
  private final List<String> transactionCalls = new ArrayList<>();
  private final List<String> unfinishedSecondReads = new CopyOnWriteArrayList<>();
  private final ExecutorService handlers = Executors.newCachedThreadPool();
  private final List<String> standbyCalls = new ArrayList<>();
  private HttpServer broker;
  private HeadstartSourceTask task = new HeadstartSourceTask();
  private boolean definesTransactions = true;
  private Predicate<SourceRecord> commitsRecord = record -> true;
  private boolean commitsOffsets = true;
  private volatile long endOffset;
  private volatile boolean hasReusedOffsets;
  private volatile LongPredicate isOtherTenantsOffset = offset -> false;
  private volatile long earliestOffset;
  private volatile long lastOffsetOfStream = Long.MAX_VALUE;

  @BeforeEach
  void startBroker() throws IOException {
    broker = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    broker.setExecutor(handlers);
    broker.createContext("/v1/scores", this::streamScores);
    broker.createContext("/v1/corrections", this::streamCorrections);
    broker.createContext("/v1/matches", this::answerMatches);
    broker.start();
    settings.put("headstart.urls", "http://127.0.0.1:" + broker.getAddress().getPort());
    settings.put("headstart.discovery", "false");
    settings.put("headstart.scores.topic", "scores");
    settings.put("transaction.boundary", "connector");
    settings.put("headstart.audit.consumer.bootstrap.servers", "unused");
    settings.put("headstart.task.index", "0");
    settings.put("headstart.task.count", "1");
  }

  @AfterEach
  void stopBroker() {
    task.stop();
    broker.stop(0);
    handlers.shutdownNow();
  }

  @Test
  void resumesAnIdleShardWhereLatestFirstResolved() throws InterruptedException {
    settings.put("headstart.from", "latest");
    endOffset = 5;
    startTask();
    pollUntil(() -> storedOffsets.containsKey(SHARD));
    task.stop();
    endOffset = 8;

    startTask();
    pollUntil(() -> hasStoredOffset(8));

    assertThat(listTopicOffsets()).containsExactly(5L, 6L, 7L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void writesEachCorrectionOnceAcrossARestart(boolean commitsFirstOffsets)
      throws InterruptedException {
    settings.remove("headstart.scores.topic");
    settings.put("headstart.corrections.topic", "corrections");
    topic.partition = new TopicPartition("corrections", 0);
    Map<String, Integer> partition = Map.of("corrections", 0);
    startTask();
    pollUntil(() -> storedOffsets.containsKey(partition));
    commitsOffsets = commitsFirstOffsets;
    endOffset = 3;
    pollUntil(() -> topic.listCommittedRecords().size() == 3);
    task.stop();
    commitsOffsets = true;
    endOffset = 5;

    startTask();
    pollUntil(() -> Long.valueOf(401).equals(storedOffsets.get(partition).get("position")));

    assertThat(listTopicOffsets()).containsExactly(0L, 1L, 2L, 3L, 4L);
    assertThat(topic.listCommittedRecords())
        .allMatch(record -> record.topic().equals("corrections"));
  }

  @Test
  void failsAtALostPositionOfCorrectionsAndRepeatsThemFromAnEditedOffset()
      throws InterruptedException {
    settings.remove("headstart.scores.topic");
    settings.put("headstart.corrections.topic", "corrections");
    topic.partition = new TopicPartition("corrections", 0);
    Map<String, Integer> partition = Map.of("corrections", 0);
    endOffset = 2;
    startTask();
    pollUntil(() -> topic.listCommittedRecords().size() == 2);
    task.stop();
    hasReusedOffsets = true;
    endOffset = 3;

    startTask();
    assertThatThrownBy(() -> pollUntil(() -> false))
        .hasMessageContainingAll("0:101 is lost, resume from 0:0", "{\"corrections\": 0}");
    task.stop();
    storedOffsets.put(partition, Map.of("position", 0L));
    startTask();
    pollUntil(() -> Long.valueOf(201).equals(storedOffsets.get(partition).get("position")));

    assertThat(listTopicOffsets()).containsExactly(0L, 1L, 0L, 1L, 2L);
  }

  @Test
  @Tag("long")
  void storesItsPositionPastTheRecordsOfOtherTenants() throws InterruptedException {
    isOtherTenantsOffset = offset -> offset != 2 && offset != 9;
    endOffset = 7;
    startTask();
    pollUntil(() -> hasStoredOffset(7));
    task.stop();

    endOffset = 10;
    startTask();
    pollUntil(() -> hasStoredOffset(10));

    assertThat(listTopicOffsets()).containsExactly(2L, 9L);
  }

  @Test
  @Tag("long")
  @ExpectedToFail(
      value = "Only an aborted transaction stores an offset without a record",
      withExceptions = AssertionError.class)
  void restartsAfterRetentionHasRemovedOnlyOtherTenantsRecords() throws InterruptedException {
    definesTransactions = false;
    isOtherTenantsOffset = offset -> offset != 2 && offset != 9;
    endOffset = 7;
    startTask();
    pollUntil(() -> hasStoredOffset(3));
    // With transactions, an idle reader stores its position after 10 s.
    long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(12);
    pollUntil(() -> hasStoredOffset(7) || System.nanoTime() - deadlineNs > 0);
    task.stop();
    earliestOffset = 5;
    endOffset = 10;

    startTask();

    assertThatCode(() -> pollUntil(() -> hasStoredOffset(10))).doesNotThrowAnyException();
    assertThat(listTopicOffsets()).containsExactly(2L, 9L);
  }

  @Test
  void failsIfLatestCannotBeStored() {
    settings.put("headstart.from", "latest");
    definesTransactions = false;
    startTask();

    assertThatThrownBy(() -> pollUntil(() -> false))
        .hasMessageContaining("transaction.boundary=connector");
  }

  @Test
  void continuesFromAnOffsetWithoutATime() throws InterruptedException {
    settings.put("headstart.from", "latest");
    definesTransactions = false;
    storedOffsets.put(SHARD, Map.of("next_offset", 6L));
    endOffset = 8;
    startTask();
    pollUntil(() -> hasStoredOffset(8));

    assertThat(listTopicOffsets()).containsExactly(6L, 7L);
  }

  @Test
  void failsIfARecoveryHasReusedItsOffsets() throws InterruptedException {
    endOffset = 3;
    startTask();
    pollUntil(() -> hasStoredOffset(3));
    task.stop();
    hasReusedOffsets = true;
    endOffset = 8;

    startTask();

    assertThatThrownBy(() -> pollUntil(() -> hasStoredOffset(8)))
        .hasMessageContainingAll(
            "reused after 0:3@1002", "{\"shard\": 0}", "\"received_ms\": TIME");
  }

  @Test
  void namesARemedyForExpiredScoresThatSkipsNoRetainedOne() {
    settings.put("headstart.from", "latest");
    storedOffsets.put(SHARD, Map.of("next_offset", 6L));
    earliestOffset = 7;

    startTask();

    assertThatThrownBy(() -> pollUntil(() -> false))
        .hasMessageContainingAll("expired 0:6", "{\"shard\": 0}", "headstart.from=earliest");
  }

  @Test
  void writesItsQueuedScoresBeforeItFailsForReusedOffsets() throws InterruptedException {
    endOffset = 3;
    startTask();
    pollUntil(() -> hasStoredOffset(3));
    hasReusedOffsets = true;
    // The stream sends five more records and ends, while Connect does not poll.
    lastOffsetOfStream = 7;
    endOffset = 8;
    while (!task.hasFailedReader()) {
      Thread.sleep(10);
    }

    assertThatThrownBy(() -> pollUntil(() -> false)).hasMessageContaining("reused after 0:8@");
    assertThat(listTopicOffsets()).containsExactly(0L, 1L, 2L, 3L, 4L, 5L, 6L, 7L);
  }

  @ParameterizedTest
  @CsvSource({
    "transforms, route, no transforms",
    "transaction.boundary, poll, transaction.boundary=connector",
    "headstart.audit.consumer.bootstrap.servers, '', Kafka's address"
  })
  void needsWhatTheAuditNeedsUnlessThatIsOff(String setting, String value, String expectedAdvice) {
    settings.put("exactly.once.support", "required");
    settings.put(setting, value);

    assertThatThrownBy(() -> new HeadstartSourceConnector().start(settings))
        .hasMessageContainingAll(expectedAdvice, "headstart.audit=off");
    settings.put("headstart.audit", "off");
    new HeadstartSourceConnector().start(settings);
  }

  @Test
  void runsAStandbyMonitorOnlyWithTheAudit() {
    startTask();
    task.stop();
    settings.put("headstart.audit", "off");
    startTask();

    assertThat(standbyCalls).containsExactly("start 0", "stop");
  }

  @Test
  void readsNoSeriesOfASecondThatHasNotEnded() throws InterruptedException {
    settings.remove("headstart.scores.topic");
    settings.put("headstart.series.topic", "series");
    startTask();
    pollUntil(() -> topic.listCommittedRecords().size() == 30);

    assertThat(unfinishedSecondReads).isEmpty();
  }

  @Test
  void rewritesScoresWhoseTransactionKafkaCommittedOnlyPartly() throws InterruptedException {
    endOffset = 3;
    commitsRecord = record -> getScoreOffset(record) != 2;
    startTask();
    pollUntil(() -> hasStoredOffset(3));
    endOffset = 5;

    restartTask();
    pollUntil(() -> hasStoredOffset(5));

    assertThat(listTopicOffsets()).containsExactly(0L, 1L, 2L, 3L, 4L);
  }

  /** Each task commits a random part of its last transaction, which may be a repair. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void writesEachScoreOnceThroughSuccessivePartialCommits(long seed) throws InterruptedException {
    Random random = new Random(seed);
    for (int round = 0; round < 5; round++) {
      restartTask();
      pollUntil(() -> storedOffsets.containsKey(SHARD));
      commitsRecord = record -> random.nextBoolean();
      commitsOffsets = random.nextBoolean();
      endOffset = 10L * round + 10;
      while (pollOnce().stream().allMatch(record -> record.headers().isEmpty())) {
        commitsOffsets = random.nextBoolean();
      }
    }
    endOffset = 51;

    restartTask();
    pollUntil(() -> hasStoredOffset(51));

    assertThat(listTopicOffsets())
        .containsExactlyInAnyOrderElementsOf(LongStream.range(0, 51).boxed().toList());
  }

  @ParameterizedTest
  @CsvSource({"false, series", "true, series", "true, tag_series"})
  void writesEachSeriesRowOnceAfterAPartialCommit(boolean storesOffsets, String kind)
      throws InterruptedException {
    settings.remove("headstart.scores.topic");
    settings.put("headstart.series.topic", "series");
    if (kind.equals("tag_series")) {
      settings.put("headstart.series.by.tag", "team");
    }
    topic.partition = new TopicPartition("series", 0);
    startTask();
    pollUntil(() -> !storedOffsets.isEmpty());
    int startCount = topic.countEntries();
    commitsOffsets = storesOffsets;
    commitsRecord = record -> new String((byte[]) record.key(), UTF_8).contains("1");
    pollUntil(() -> topic.countEntries() == startCount + 30);

    restartTask();
    pollUntil(
        () ->
            topic.listCommittedRecords().size() >= 30
                && storedOffsets.keySet().stream()
                        .filter(source -> source.containsKey(kind))
                        .count()
                    == 30);

    assertThat(topic.listCommittedRecords())
        .map(record -> new String((byte[]) record.key(), UTF_8))
        .hasSize(30)
        .doesNotHaveDuplicates()
        .allMatch(key -> key.contains("\"tag\":\"home\"") == kind.equals("tag_series"));
  }

  @Test
  void writesScoresAgainFromAnOffsetThatAnOperatorHasLowered() throws InterruptedException {
    endOffset = 3;
    startTask();
    pollUntil(() -> hasStoredOffset(3));
    Map<String, Object> edited = new HashMap<>(storedOffsets.get(SHARD));
    edited.put("next_offset", 1L);
    storedOffsets.put(SHARD, edited);

    restartTask();
    pollUntil(() -> hasStoredOffset(3));

    assertThat(listTopicOffsets()).containsExactly(0L, 1L, 2L, 1L, 2L);
  }

  @Test
  void continuesFromAnOffsetOfRelease04() throws InterruptedException {
    storedOffsets.put(
        SHARD,
        Map.of(
            "next_offset",
            6L,
            "received_ms",
            1005L,
            "restart_marks",
            "~0-900",
            "transaction_offset",
            4L,
            "transaction_ms",
            2000L));
    endOffset = 8;
    startTask();
    pollUntil(() -> hasStoredOffset(8));

    assertThat(listTopicOffsets()).containsExactly(6L, 7L);
  }

  @Test
  void auditStartsAtTheLatestCheckpoint() throws InterruptedException {
    startTask();
    pollUntil(() -> storedOffsets.containsKey(SHARD));
    List<Map<String, Object>> firstCheckpoints = listCheckpoints();
    SourceRecord foreign = SourceRecords.createOffsetRecord(Map.of(), Map.of(), "scores");
    topic.appendRecords(
        Collections.nCopies((int) AuditedOutput.CHECKPOINT_RECORD_COUNT, foreign), record -> false);
    // The task is never idle, and so must store the checkpoints with its scores.
    long scoreCount = 0;
    while (!Collections.disjoint(firstCheckpoints, listCheckpoints())) {
      scoreCount += 10;
      endOffset = scoreCount;
      pollUntil(() -> hasStoredOffset(endOffset));
    }
    endOffset = scoreCount + 1;

    restartTask();
    pollUntil(() -> hasStoredOffset(endOffset));

    assertThat(topic.readCount).isLessThan(AuditedOutput.CHECKPOINT_RECORD_COUNT);
    assertThat(listTopicOffsets()).isEqualTo(LongStream.range(0, endOffset).boxed().toList());
  }

  @Test
  void idleTaskWithoutAShardKeepsEndingTransactions() throws InterruptedException {
    settings.put("headstart.task.index", "1");
    settings.put("headstart.task.count", "2");
    topic.expiryMs = 200;
    startTask();

    for (int transactionCount = 0; transactionCount < 3; ) {
      transactionCount += pollOnce().isEmpty() ? 0 : 1;
    }

    assertThat(topic.listCommittedRecords()).isEmpty();
  }

  @Test
  void abortsNothingBehindAHangingTransaction() throws InterruptedException {
    topic.expiryMs = 40;
    startTask();
    pollUntil(() -> storedOffsets.containsKey(SHARD));
    commitsRecord =
        record -> {
          topic.hangingOffset = Math.min(topic.hangingOffset, topic.countEntries());
          return true;
        };
    endOffset = 1;
    pollUntil(() -> hasStoredOffset(1));

    for (int round = 0; round < 8; round++) {
      assertThat(pollOnce()).isEmpty();
    }
  }

  private List<Map<String, Object>> listCheckpoints() {
    return storedOffsets.keySet().stream()
        .filter(AuditCheckpoint::isCheckpoint)
        .map(storedOffsets::get)
        .toList();
  }

  private void restartTask() {
    task.stop();
    commitsRecord = record -> true;
    commitsOffsets = true;
    startTask();
  }

  private void startTask() {
    OffsetStorageReader offsets =
        new OffsetStorageReader() {
          @Override
          public <T> Map<String, Object> offset(Map<String, T> partition) {
            return storedOffsets.get(partition);
          }

          @Override
          public <T> Map<Map<String, T>, Map<String, Object>> offsets(
              Collection<Map<String, T>> partitions) {
            Map<Map<String, T>, Map<String, Object>> result = new HashMap<>();
            partitions.forEach(partition -> result.put(partition, offset(partition)));
            return result;
          }
        };
    Object transactions =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {TransactionContext.class},
            (proxy, method, arguments) -> transactionCalls.add(method.getName()));
    task = new HeadstartSourceTask((topics, clientSettings) -> topic, this::startStandby);
    task.initialize(
        (SourceTaskContext)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {SourceTaskContext.class},
                (proxy, method, arguments) ->
                    method.getName().equals("offsetStorageReader")
                        ? offsets
                        : definesTransactions ? transactions : null));
    task.start(settings);
  }

  private Runnable startStandby(AbstractConfig unused, int taskIndex) {
    standbyCalls.add("start " + taskIndex);
    return () -> standbyCalls.add("stop");
  }

  private void pollUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      pollOnce();
    }
  }

  private List<SourceRecord> pollOnce() throws InterruptedException {
    transactionCalls.clear();
    List<SourceRecord> records = task.poll();
    assertThat(transactionCalls).hasSize(definesTransactions ? 1 : 0);
    boolean isAborted = transactionCalls.contains("abortTransaction");
    topic.appendRecords(records, record -> !isAborted && commitsRecord.test(record));
    if (commitsOffsets || isAborted) {
      records.forEach(
          record -> storedOffsets.put(record.sourcePartition(), Map.copyOf(record.sourceOffset())));
    }
    return records;
  }

  private boolean hasStoredOffset(long offset) {
    return Long.valueOf(offset)
        .equals(storedOffsets.getOrDefault(SHARD, Map.of()).get("next_offset"));
  }

  private List<Long> listTopicOffsets() {
    return topic.listCommittedRecords().stream()
        .map(HeadstartSourceTaskTest::getScoreOffset)
        .toList();
  }

  private static long getScoreOffset(SourceRecord record) {
    return Long.parseLong(
        new String((byte[]) record.value(), UTF_8).replaceFirst(".*\"offset\":(\\d+).*", "$1"));
  }

  /** The record at each offset was received at 1000 plus that offset. */
  private void streamScores(HttpExchange exchange) throws IOException {
    String from = getParameter(exchange, "from");
    if (from.contains(":") && Long.parseLong(from.split("[:@]", -1)[1]) < earliestOffset) {
      sendReply(exchange, 410, "{\"detail\":\"expired " + from + "\"}");
      return;
    }
    if (hasReusedOffsets && from.contains("@")) {
      sendReply(exchange, 409, "{\"detail\":\"reused after " + from + "\"}");
      return;
    }
    long offset =
        switch (from) {
          case "earliest" -> 0;
          case "latest" -> endOffset;
          default -> Long.parseLong(from.split("[:@]", -1)[1]);
        };
    exchange
        .getResponseHeaders()
        .add("Headstart-Resume-From", "0:" + offset + "@" + (999 + offset));
    if (isOtherTenantsOffset.test(Long.MAX_VALUE)) {
      exchange.getResponseHeaders().add("Headstart-Filtered", "true");
    }
    sendLines(
        exchange,
        offset,
        next ->
            isOtherTenantsOffset.test(next)
                ? "{\"position\":\"0:%d\",\"resume_from\":\"0:%d@%d\"}\n"
                    .formatted(next + 1, next + 1, 1000 + next)
                : "{\"shard\":0,\"offset\":%d,\"received_ms\":%d,\"match\":\"m1\",\"text\":\"\",\"key_sequence\":1}\n"
                    .formatted(next, 1000 + next));
  }

  private void sendLines(HttpExchange exchange, long firstOffset, LongFunction<String> formatLine)
      throws IOException {
    long offset = firstOffset;
    exchange.sendResponseHeaders(200, 0);
    try (exchange) {
      while (offset <= lastOffsetOfStream) {
        StringBuilder lines = new StringBuilder("\n");
        for (; offset < endOffset; offset++) {
          lines.append(formatLine.apply(offset));
        }
        exchange.getResponseBody().write(lines.toString().getBytes(UTF_8));
        exchange.getResponseBody().flush();
        Thread.sleep(50);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** The correction of each offset has 100 times that offset as its id. */
  private void streamCorrections(HttpExchange exchange) throws IOException {
    String from = getParameter(exchange, "from");
    long position = from.equals("earliest") ? 0 : Long.parseLong(from.substring("0:".length()));
    if (hasReusedOffsets && position > 0) {
      sendReply(exchange, 409, "{\"detail\":\"" + from + " is lost, resume from 0:0\"}");
      return;
    }
    exchange.getResponseHeaders().add("Headstart-Resume-From", "0:" + position);
    sendLines(
        exchange,
        (position + 99) / 100,
        offset ->
            "{\"shard\":0,\"offset\":%d,\"correction_id\":%d,\"match\":\"m1\",\"score\":0.5,\"model\":\"m:1\"}\n"
                .formatted(offset, 100 * offset));
  }

  /** Each of 30 matches has one row, at 1000 ms. */
  private void answerMatches(HttpExchange exchange) throws IOException {
    if (!exchange.getRequestURI().getPath().endsWith("/series")) {
      sendReply(
          exchange,
          200,
          IntStream.range(0, 30)
              .mapToObj(index -> "{\"match\":\"m" + index + "\"}")
              .collect(joining(",", "{\"matches\":[", "]}")));
      return;
    }
    if (Long.parseLong(getParameter(exchange, "to_ms"))
        > System.currentTimeMillis() / 1000 * 1000) {
      unfinishedSecondReads.add(exchange.getRequestURI().toString());
    }
    sendReply(
        exchange,
        200,
        (getParameter(exchange, "by").equals("tag:team") ? "{\"tag\":\"home\"," : "{")
            + "\"start_ms\":1000,\"count\":1,\"mean_score\":0,\"positive_count\":0,\"negative_count\":0}\n"
            + SeriesRow.END_MARKER
            + "\n");
  }

  private static String getParameter(HttpExchange exchange, String name) {
    return exchange.getRequestURI().getQuery().replaceFirst(".*\\b" + name + "=([^&]*).*", "$1");
  }

  private static void sendReply(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
