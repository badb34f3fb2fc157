package dev.headstart.broker.shard.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.broker.http.TestServer;
import dev.headstart.broker.output.OutputRoutes;
import dev.headstart.broker.shard.ReadRequest;
import dev.headstart.broker.shard.ShardPosition;
import dev.headstart.broker.shard.ShardService;
import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.broker.shard.replica.RestorableShard.Output;
import dev.headstart.broker.shard.state.FileRepairer;
import dev.headstart.client.ClientConfig;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.ParallelConsumer;
import dev.headstart.client.RequestRejectedException;
import dev.headstart.client.ScoreConsumer;
import dev.headstart.client.ScoreSource;
import dev.headstart.client.ScoredMessage;
import dev.headstart.client.Stripe;
import dev.headstart.client.Subscription;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.record.BlockFrameDecoder;
import dev.headstart.core.record.BlockFrameEncoder;
import dev.headstart.core.record.StoredRecords;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The Java client's stripes, through HTTP, on one real shard state. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StripedReadTest {
  private static final int BLOCK = 16_384;

  private final TestServer server = new TestServer(HeadstartConfig.DEFAULTS);
  private final ReadExecutors executors = new ReadExecutors();
  private final AtomicLong readCount = new AtomicLong();
  private final AtomicInteger failingReadCount = new AtomicInteger();
  private RestorableShard shard;
  private ReplicaReader reader;
  private HeadstartClient client;

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    shard = new RestorableShard(directory);
    reader =
        new ReplicaReader(
            shard.getState(), new FileRepairer(name -> completedFuture(null)), executors);
    OutputRoutes.registerRoutes(
        server.router, HeadstartConfig.DEFAULTS.limits(), createService(), server.meters);
    List<URI> urls = List.of(server.getUrl());
    client =
        HeadstartClient.connect(
            ClientConfig.of(urls)
                .withBrokers(urls, false)
                .withAttemptTimeout(Duration.ofSeconds(30)));
  }

  @AfterEach
  void stopServer() {
    client.close();
    server.close();
    executors.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5})
  void readsEveryRecordOnceAndInOrderWithoutReadingOtherStripes(int stripeCount) throws Exception {
    saveMessages(3 * BLOCK + 500);

    try (ParallelConsumer consumer = openBounded("0:100", stripeCount)) {
      assertThat(readToEnd(consumer)).isEqualTo(shard.readRecords(100));
      assertThat(consumer.getNextOffsets()).isEqualTo(Map.of(0, shard.getEndOffset()));
    }
    // The request that fixes the start may read the last stripe too.
    assertThat(readCount.get()).isLessThanOrEqualTo(2L * shard.getEndOffset());
  }

  @Test
  void oneStripeReadsOnlyItsOwnBlocks() throws Exception {
    saveMessages(4 * BLOCK + 500);
    Subscription subscription =
        Subscription.startFrom("earliest").withFollow(false).withStripe(new Stripe(1, 4, BLOCK));

    try (ScoreConsumer consumer = client.openConsumer(subscription)) {
      assertThat(readToEnd(consumer)).isEqualTo(shard.readRecords(0).subList(BLOCK, 2 * BLOCK));
      assertThat(consumer.getNextOffsets()).isEqualTo(Map.of(0, shard.getEndOffset()));
    }
    assertThat(readCount.get()).isEqualTo(BLOCK + 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, BLOCK - 1, BLOCK, BLOCK + 1, 2 * BLOCK + 7})
  void continuesAfterGapsAndGivesOnlyValidPositions(int countBeforeGap) throws Exception {
    saveMessages(countBeforeGap);
    shard.applyEntry(1000, shard.createGap());
    saveMessages(BLOCK + 300);
    shard.applyEntry(0, shard.createGap());

    List<Output> outputs = new ArrayList<>();
    try (ParallelConsumer consumer = openBounded("0:0", 3)) {
      while (!consumer.isFinished()) {
        outputs.addAll(toOutputs(consumer.pollMessages()));
        assertThat(shard.checkOffset(consumer.getNextOffsets().get(0)).isLost()).isFalse();
      }
      assertThat(consumer.getMissingRanges()).isNotEmpty();
    }

    assertThat(outputs).isEqualTo(shard.readRecords(0));
  }

  @Test
  void endsABlockResponseAtAGapAndStartsTheNextAfterIt() throws Exception {
    saveMessages(3);
    shard.applyEntry(1000, shard.createGap());
    saveMessages(1);
    String target = "/v1/scores?follow=false&stripe=0/2&from=0:";
    String accept = BlockFrameEncoder.MEDIA_TYPE;

    ByteBuffer body =
        ByteBuffer.wrap(server.openStream(target + 2, "Accept", accept).body().readAllBytes());
    assertThat(body.getInt()).isEqualTo(body.remaining());
    List<Output> outputs = new ArrayList<>();
    RestorableShard.addOutputs(
        ((BlockFrameDecoder.Records) new BlockFrameDecoder().decodeFrame(body)).cursor(), outputs);
    assertThat(outputs).containsExactly(new Output(2, "text 2"));
    assertThat(
            server
                .sendGet(target + 3, "Accept", accept)
                .headers()
                .firstValue("Headstart-Resume-From"))
        .hasValueSatisfying(
            position ->
                assertThat(position)
                    .startsWith("0:" + shard.getState().getTimeline().toOffset(3) + "@"));
  }

  @Test
  void followsNewRecordsThroughFailedReadsAndResumesWithEitherConsumer() throws Exception {
    List<Output> outputs = new ArrayList<>();
    String position;
    try (ParallelConsumer consumer =
        client.openParallelConsumer(Subscription.startFrom("latest"), 3)) {
      for (int count : List.of(10, BLOCK - 10, 1, 2 * BLOCK)) {
        failingReadCount.set(1);
        saveMessages(count);
        while (outputs.size() < Math.min(shard.getEndOffset(), 2 * BLOCK)) {
          outputs.addAll(toOutputs(consumer.pollMessages()));
        }
      }
      position = consumer.formatPosition();
    }
    try (ScoreConsumer consumer =
        client.openConsumer(Subscription.startFrom(position).withFollow(false))) {
      outputs.addAll(readToEnd(consumer));
    }

    assertThat(position).contains("@");
    assertThat(outputs).isEqualTo(shard.readRecords(0));
  }

  @Test
  void advancesItsPositionPastFilteredRecords() throws Exception {
    saveMessages(BLOCK + 500);

    try (ParallelConsumer consumer =
        client.openParallelConsumer(Subscription.startFrom("earliest").withMatch("other"), 3)) {
      while (consumer.getNextOffsets().get(0) < shard.getEndOffset()) {
        assertThat(consumer.pollMessages()).isEmpty();
      }
    }
    server.waitForGauge("headstart.output.consumers", 0);
  }

  @Test
  void reportsAnInvalidStartOrStripeCount() {
    assertThatThrownBy(() -> openBounded("0:5", 2)).isInstanceOf(RequestRejectedException.class);
    assertThatThrownBy(() -> openBounded("earliest", 0)).hasMessageContaining("COUNT");
  }

  private ParallelConsumer openBounded(String from, int stripeCount) throws IOException {
    return client.openParallelConsumer(Subscription.startFrom(from).withFollow(false), stripeCount);
  }

  /** Neither chunks nor score runs align with the stripes. */
  private void saveMessages(int count) throws IOException {
    for (int savedCount = 0; savedCount < count; savedCount += 3000) {
      shard.saveMessages(Math.min(3000, count - savedCount));
      reader.wakeWaiters();
    }
  }

  private static List<Output> readToEnd(ScoreSource consumer) throws IOException {
    List<Output> outputs = new ArrayList<>();
    while (!consumer.isFinished()) {
      outputs.addAll(toOutputs(consumer.pollMessages()));
    }
    return outputs;
  }

  private static List<Output> toOutputs(List<ScoredMessage> messages) {
    return messages.stream().map(message -> new Output(message.offset(), message.text())).toList();
  }

  private ShardService createService() {
    return (ShardService)
        Proxy.newProxyInstance(
            ShardService.class.getClassLoader(),
            new Class<?>[] {ShardService.class},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "getShardCount" -> 1;
                  case "checkPosition" ->
                      completedFuture(shard.checkPosition((ShardPosition) arguments[1]));
                  case "findMatchGaps" -> completedFuture(List.of());
                  case "read", "readSelectively" -> readRecords((ReadRequest) arguments[1]);
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }

  private CompletableFuture<StoredRecords> readRecords(ReadRequest request) {
    if (failingReadCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0) {
      return failedFuture(new ShardUnavailableException("the leader has failed"));
    }
    return reader
        .read(request)
        .thenApply(
            records -> {
              assertThat(records.isExpired()).isFalse();
              readCount.addAndGet(records.nextOffset() - records.firstOffset());
              return records;
            });
  }
}
