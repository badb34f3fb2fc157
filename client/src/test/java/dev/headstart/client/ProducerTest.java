package dev.headstart.client;

import static dev.headstart.client.StubBroker.ACCEPTED;
import static dev.headstart.client.StubBroker.createConfig;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ProducerTest {
  @Test
  void sendsEveryMessageOnceAndInOrder() throws IOException {
    try (StubBroker broker = new StubBroker(ACCEPTED);
        HeadstartClient client = HeadstartClient.connect(createConfig(broker))) {
      List<CompletableFuture<Void>> acknowledgements = new ArrayList<>();
      try (Producer producer = client.createProducer()) {
        for (int index = 0; index < 2000; index++) {
          acknowledgements.add(producer.sendMessage(Message.of("m", null, "é\n" + index)));
        }
      }
      for (CompletableFuture<Void> acknowledgement : acknowledgements) {
        assertThat(acknowledgement).succeedsWithin(Duration.ofSeconds(30));
      }
      assertThat(
              broker.requests.stream()
                  .flatMap(request -> request.split(" ", 2)[1].lines())
                  .toList())
          .isEqualTo(
              IntStream.range(0, 2000)
                  .mapToObj(index -> "{\"match\":\"m\",\"text\":\"é\\n" + index + "\"}")
                  .toList());
    }
  }

  @Test
  void sendsNothingAfterARejectedBatch() throws IOException {
    try (StubBroker broker = new StubBroker(ACCEPTED, StubBroker.replyWith(400, "{}"), ACCEPTED);
        HeadstartClient client = HeadstartClient.connect(createConfig(broker))) {
      Producer producer = client.createProducer();
      producer.sendLines(createLines(4 * BatchSizer.INITIAL_LINE_LIMIT));
      assertThatThrownBy(producer::close).isInstanceOf(RequestRejectedException.class);
      assertThat(producer.getProgress())
          .isEqualTo(new Producer.Progress(BatchSizer.INITIAL_LINE_LIMIT, 1, 0));
      assertThat(broker.requests).hasSize(2);
    }
  }

  /** A 409 for the empty batch means that the first attempt has registered the sequence since. */
  @ParameterizedTest
  @ValueSource(ints = {200, 409})
  void continuesAfterAKeyLimitThatFollowsAnUnknownOutcome(int emptyBatchStatus) throws IOException {
    StubBroker.Reply keyLimit =
        StubBroker.replyWith(413, "{\"limit\":\"storage.max_keys_per_shard\",\"lines\":[1]}");
    try (StubBroker broker =
            new StubBroker(
                StubBroker.replyWith(503, ""),
                keyLimit,
                StubBroker.REFUSED,
                keyLimit,
                StubBroker.replyWith(emptyBatchStatus, "{\"accepted\":0}"),
                ACCEPTED);
        HeadstartClient client = HeadstartClient.connect(createConfig(broker));
        Producer producer = client.createProducer()) {
      CompletableFuture<Void> first = producer.sendMessage(Message.of("m", "new", "goal"));
      producer.flush();

      assertThat(producer.sendMessage(Message.of("m", null, "goal")))
          .succeedsWithin(Duration.ofSeconds(30));
      assertThat(first.isCompletedExceptionally()).isEqualTo(emptyBatchStatus == 200);
      assertThat(broker.requests.get(4)).endsWith("/batches/1 ");
      assertThat(broker.requests.lastIndexOf(broker.requests.get(0)))
          .isEqualTo(emptyBatchStatus == 200 ? 3 : 5);
    }
  }

  @Test
  void blocksTheCallerWhileItsQueueIsFull() throws Exception {
    CountDownLatch release = new CountDownLatch(1);
    ExecutorService caller = Executors.newSingleThreadExecutor();
    try (StubBroker broker =
            new StubBroker(
                exchange -> {
                  release.await();
                  ACCEPTED.writeTo(exchange);
                });
        HeadstartClient client = HeadstartClient.connect(createConfig(broker));
        Producer producer = client.createProducer()) {
      Future<?> sending =
          caller.submit(
              () -> {
                producer.sendLines(createLines(Producer.MIN_QUEUE_CAPACITY_LINES + 1));
                return null;
              });
      assertThatThrownBy(() -> sending.get(500, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);
      release.countDown();
      sending.get();
    } finally {
      caller.shutdownNow();
    }
  }

  /** The broker accepts at most 500 lines, so each larger batch proves that the limit grew. */
  @ParameterizedTest
  @ValueSource(ints = {413, 429})
  void splitsAGrownBatchThatTheBrokerDoesNotAccept(int status) throws IOException {
    List<String> expectedLines = IntStream.range(0, 20_000).mapToObj(String::valueOf).toList();
    List<String> savedLines = new CopyOnWriteArrayList<>();
    AtomicInteger largeBatchCount = new AtomicInteger();
    AtomicReference<StubBroker> self = new AtomicReference<>();
    StubBroker.Reply reply =
        exchange -> {
          List<String> requests = self.get().requests;
          List<String> lines = requests.get(requests.size() - 1).split(" ", 2)[1].lines().toList();
          if (lines.size() > BatchSizer.INITIAL_LINE_LIMIT) {
            largeBatchCount.incrementAndGet();
            StubBroker.replyWith(status, "{}").writeTo(exchange);
          } else {
            savedLines.addAll(lines);
            ACCEPTED.writeTo(exchange);
          }
        };
    try (StubBroker broker = new StubBroker(reply);
        HeadstartClient client = HeadstartClient.connect(createConfig(broker));
        Producer producer = client.createProducer()) {
      self.set(broker);
      producer.sendLines(expectedLines.stream().map(line -> line.getBytes(UTF_8)).toList());
    }
    assertThat(savedLines).isEqualTo(expectedLines);
    assertThat(largeBatchCount.get()).isBetween(1, status == 413 ? 1 : 40);
  }

  @Test
  void adaptsTheBatchLimitToTheAcknowledgementTime() {
    BatchSizer sizer = new BatchSizer();
    PendingBatch batch = new PendingBatch();
    sizer.recordSave(batch, 0);
    assertThat(sizer.getLineLimit()).isEqualTo(500);
    createLines(32_000).forEach(line -> batch.addLine(new PendingBatch.Line(0, line, null)));
    IntStream.range(0, 10).forEach(unused -> sizer.recordSave(batch, 0));
    assertThat(sizer.getLineLimit()).isEqualTo(32_000);
    sizer.recordSave(batch, TimeUnit.SECONDS.toNanos(1));
    assertThat(sizer.getLineLimit()).isEqualTo(16_000);
  }

  private static List<byte[]> createLines(int count) {
    return Collections.nCopies(count, "{}".getBytes(UTF_8));
  }
}
