package dev.headstart.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.connect.SinkHarness.Reply;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The task has no dead-letter topic, unless a test adds one. */
@Timeout(60)
class HeadstartSinkTaskTest {
  private static final TopicPartition BURSTING = new TopicPartition("messages", 0);
  private static final TopicPartition QUIET = new TopicPartition("messages", 1);
  private static final TopicPartition EVENTS = new TopicPartition("events", 0);
  private static final String EVENT = "{\"match\":\"m1\",\"event\":\"goal\"}";
  private static final Reply REFUSAL = new Reply(429, "{\"retry_after_ms\": 10}");
  private static final Reply UNAVAILABLE = new Reply(503, "{}");

  private final List<Long> deadOffsets = new ArrayList<>();
  private SinkHarness harness;

  @BeforeEach
  void startServers() throws IOException {
    harness = new SinkHarness();
  }

  @AfterEach
  void stopServers() throws IOException {
    harness.stopServers();
  }

  @Test
  void marksExactlyTheRecordsThatWereRefusedBefore() throws InterruptedException {
    List<String> refusedLines = new CopyOnWriteArrayList<>();
    List<String> markedLines = new CopyOnWriteArrayList<>();
    harness.interceptor =
        (path, body) -> {
          if (body.isEmpty() || !path.contains("/batches/")) {
            return null;
          } else if (refusedLines.isEmpty()) {
            refusedLines.addAll(body.lines().toList());
            return new Reply(429, "{\"retry_after_ms\": 1, \"refused_ms\": 77}");
          } else if (harness.requestTargets.stream()
              .filter(target -> URI.create(target).getPath().equals(path))
              .anyMatch(target -> target.contains("refused_ms=77"))) {
            markedLines.addAll(body.lines().toList());
          }
          return null;
        };
    harness.appendRecords(QUIET, createMessages(0, 3000));
    harness.startTask();

    waitForCommit(QUIET);

    assertThat(markedLines).isNotEmpty().isEqualTo(refusedLines);
    assertThat(harness.savedLines).isEqualTo(createMessages(0, 3000));
  }

