package dev.headstart.client;

import static dev.headstart.client.StubBroker.createConfig;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.core.record.MissingRange;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class ScoreConsumerTest {
  private static final Subscription EARLIEST = Subscription.startFrom("earliest");
  private static final StubBroker.Reply END = exchange -> {};
  private static final StubBroker.Reply DISCONNECT =
      exchange -> {
        throw new IOException("scripted disconnect");
      };

  @Test
  void resumesOnAnotherBrokerAfterSilenceInMidLine() throws IOException {
    try (StubBroker frozen =
            new StubBroker(
                streamBody("0:5,1:9", "", formatRecords(5) + "{\"sha", StubBroker.SILENCE));
        StubBroker healthy =
            new StubBroker(streamBody("0:6,1:9", "", formatRecords(6, 7), StubBroker.SILENCE));
        HeadstartClient client =
            HeadstartClient.connect(
                createConfig(frozen, healthy).withAttemptTimeout(Duration.ofSeconds(5)));
        ScoreConsumer consumer =
            client.openConsumer(Subscription.startFrom("latest"), List.of(frozen.getUrl()))) {
      assertThat(readOffsets(consumer, 3)).containsExactly(5L, 6L, 7L);
      assertThat(healthy.requests).containsExactly("/v1/scores?from=0:6,1:9 ");
      assertThat(consumer.formatPosition()).isEqualTo("0:8,1:9");
    }
  }

  @Test
  void leavesABrokerThatStillAnswersButIsNotReady() throws IOException {
    StubBroker.Reply keepAlives =
        exchange -> {
          while (true) {
            exchange.getResponseBody().write('\n');
            exchange.getResponseBody().flush();
            Thread.sleep(20);
          }
        };
    try (StubBroker lagging =
            new StubBroker(answerDiscovery(streamBody("0:0", "", formatRecords(0), keepAlives)));
        StubBroker healthy =
            new StubBroker(
                answerDiscovery(streamBody("0:1", "", formatRecords(1), StubBroker.SILENCE)));
        HeadstartClient client =
            HeadstartClient.connect(
                createConfig(lagging)
                    .withBrokers(List.of(lagging.getUrl(), healthy.getUrl()), true));
        ScoreConsumer consumer = client.openConsumer(EARLIEST, List.of(lagging.getUrl()))) {
      assertThat(readOffsets(consumer, 1)).containsExactly(0L);
      healthy.ready = true;
      assertThat(readOffsets(consumer, 1)).containsExactly(1L);
    }
  }

  @Test
  void leavesASlowBrokerWithoutMarkingItAsFailed() throws IOException {
    Subscription shard = Subscription.startShardAt(0, 0);
    for (Subscription subscription :
        List.of(shard, shard.withStripe(new Stripe(0, 2)), shard.withMatch("m"))) {
      try (StubBroker slow = new StubBroker(streamRecords(20));
          StubBroker fast = new StubBroker(streamRecords(1));
          HeadstartClient client = HeadstartClient.connect(createConfig(slow, fast));
          ScoreConsumer consumer = client.openConsumer(subscription, List.of(slow.getUrl()))) {
        // Only the fast broker reports the true end offset; the slow one's stays at 0.
        fast.recordsPerPoll = 50;
        String resumePosition = "";
        while (fast.requests.isEmpty()) {
          resumePosition = consumer.formatPosition();
          consumer.pollMessages();
        }
        assertThat(fast.requests)
            .containsExactly(subscription.formatTarget("X").replace("X", resumePosition) + " ");
        assertThat(client.getFailedAttemptCount()).isZero();
        client.openConsumer(subscription, List.of(slow.getUrl())).close();
        assertThat(slow.requests).hasSize(2);
      }
    }
  }

  @Test
  void requestsCompressionWhenASecondStreamIsSlow() throws IOException {
    List<String> encodings = new CopyOnWriteArrayList<>();
    StubBroker.Reply slowStream = recordEncodings(encodings, streamRecords(20));
    try (StubBroker first = new StubBroker(slowStream);
        StubBroker second = new StubBroker(slowStream);
        HeadstartClient client = HeadstartClient.connect(createConfig(first, second));
        ScoreConsumer consumer = client.openConsumer(Subscription.startShardAt(0, 0))) {
      first.recordsPerPoll = 50;
      while (encodings.size() < 3) {
        consumer.pollMessages();
      }
      assertThat(encodings).containsExactly("identity", "identity", "zstd");
    }
  }

  /** The second case is a link whose queue delays each poll by half of the attempt timeout. */
  @ParameterizedTest
  @CsvSource({"30000, 0", "4000, 2000"})
  void requestsCompressionWhenTheOnlyUrlIsSlow(long attemptTimeoutMs, long pollDelayMs)
      throws IOException {
    List<String> encodings = new CopyOnWriteArrayList<>();
    try (StubBroker proxy = new StubBroker(recordEncodings(encodings, streamRecords(20)));
        HeadstartClient client =
            HeadstartClient.connect(
                createConfig(proxy).withAttemptTimeout(Duration.ofMillis(attemptTimeoutMs)));
        ScoreConsumer consumer = client.openConsumer(Subscription.startShardAt(0, 0))) {
      proxy.pollDelayMs = pollDelayMs;
      proxy.recordsPerPoll = 10_000;
      while (encodings.size() < 2 && consumer.getNextOffsets().get(0) < 1000) {
        consumer.pollMessages();
      }
      // The stream stays slow for another 2 s, which spans two observation windows.
      readOffsets(consumer, 100);
      assertThat(encodings).containsExactly("identity", "zstd");
      assertThat(client.getFailedAttemptCount()).isZero();
    }
  }

  @Test
  void neitherPollsNorReconnectsWhenTheOnlyUrlIsAlreadyCompressed() throws IOException {
    try (StubBroker proxy = new StubBroker(streamRecords(20));
        HeadstartClient client =
            HeadstartClient.connect(createConfig(proxy).withCompression(true));
        ScoreConsumer consumer = client.openConsumer(Subscription.startShardAt(0, 0))) {
      proxy.recordsPerPoll = 50;
      readOffsets(consumer, 100);
      assertThat(proxy.requests).hasSize(1);
      assertThat(proxy.endOffset).hasValue(0);
    }
  }

  @Test
  void keepsItsStreamWhenTheApplicationIsSlow() throws IOException, InterruptedException {
    try (StubBroker proxy = new StubBroker(streamRecords(0));
        HeadstartClient client = HeadstartClient.connect(createConfig(proxy));
        ScoreConsumer consumer = client.openConsumer(Subscription.startShardAt(0, 0))) {
      // The end offset stays at 0 at first, so that no record counts as history.
      for (int readCount = 0; proxy.endOffset.get() < 20_000_000; readCount++) {
        proxy.recordsPerPoll = readCount < 3 ? 0 : 1_000_000;
        consumer.pollMessages();
        Thread.sleep(250);
      }
      assertThat(proxy.requests).hasSize(1);
    }
  }

  @Test
  void keepsTheFirstEndOffsetsAfterATruncatedResponse() throws IOException {
    try (StubBroker broker =
            new StubBroker(
                streamBody("0:0", "0:2", formatRecords(0), DISCONNECT),
                streamBody("0:1", "0:3", formatRecords(1, 2), END));
        HeadstartClient client = HeadstartClient.connect(createConfig(broker));
        ScoreConsumer consumer = client.openConsumer(EARLIEST.withFollow(false))) {
      assertThat(readOffsets(consumer, 10)).containsExactly(0L, 1L);
      assertThat(consumer.formatPosition()).isEqualTo("0:2");
    }
  }

  @Test
  void resumesAStreamThatEndsNormallyBeforeItsEndOffsets() throws IOException {
    try (StubBroker proxy =
            new StubBroker(
                streamBody("0:0", "0:3", formatRecords(0), END),
                streamBody("0:1", "0:3", formatRecords(1, 2), END));
        HeadstartClient client = HeadstartClient.connect(createConfig(proxy));
        ScoreConsumer consumer = client.openConsumer(EARLIEST.withFollow(false))) {
      assertThat(readOffsets(consumer, 10)).containsExactly(0L, 1L, 2L);
    }
  }

  @Test
  void retriesAResponseThatEndsInsideItsHeaders() throws Exception {
    try (ServerSocket proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        StubBroker broker = new StubBroker(streamBody("0:1680", "", "", StubBroker.SILENCE))) {
      FutureTask<Boolean> truncation =
          new FutureTask<>(
              () -> {
                try (Socket socket = proxy.accept()) {
                  boolean hasReadRequest =
                      new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))
                          .lines()
                          .anyMatch(String::isEmpty);
                  socket
                      .getOutputStream()
                      .write("HTTP/1.1 200 OK\r\nHeadstart-Offsets: 0:16".getBytes(UTF_8));
                  return hasReadRequest;
                }
              });
      new Thread(truncation).start();
      URI proxyUrl = URI.create("http://127.0.0.1:" + proxy.getLocalPort());
      try (HeadstartClient client =
              HeadstartClient.connect(
                  createConfig(broker).withBrokers(List.of(proxyUrl, broker.getUrl()), false));
          ScoreConsumer consumer =
              client.openConsumer(Subscription.startShardAt(0, 1680), List.of(proxyUrl))) {
        assertThat(truncation.get()).isTrue();
        assertThat(consumer.formatPosition()).isEqualTo("0:1680");
      }
    }
  }

  @Test
  void continuesAfterAGapThatTheNextResponseNames() throws IOException {
    StubBroker.Reply afterGap =
        exchange -> {
          exchange.getResponseHeaders().add("Headstart-Resume-From", "0:1000@300");
          exchange.getResponseHeaders().add("Headstart-Missing", "100-300;reason=lost");
          streamBody("0:1000", "", formatRecords(1000), END).writeTo(exchange);
        };
    try (StubBroker broker =
            new StubBroker(streamBody("0:5", "", formatRecords(5), END), afterGap);
        HeadstartClient client = HeadstartClient.connect(createConfig(broker));
        ScoreConsumer consumer = client.openConsumer(EARLIEST)) {
      assertThat(readOffsets(consumer, 2)).containsExactly(5L, 1000L);
      assertThat(broker.requests.get(1)).contains("from=0:6");
      assertThat(consumer.getMissingRanges())
          .containsExactly(new MissingRange(100, 300, MissingRange.Reason.LOST));
    }
  }

  @Test
  void resumesWithEachShardsLatestTimeAndReportsReusedOffsets() throws IOException {
    String body =
        "{\"position\":\"0:4,1:9\",\"resume_from\":\"0:4@100,1:9@150\"}\n"
            + formatRecords(5).replace("\"match\"", "\"received_ms\":200,\"match\"");
    try (StubBroker broker =
            new StubBroker(
                exchange -> {
                  exchange
                      .getResponseHeaders()
                      .add("Headstart-Resume-From", "0:0@100,1:0@100,2:7@100");
                  streamBody("0:0,1:0,2:7", "", body, END).writeTo(exchange);
                },
                StubBroker.replyWith(409, "{\"detail\":\"reused\"}"));
        HeadstartClient client = HeadstartClient.connect(createConfig(broker));
        ScoreConsumer consumer = client.openConsumer(EARLIEST.withMatch("m"))) {
      assertThatThrownBy(() -> readOffsets(consumer, 2)).hasMessage("reused (HTTP 409)");
      assertThat(broker.requests.get(1)).startsWith("/v1/scores?from=0:6@200,1:9@150,2:7@100&");
    }
  }

  @Test
  void reportsASkippedOrRepeatedOffset() throws IOException {
    for (String body : List.of(formatRecords(0, 2), formatRecords(0, 0))) {
      try (StubBroker broker = new StubBroker(streamBody("0:0", "", body, END));
          HeadstartClient client = HeadstartClient.connect(createConfig(broker));
          ScoreConsumer consumer = client.openConsumer(EARLIEST)) {
        assertThatThrownBy(() -> readOffsets(consumer, 2))
            .isInstanceOf(OffsetSequenceException.class)
            .hasMessageEndingWith("expected 1");
      }
    }
  }

  @Test
  void expectsOnlyTheOffsetsOfItsStripe() throws IOException {
    try (StubBroker broker =
            new StubBroker(streamBody("0:1023", "", formatRecords(1023, 2048), END));
        HeadstartClient client = HeadstartClient.connect(createConfig(broker));
        ScoreConsumer consumer = client.openConsumer(EARLIEST.withStripe(new Stripe(0, 2)))) {
      assertThat(readOffsets(consumer, 2)).containsExactly(1023L, 2048L);
    }
  }

  @Test
  void reportsExpiredOffsetsInsteadOfSkippingThem() throws IOException {
    try (StubBroker broker =
            new StubBroker(
                streamBody("0:0", "", "", DISCONNECT),
                StubBroker.replyWith(410, "{\"detail\":\"removed\"}"));
        HeadstartClient client = HeadstartClient.connect(createConfig(broker));
        ScoreConsumer consumer = client.openConsumer(EARLIEST)) {
      assertThatThrownBy(() -> readOffsets(consumer, 1)).hasMessage("removed (HTTP 410)");
    }
  }

  static String formatRecords(long... offsets) {
    return Arrays.stream(offsets)
        .mapToObj(
            offset ->
                "{\"shard\":0,\"offset\":"
                    + offset
                    + ",\"match\":\"m\",\"text\":\"gól ⚽\",\"score\":0.5,\"added\":{\"a\":[1]},\"key_sequence\":1}\n\n")
        .collect(Collectors.joining());
  }

  /** Streams shard 0 from the requested offset, one record every {@code intervalMs}. */
  private static StubBroker.Reply streamRecords(long intervalMs) {
    return streamBody(
        "0:0",
        "",
        "",
        exchange -> {
          String query = exchange.getRequestURI().getQuery();
          long offset = Long.parseLong(query.replaceAll("from=0:(\\d+).*", "$1"));
          while (true) {
            exchange.getResponseBody().write(formatRecords(offset++).getBytes(UTF_8));
            exchange.getResponseBody().flush();
            Thread.sleep(intervalMs);
          }
        });
  }

  private static StubBroker.Reply recordEncodings(List<String> encodings, StubBroker.Reply reply) {
    return exchange -> {
      encodings.add(
          Objects.toString(exchange.getRequestHeaders().getFirst("Accept-Encoding"), "identity"));
      reply.writeTo(exchange);
    };
  }

  private static StubBroker.Reply answerDiscovery(StubBroker.Reply otherRequests) {
    return exchange ->
        (exchange.getRequestURI().getPath().equals("/v1/status")
                ? StubBroker.replyWith(200, "{\"brokers\":[]}")
                : otherRequests)
            .writeTo(exchange);
  }

  private static StubBroker.Reply streamBody(
      String startOffsets, String endOffsets, String body, StubBroker.Reply ending) {
    return exchange -> {
      exchange.getResponseHeaders().add("Headstart-Offsets", startOffsets);
      exchange.getResponseHeaders().add("Headstart-End-Offsets", endOffsets);
      StubBroker.replyWith(200, body).writeTo(exchange);
      ending.writeTo(exchange);
    };
  }

  private static List<Long> readOffsets(ScoreSource consumer, int count) throws IOException {
    List<Long> offsets = new ArrayList<>();
    while (offsets.size() < count && !consumer.isFinished()) {
      consumer.pollMessages().forEach(message -> offsets.add(message.offset()));
    }
    return offsets;
  }

  @Test
  void omitsRecordsBeforeItsStartTimeAlsoAfterResumingAndInParallel() throws IOException {
    String records =
        formatRecords(5).replace("{", "{\"received_ms\":1799999999999,")
            + formatRecords(6).replace("{", "{\"received_ms\":1800000000000,");
    StubBroker.Reply reply =
        exchange -> {
          boolean isResumed = exchange.getRequestURI().getQuery().contains("from=0:5");
          if (!isResumed) {
            exchange.getResponseHeaders().add("Headstart-From-Ms", "1800000000000");
          }
          streamBody("0:5", "0:7", isResumed ? records : "", END).writeTo(exchange);
        };
    Subscription subscription = Subscription.startFrom("1800000000000").withFollow(false);
    try (StubBroker broker = new StubBroker(reply);
        HeadstartClient client = HeadstartClient.connect(createConfig(broker));
        ScoreSource single = client.openConsumer(subscription);
        ScoreSource parallel = client.openParallelConsumer(subscription, 1)) {
      assertThat(readOffsets(single, 2)).containsExactly(6L);
      assertThat(readOffsets(parallel, 2)).containsExactly(6L);
      assertThat(parallel.getNextOffsets()).containsEntry(0, 7L);
    }
  }

  @Test
  void resumesAfterTheRecordsThatItsFilterDropped() throws IOException {
    String body = formatRecords(5) + "{\"position\":\"0:40,1:70\"}\n" + formatRecords(50);
    try (StubBroker broker =
            new StubBroker(
                streamBody("0:0,1:0", "", body, END),
                streamBody("0:51,1:70", "", formatRecords(60), StubBroker.SILENCE));
        HeadstartClient client = HeadstartClient.connect(createConfig(broker));
        ScoreConsumer consumer = client.openConsumer(EARLIEST.withMatch("m"))) {
      assertThat(readOffsets(consumer, 3)).containsExactly(5L, 50L, 60L);
      assertThat(broker.requests)
          .last()
          .isEqualTo("/v1/scores?from=0:51,1:70&match=m&positions=true ");
    }
  }
}