  @Test
  void pausesOnlyTheRefusedPartitionAndCommitsOnlySavedOffsets() throws InterruptedException {
    harness.interceptor =
        (path, body) -> !body.isEmpty() && path.contains(BURSTING.toString()) ? REFUSAL : null;
    harness.appendRecords(BURSTING, createMessages(0, 1));
    harness.appendRecords(QUIET, createMessages(1, 2));
    harness.startTask();
    harness.pollUntil(
        () -> !harness.pausedPartitions.isEmpty() && harness.getCommittedOffset(QUIET) == 1);
    assertThat(harness.pausedPartitions).containsExactly(BURSTING);
    assertThat(harness.getCommittedOffset(BURSTING)).isZero();

    harness.interceptor = (path, body) -> null;
    harness.pollUntil(
        () -> harness.pausedPartitions.isEmpty() && harness.getCommittedOffset(BURSTING) == 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", SinkHarness.TOMBSTONE, "invalid", "\uFEFF"})
  void failsAtAnInvalidRecordAndSavesNothingAfterIt(String value) throws InterruptedException {
    // With errors.log.enable, Connect has a reporter that only logs.
    harness.reporter = (record, error) -> SinkHarness.createPendingWrite();
    harness.appendRecords(QUIET, createMessages(0, 7));
    harness.appendRecords(QUIET, List.of(value));
    harness.appendRecords(QUIET, createMessages(7, 15));
    harness.startTask();

    assertThatThrownBy(() -> waitForCommit(QUIET))
        .hasMessageContainingAll("messages-1", "offset 7", "errors.deadletterqueue.topic.name");
    harness.stopTask();
    assertThat(harness.getCommittedOffset(QUIET)).isEqualTo(7);
    assertThat(harness.savedLines).isEqualTo(createMessages(0, 7));

    harness.committedOffsets.put(QUIET, new OffsetAndMetadata(8));
    forwardRecords(QUIET, List.of());
    assertThat(harness.savedLines).isEqualTo(createMessages(0, 15));
  }

  @Test
  void treatsARecordOfAnotherTenantAsInvalid() throws InterruptedException {
    harness.invalidLineStatus = 403;

    failsAtAnInvalidRecordAndSavesNothingAfterIt("invalid");
  }

  @Test
  void failsIfADeadLetterIsRejectedAtOnceAndCanSkipItsRecord() throws InterruptedException {
    addDeadLetterTopic();
    harness.reporter = (record, error) -> CompletableFuture.completedFuture(null);
    harness.appendRecords(QUIET, List.of("invalid"));
    harness.appendRecords(QUIET, createMessages(0, 7));
    harness.startTask();

    assertThatThrownBy(() -> waitForCommit(QUIET))
        .hasMessageContainingAll("offset 0", "max.request.size");
    harness.stopTask();
    assertThat(harness.getCommittedOffset(QUIET)).isZero();

    harness.committedOffsets.put(QUIET, new OffsetAndMetadata(1));
    forwardRecords(QUIET, createMessages(7, 8));
    assertThat(harness.savedLines).isEqualTo(createMessages(0, 8));
  }

  @Test
  void failsIfA400NamesALineOutsideTheBatch() {
    addDeadLetterTopic();
    harness.interceptor =
        (path, body) ->
            body.contains("text")
                ? new Reply(400, "{\"detail\":\"wrong line\",\"lines\":[2]}")
                : null;

    assertThatThrownBy(() -> forwardRecords(QUIET, createMessages(0, 1)))
        .hasMessageContaining("wrong line");
    assertThat(deadOffsets).isEmpty();
  }

  @Test
  void commitsTheBatchInFlightAndItsDeadLettersWhenItStops() throws InterruptedException {
    addDeadLetterTopic();
    CompletableFuture<Void> arrival = new CompletableFuture<>();
    CompletableFuture<Reply> release = new CompletableFuture<>();
    harness.interceptor =
        (path, body) -> {
          if (!body.contains("text")) {
            return null;
          }
          arrival.complete(null);
          return release.join();
        };
    harness.appendRecords(QUIET, List.of(""));
    harness.appendRecords(QUIET, createMessages(0, 7));
    harness.startTask();
    harness.pollUntil(arrival::isDone);

    harness.stopTask(() -> release.complete(null));

    assertThat(harness.savedLines).hasSize(7);
    assertThat(deadOffsets).containsExactly(0L);
    assertThat(harness.getCommittedOffset(QUIET)).isEqualTo(8);
    assertThat(harness.getLatestSequence("kafka:sink:messages-1:end")).isEqualTo(8);
  }

  @Test
  void commitsRecordsThatATransformationDrops() throws InterruptedException {
    harness.appendRecords(QUIET, createMessages(0, 1));
    forwardRecords(QUIET, Collections.nCopies(50, SinkHarness.FILTERED));
    assertThat(harness.getCommittedOffset(QUIET)).isEqualTo(51);

    forwardRecords(QUIET, createMessages(1, 2));
    assertThat(harness.savedLines).isEqualTo(createMessages(0, 2));
  }

  @Test
  void failsInsteadOfWaitingForRecordsThatTheLastBatchCannotHave() throws InterruptedException {
    forwardRecords(QUIET, createMessages(0, 16));
    harness.recreateTopic();
    harness.topicId = new Uuid(1, 1);
    harness.appendRecords(QUIET, createMessages(100, 120));

    assertThatThrownBy(() -> forwardRecords(QUIET, Collections.nCopies(50, SinkHarness.FILTERED)))
        .hasMessageContaining("differ from the batch");
  }

  @Test
  void failsAfterTheTopicIsRecreatedWithTheSameLastBatch() throws InterruptedException {
    forwardRecords(QUIET, createMessages(0, 4));
    forwardRecords(QUIET, createMessages(4, 5));
    harness.recreateTopic();
    harness.appendRecords(QUIET, createMessages(100, 104));

    assertThatThrownBy(() -> forwardRecords(QUIET, createMessages(4, 5)))
        .hasMessageContaining("the topic messages was recreated");
    harness.stopTask();

    harness.settings.put("headstart.producer.prefix", "second");
    forwardRecords(QUIET, List.of());
    assertThat(harness.savedLines).hasSize(10).containsAll(createMessages(100, 104));
  }

  @Test
  void failsWhenTheTopicIsRecreatedWhileItRuns() throws InterruptedException {
    harness.appendRecords(QUIET, createMessages(0, 4));
    harness.startTask();
    waitForCommit(QUIET);
    harness.recreateTopic();

    assertThatThrownBy(() -> harness.pollUntil(() -> false))
        .hasMessageContainingAll("the topic messages was recreated", "this topic only");
  }

  @Test
  void commitAtARevocationDiffersFromTheLastOne() throws InterruptedException {
    harness.appendRecords(QUIET, createMessages(0, 4));
    harness.startTask();
    waitForCommit(QUIET);
    OffsetAndMetadata lastCommit = harness.committedOffsets.get(QUIET);

    harness.stopTask();

    assertThat(harness.committedOffsets.get(QUIET))
        .isNotEqualTo(lastCommit)
        .extracting(OffsetAndMetadata::offset)
        .isEqualTo(4L);
  }

  @Test
  void failsAfterARestoreUntilTheOffsetIsSet() throws InterruptedException {
    harness.appendRecords(QUIET, createMessages(0, 4));
    harness.startTask();
    waitForCommit(QUIET);
    harness.timelineId = "restored";
    assertThatThrownBy(() -> harness.pollUntil(() -> false)).hasMessageContaining("was restored");
    harness.stopTask();

    assertThatThrownBy(() -> forwardRecords(QUIET, createMessages(4, 5)))
        .hasMessageContaining("was restored");
    harness.stopTask();
    assertThat(harness.committedOffsets.get(QUIET))
        .isEqualTo(new OffsetAndMetadata(4, "first 4 kafka:sink:messages-1:end "));

    harness.committedOffsets.put(QUIET, new OffsetAndMetadata(0));
    forwardRecords(QUIET, List.of());
    assertThat(harness.savedLines).isEqualTo(createMessages(0, 5));
    assertThat(harness.committedOffsets.get(QUIET))
        .isEqualTo(new OffsetAndMetadata(5, "restored 5 kafka:sink:messages-1:end "));
  }

  @ParameterizedTest
  @ValueSource(strings = {"messages", "events"})
  void registersNoSequenceAboveTheRecordsThatARestoreLost(String topic) throws Exception {
    TopicPartition partition = new TopicPartition(topic, 0);
    List<String> values =
        topic.equals("events") ? Collections.nCopies(5, EVENT) : createMessages(0, 5);
    harness.appendRecords(partition, values.subList(0, 4));
    harness.startTask();
    waitForCommit(partition);

    // As in a restore, the timeline id stays the same until the shards are available.
    harness.interceptor = (path, body) -> path.equals("/v1/timeline") ? null : UNAVAILABLE;
    harness.appendRecords(partition, values.subList(4, 5));
    long outageEndNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(3);
    harness.pollUntil(() -> System.nanoTime() > outageEndNs);
    harness.requestTargets.clear();
    harness.pollUntil(() -> hasRequest(".*messages-0/batches/.*|/v1/events"));
    // The periodic check of the timeline id loses the race against the retries.
    AtomicBoolean hasWrite = new AtomicBoolean();
    harness.interceptor =
        (path, body) -> {
          synchronized (hasWrite) {
            if (path.equals("/v1/timeline")) {
              return hasWrite.get() ? null : UNAVAILABLE;
            } else if (!hasWrite.getAndSet(true)) {
              harness.replaceCluster();
            }
            return null;
          }
        };
    assertThatThrownBy(() -> harness.pollUntil(() -> false)).hasMessageContaining("was restored");
    harness.stopTask();

    harness.committedOffsets.clear();
    forwardRecords(partition, List.of());
    assertThat(Set.copyOf(harness.savedLines)).hasSize(5);
  }

  @Test
  void failsEveryTaskAfterA410UntilTheOffsetIsSet() throws InterruptedException {
    forwardRecords(QUIET, createMessages(0, 4));
    harness.hasForgottenProducers = true;
    harness.interceptor = (path, body) -> body.isEmpty() ? null : UNAVAILABLE;

    assertThatThrownBy(() -> forwardRecords(QUIET, createMessages(4, 5)))
        .hasMessageContainingAll("messages-1", "HTTP 410");
    harness.stopTask();
    harness.interceptor = (path, body) -> null;
    assertThatThrownBy(() -> forwardRecords(QUIET, List.of()))
        .hasMessageContainingAll("messages-1", "HTTP 410");
    harness.stopTask();
    assertThat(harness.savedLines).isEqualTo(createMessages(0, 4));
    assertThat(harness.getCommittedOffset(QUIET)).isEqualTo(4);

    harness.committedOffsets.put(QUIET, new OffsetAndMetadata(4));
    forwardRecords(QUIET, List.of());
    assertThat(harness.savedLines).isEqualTo(createMessages(0, 5));
  }

  @Test
  void addsTheAgeToEveryAttempt() throws InterruptedException {
    harness.interceptor = (path, body) -> body.isEmpty() ? null : UNAVAILABLE;
    harness.appendRecords(QUIET, createMessages(0, 1));
    harness.startTask();

    harness.pollUntil(
        () ->
            hasRequest(".*messages-1/batches/1[?].*age_ms=\\d{4,}")
                && hasRequest(".*messages-1/batches/1[?].*age_ms=\\d{1,3}"));
    harness.interceptor = (path, body) -> null;
    waitForCommit(QUIET);

    assertThat(harness.savedLines).isEqualTo(createMessages(0, 1));
  }

  @Test
  void limitsTheRecordsOfAllPartitionsDuringAnOutage() throws InterruptedException {
    harness.interceptor = (path, body) -> new Reply(503, "{}");
    List<String> backlog = Collections.nCopies(20_000, createMessages(0, 1).get(0));
    IntStream.range(0, 200)
        .forEach(index -> harness.appendRecords(new TopicPartition("messages", index), backlog));
    harness.startTask();

    harness.pollUntil(
        () -> {
          long bufferedCount = harness.positions.values().stream().mapToLong(Long::longValue).sum();
          assertThat(bufferedCount).isLessThan(100_000);
          return harness.pausedPartitions.size() == 200;
        });
  }

  @Test
  void forwardsAQuietPartitionWhileRefusedOnesFillTheMemoryLimit() throws InterruptedException {
    Reply longRefusal = new Reply(429, "{\"retry_after_ms\": 600000}");
    harness.interceptor =
        (path, body) -> !body.isEmpty() && path.contains("burst-") ? longRefusal : null;
    List<String> backlog = Collections.nCopies(20_000, createMessages(0, 1).get(0));
    IntStream.range(0, 100)
        .forEach(index -> harness.appendRecords(new TopicPartition("burst", index), backlog));
    harness.appendRecords(QUIET, List.of());
    harness.startTask();
    harness.pollUntil(() -> harness.pausedPartitions.size() >= 100);
    assertThat(harness.pausedPartitions).doesNotContain(QUIET);

    harness.appendRecords(QUIET, createMessages(0, 1000));
    waitForCommit(QUIET);

    assertThat(harness.savedLines).isEqualTo(createMessages(0, 1000));
  }

  /** Kafka's consumer keeps a fetch for each paused partition that it has read. */
  @Test
  void readsALimitedNumberOfPartitionsDuringAnOutage() throws InterruptedException {
    harness.interceptor = (path, body) -> UNAVAILABLE;
    appendBacklogs(200);
    harness.startTask();

    harness.pollUntil(() -> harness.pausedPartitions.size() == 200);

    assertThat(harness.positions.values().stream().filter(position -> position > 0).count())
        .isLessThanOrEqualTo(128);
  }

  @Test
  @ExpectedToFail(
      value = "the task cannot tell a quiet partition from a backlog without fetching it",
      withExceptions = AssertionError.class)
  void keepsReadingAQuietPartitionBesideOver128Backlogs() throws InterruptedException {
    harness.interceptor = (path, body) -> UNAVAILABLE;
    appendBacklogs(200);
    harness.appendRecords(QUIET, List.of());
    harness.startTask();

    harness.pollUntil(() -> harness.pausedPartitions.size() >= 200);

    assertThat(harness.pausedPartitions).doesNotContain(QUIET);
  }

  private void appendBacklogs(int partitionCount) {
    List<String> backlog = Collections.nCopies(20_000, createMessages(0, 1).get(0));
    IntStream.range(0, partitionCount)
        .forEach(index -> harness.appendRecords(new TopicPartition("burst", index), backlog));
  }

  @Test
  void limitsTheFirstPollSoThatAnIdleTaskReportsItsFailure() {
    harness.startTask();

    assertThat(harness.pollTimeoutMs).isLessThan(1000);
  }

  @Test
  void acceptsLongNames() throws InterruptedException {
    harness.settings.put("name", "n".repeat(300));
    forwardRecords(EVENTS, List.of(EVENT, EVENT));
    forwardRecords(QUIET, createMessages(0, 1));

    assertThat(harness.savedLines).hasSize(3).doesNotHaveDuplicates();
  }

  @Test
  void skipsCommittedEventsAfterARewind() throws InterruptedException {
    forwardRecords(EVENTS, List.of(EVENT, EVENT));
    harness.committedOffsets.clear();
    forwardRecords(EVENTS, List.of(EVENT));

    assertThat(harness.savedLines).hasSize(3).doesNotHaveDuplicates();
  }

  @Test
  void skipsTheRecordsOfAnIdlePartitionAfterARewind() throws InterruptedException {
    forwardRecords(QUIET, createMessages(0, 4));
    forwardRecords(EVENTS, List.of(EVENT));
    harness.evictProducer("kafka:sink:messages-1");

    harness.committedOffsets.clear();
    forwardRecords(QUIET, createMessages(4, 5));
    forwardRecords(EVENTS, List.of());

    assertThat(harness.savedLines).hasSize(6).containsAll(createMessages(0, 5));
  }

  @Test
  void storesTheWatermarkThatItsPredecessorOnlyCommitted() throws InterruptedException {
    harness.interceptor = (path, body) -> path.endsWith(":end/batches/4") ? UNAVAILABLE : null;
    forwardRecords(QUIET, createMessages(0, 4));
    harness.interceptor = (path, body) -> null;

    harness.startTask();
    String watermarkId = "kafka:sink:messages-1:end";
    harness.pollUntil(() -> harness.getLatestSequence(watermarkId) == 4);
    harness.stopTask();
    harness.evictProducer("kafka:sink:messages-1");

    harness.committedOffsets.clear();
    forwardRecords(QUIET, createMessages(4, 5));

    assertThat(harness.savedLines).isEqualTo(createMessages(0, 5));
  }

  @Test
  void resendsRecordsIfThePrefixChangesBeforeTheRewind() throws InterruptedException {
    forwardRecords(QUIET, createMessages(0, 4));
    harness.settings.put("headstart.producer.prefix", "other");
    forwardRecords(EVENTS, List.of(EVENT));

    harness.committedOffsets.remove(QUIET);
    forwardRecords(QUIET, List.of());

    assertThat(harness.savedLines).hasSize(9);
  }

  @Test
  void adaptsItsTimeoutAndBatchSizeToSlowSaves() throws InterruptedException {
    List<String> bodies = new CopyOnWriteArrayList<>();
    harness.interceptor =
        (path, body) -> {
          if (!body.contains("text")) {
            return null;
          }
          bodies.add(body);
          return new CompletableFuture<Reply>()
              .completeOnTimeout(null, 1100, TimeUnit.MILLISECONDS)
              .join();
        };

    forwardRecords(QUIET, createMessages(0, 512 + 256 + 128));

    assertThat(bodies.stream().dropWhile(bodies.get(0)::equals).map(body -> body.lines().count()))
        .containsExactly(256L, 128L);
  }

  @Test
  void writesARecordAboveTheBodyLimitToTheDeadLetterTopic() throws InterruptedException {
    addDeadLetterTopic();
    harness.interceptor =
        (path, body) ->
            body.length() > 1000 ? new Reply(413, "{\"limit\":\"limits.max_body_size\"}") : null;
    harness.appendRecords(QUIET, createMessages(0, 1));
    harness.appendRecords(
        QUIET, List.of("{\"match\":\"m1\",\"text\":\"" + "x".repeat(1000) + "\"}"));

    forwardRecords(QUIET, createMessages(1, 2));

    assertThat(harness.savedLines).isEqualTo(createMessages(0, 2));
    assertThat(deadOffsets).containsExactly(1L);
  }

  @Test
  void keepsTheTextOfAnEventsIdentifiers() throws InterruptedException {
    addDeadLetterTopic();
    String numbers = "{\"match\":12345678.0,\"event\":\"goal\",\"player\":1.10,\"id\":1.50}";

    forwardRecords(
        EVENTS, List.of(numbers, "{\"id\":null,\"match\":\"q\\uD83D\"}", "[]", "{} {}", "{", ""));

    assertThat(harness.savedLines)
        .containsExactly(numbers, "{\"match\":\"q\\uD83D\",\"id\":\"kafka:sink:events-0:1:null\"}");
    assertThat(deadOffsets).containsExactly(2L, 3L, 4L, 5L);
  }

  @Test
  void commitsTheOtherPartitionsWhenARebuildFails() throws InterruptedException {
    forwardRecords(QUIET, createMessages(0, 4));
    harness.committedOffsets.put(QUIET, new OffsetAndMetadata(2));
    CompletableFuture<Reply> rebuildReply = new CompletableFuture<>();
    CompletableFuture<Reply> saveReply = new CompletableFuture<>();
    harness.interceptor =
        (path, body) ->
            body.isEmpty()
                ? null
                : (path.contains(QUIET.toString()) ? rebuildReply : saveReply).join();
    harness.appendRecords(BURSTING, createMessages(4, 8));
    harness.requestTargets.clear();
    harness.startTask();
    harness.pollUntil(() -> hasRequest(".*messages-1/batches/1([?].*)?"));
    saveReply.complete(null);
    harness.pollUntil(() -> harness.savedLines.size() == 8);
    rebuildReply.complete(new Reply(409, "{\"latest_sequence\":1}"));

    assertThatThrownBy(() -> harness.pollUntil(() -> false))
        .hasMessageContaining("differ from the batch");
    harness.stopTask();

    assertThat(harness.getCommittedOffset(QUIET)).isEqualTo(2);
    assertThat(harness.getCommittedOffset(BURSTING)).isEqualTo(4);
  }

  @Test
  void forwardsAPartitionThatConnectDidNotOpen() throws InterruptedException {
    harness.appendRecords(QUIET, createMessages(0, 4));
    harness.startTaskWithoutOpening();
    waitForCommit(QUIET);

    assertThat(harness.savedLines).isEqualTo(createMessages(0, 4));
  }

  private boolean hasRequest(String targetPattern) {
    return harness.requestTargets.stream().anyMatch(target -> target.matches(targetPattern));
  }

  private void addDeadLetterTopic() {
    harness.settings.put("errors.deadletterqueue.topic.name", "dead-letters");
    harness.reporter =
        (record, error) -> {
          deadOffsets.add(record.kafkaOffset());
          return SinkHarness.createPendingWrite();
        };
  }

  /** Appends {@code values}, and runs a new task until it has committed the partition's end. */
  private void forwardRecords(TopicPartition partition, List<String> values)
      throws InterruptedException {
    harness.appendRecords(partition, values);
    harness.startTask();
    waitForCommit(partition);
    harness.stopTask();
  }

  private void waitForCommit(TopicPartition partition) throws InterruptedException {
    harness.pollUntil(
        () -> harness.getCommittedOffset(partition) == harness.fetchEndOffset(partition));
  }

  private static List<String> createMessages(int startIndex, int endIndex) {
    return IntStream.range(startIndex, endIndex)
        .mapToObj(index -> "{\"match\":\"m1\",\"text\":\"" + index + "\"}")
        .toList();
  }
}
