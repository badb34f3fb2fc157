package dev.headstart.broker.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdInputStream;
import dev.headstart.broker.http.InMemoryShards;
import dev.headstart.broker.http.RawConnection;
import dev.headstart.broker.http.SyntheticRecords;
import dev.headstart.broker.http.TestServer;
import dev.headstart.broker.shard.LossGap;
import dev.headstart.broker.shard.OffsetGap;
import dev.headstart.broker.shard.OffsetTimeline;
import dev.headstart.broker.shard.ShardFixtures;
import dev.headstart.broker.shard.ShardPosition;
import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.record.ScoreRun;
import dev.headstart.core.record.SegmentRecord;
import dev.headstart.core.record.StoredRecords;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OutputRoutesTest {
  private static final HeadstartConfig CONFIG =
      HeadstartConfig.DEFAULTS.with("limits.max_consumers", "1");
  private static final String SCORED =
      "{\"shard\":0,\"offset\":2,\"match\":\"m1\",\"player\":\"p9\",\"id\":\"a2\",\"time_ms\":-2,"
          + "\"text\":\"goal\",\"score\":0.62,\"key_sequence\":2,\"key_score\":0.41}";
  private static final String FAILED =
      "{\"shard\":0,\"offset\":3,\"match\":\"m2\",\"text\":\"goal\","
          + "\"error\":\"scorer \\\"x\\\" failed\",\"key_sequence\":2}";

  private final TestServer server = new TestServer(CONFIG);
  private final InMemoryShards shards = new InMemoryShards();

  @BeforeEach
  void registerRoutes() {
    shards.earliestOffset = 2;
    shards.endOffsets.set(0, 4);
    shards.endOffsets.set(1, 2);
    OutputRoutes.registerRoutes(server.router, CONFIG.limits(), shards, server.meters);
  }

  @AfterEach
  void checkPermitsAndStopServer() throws InterruptedException {
    server.waitForGauge("headstart.output.consumers", 0);
    server.close();
  }

  private BufferedReader openLines(String path) throws Exception {
    return new BufferedReader(new InputStreamReader(server.openStream(path).body(), UTF_8));
  }

  @Test
  void endsAfterEverythingScoredBeforeTheRequest() throws Exception {
    HttpResponse<String> response = server.sendGet("/v1/scores?follow=false");
    assertThat(response.body()).isEqualTo(SCORED + "\n" + FAILED + "\n");
    assertThat(response.headers().firstValue("Headstart-Offsets")).contains("0:2,1:2");
    assertThat(response.headers().firstValue("Headstart-End-Offsets")).contains("0:4,1:2");
  }

  @ParameterizedTest
  @CsvSource({"'', 7001", "&match=m1, 7002", "&stripe=0/2&stripe_size=1, 7002"})
  void omitsEarlierRecordsThatAreScoredAfterARequestFromATime(String filter, long expectedOffset)
      throws Exception {
    long fromMs = 1_800_000_000_000L;
    shards.offsetAtTime = 7001;
    shards.recordSource =
        (first, end) ->
            new SyntheticRecords(first, end, "goal", "", end > 7001 ? fromMs : fromMs - 1);
    HttpResponse<InputStream> response =
        server.openStream("/v1/scores?shard=0&from=" + fromMs + filter);
    try (BufferedReader lines = new BufferedReader(new InputStreamReader(response.body(), UTF_8))) {
      shards.endOffsets.set(0, 8000);

      assertThat(lines.lines().filter(line -> !line.isEmpty()).findFirst().orElseThrow())
          .contains("\"offset\":" + expectedOffset + ",");
      assertThat(response.headers().firstValue("Headstart-From-Ms")).contains("" + fromMs);
    }
  }

  @Test
  void reconnectedEventStreamKeepsTheTimeOfItsUrl() throws Exception {
    long fromMs = 1_800_000_000_000L;
    shards.offsetAtTime = 3;
    shards.recordSource = (first, end) -> new SyntheticRecords(first, end, "goal", "", fromMs);

    assertThat(
            server
                .sendGet(
                    "/v1/scores?shard=0&follow=false&from=" + fromMs,
                    "Accept",
                    "text/event-stream",
                    "Last-Event-ID",
                    "0:2")
                .body())
        .contains(FAILED)
        .doesNotContain(SCORED);
  }

  @Test
  void selectsByStartMatchAndShard() throws Exception {
    assertThat(server.sendGet("/v1/scores?follow=false&from=0:3&shard=0").body())
        .isEqualTo(FAILED + "\n");
    assertThat(server.sendGet("/v1/scores?follow=False&match=m1").body()).isEqualTo(SCORED + "\n");
    assertThat(server.sendGet("/v1/scores?follow=false&from=latest").body()).isEmpty();
    assertThat(server.sendGet("/v1/scores?follow=false&shard=1").body()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      from=0:2          | 400 | no offset for the requested shard 1
      from=0:2,1:1      | 410 | retention has removed offset 1 of shard 1
      from=0:5,1:2      | 400 | beyond
      from=0:2,0:2      | 400 | twice
      from=0:-1,1:2     | 400 | must be an integer
      from=0:2@x,1:2    | 400 | a time in from must be an integer
      from=yesterday    | 400 | earliest, latest
      shard=2           | 400 | does not exist
      follow=no         | 400 | true or false
          stripe=2/2        | 400 | INDEX/COUNT
          stripe_size=0     | 400 | stripe_size must be between
      folow=false       | 400 | unknown query parameter
      match=a&match=b   | 400 | more than once
      """)
  void rejectsInvalidQueries(String query, int status, String detail) throws Exception {
    HttpResponse<String> response = server.sendGet("/v1/scores?" + query);
    assertThat(response.statusCode()).isEqualTo(status);
    assertThat(response.body()).contains(detail);
  }

  @Test
  void refusesAPositionAfterReusedOffsetsAndNamesAValidOne() throws Exception {
    String position =
        server
            .sendGet("/v1/scores?follow=false&from=latest")
            .headers()
            .firstValue("Headstart-Resume-From")
            .orElseThrow();
    shards.timeMs = 8;
    shards.firstReusedOffset = 3;

    for (HttpResponse<String> response :
        List.of(
            server.sendGet("/v1/scores?follow=false&from=" + position),
            server.sendGet(
                "/v1/scores?follow=false",
                "Accept",
                "text/event-stream",
                "Last-Event-ID",
                position))) {
      assertThat(response.statusCode()).isEqualTo(409);
      assertThat(response.body())
          .contains("\"resume_offset\":3", "\"resume_from\":\"0:3@8,1:2@8\"");
    }
    assertThat(server.sendGet("/v1/scores?follow=false&from=0:3@8,1:2@8").body().strip())
        .isEqualTo(FAILED);
  }

  @Test
  void namesAPositionWithACurrentTimeForAnExpiredOffset() throws Exception {
    shards.timeMs = 8;

    HttpResponse<String> response =
        server.sendGet("/v1/scores?follow=false&from=0:3@7~1-5,1:1@7~1-5");

    assertThat(response.statusCode()).isEqualTo(410);
    assertThat(response.body())
        .contains("\"earliest_offset\":2", "\"resume_from\":\"0:3@8,1:2@8\"")
        .doesNotContain("recovery");
  }

  @Test
  void reportsExpiryIfNoRetainedRecordPrecedesTheReusedOffsets() throws Exception {
    shards.timeMs = 8;
    shards.firstReusedOffset = shards.earliestOffset;

    HttpResponse<String> response = server.sendGet("/v1/scores?follow=false&from=0:4@7,1:2@7");

    assertThat(response.statusCode()).isEqualTo(410);
    assertThat(response.body())
        .contains("\"earliest_offset\":2", "\"resume_from\":\"0:2@8,1:2@8\"");

    shards.earliestOffset = 0;
    shards.firstReusedOffset = 0;
    assertThat(server.sendGet("/v1/scores?follow=false&from=0:4@7,1:2@7").statusCode())
        .isEqualTo(409);
  }

  /** Makes shard 0 continue at offset 1000 after {@code scoredCount} records. */
  private void commitGap(long scoredCount) {
    shards.timeline =
        new OffsetTimeline(
            List.of(new LossGap(1, scoredCount, scoredCount, 900, 1000, 5000, 5000, 9000)));
  }

  private static List<Long> listOffsets(HttpResponse<String> response) {
    return Pattern.compile("\"offset\":(\\d+)")
        .matcher(response.body())
        .results()
        .map(match -> Long.valueOf(match.group(1)))
        .toList();
  }

  @Test
  void namesTheEarliestPositionIfALostOffsetMayComeFromAnotherRestore() throws Exception {
    commitGap(3);
    assertThat(server.sendGet("/v1/scores?from=0:4,1:2").body()).doesNotContain("another restore");

    long offset = OffsetTimeline.computeBound(1_800_000_000_000L);
    shards.timeline =
        new OffsetTimeline(List.of(new LossGap(1, 3, 3, offset + 1, offset + 2, 5000, 5000, 9000)));
    HttpResponse<String> response = server.sendGet("/v1/scores?from=1:2,0:" + offset);

    assertThat(response.statusCode()).isEqualTo(409);
    assertThat(response.body())
        .contains(
            "another restore",
            "the earliest position, 0:2@7,1:2@7;",
            "\"resume_from\":\"0:" + (offset + 2) + "@7,1:2@7\"");
  }

  @Test
  void refusesAListWithoutTimesAfterReusedOffsets() throws Exception {
    commitGap(3);
    HttpResponse<String> response = server.sendGet("/v1/scores?follow=false&from=0:4,1:2");
    assertThat(response.statusCode()).isEqualTo(409);
    assertThat(response.body())
        .contains("\"resume_offset\":1000", "\"resume_from\":\"0:1000@7,1:2@7\"");

    response = server.sendGet("/v1/scores?follow=false&from=0:1000@7,1:2@7");
    assertThat(listOffsets(response)).containsExactly(1000L);
    assertThat(response.headers().firstValue("Headstart-Missing")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"from=earliest", "from=0:2", "match=m1", "stripe=0/2"})
  void continuesAfterAGapAndNamesItsTimes(String query) throws Exception {
    commitGap(3);
    HttpResponse<String> response = server.sendGet("/v1/scores?follow=false&shard=0&" + query);
    assertThat(listOffsets(response)).containsExactly(2L, 1000L);
    assertThat(response.headers().firstValue("Headstart-Missing"))
        .contains("5000-9000;reason=lost");
  }

  @Test
  void reachesAnEndOffsetThatDirectlyFollowsAGap() throws Exception {
    commitGap(4);
    HttpResponse<String> response =
        server.sendGet("/v1/scores?follow=false&shard=0&positions=true");
    assertThat(response.headers().firstValue("Headstart-End-Offsets")).contains("0:1000");
    assertThat(listOffsets(response)).containsExactly(2L, 3L);
    assertThat(response.body()).contains("\"position\":\"0:1000\"");
  }

  @Test
  void endsAnOldJavaClientsResponseAtAGapAndRefusesItsNextRequest() throws Exception {
    commitGap(3);
    String accept = "application/vnd.headstart.blocks.v2";
    String target = "/v1/scores?follow=false&shard=0&stripe=0/2&from=";
    assertThat(listOffsets(server.sendGet(target + "0:2", "Accept", accept))).containsExactly(2L);

    HttpResponse<String> next = server.sendGet(target + "0:3", "Accept", accept);
    assertThat(next.statusCode()).isEqualTo(409);
    assertThat(next.body()).contains("0:1000@7");
  }

  @Test
  void abortsAStreamThatSpansARecovery() throws Exception {
    try (BufferedReader lines = openLines("/v1/scores?from=latest")) {
      commitGap(3);
      shards.endOffsets.set(0, 6);

      assertThatThrownBy(() -> lines.lines().dropWhile(String::isEmpty).findFirst())
          .isInstanceOf(UncheckedIOException.class);
    }
  }

  @Test
  void skipsNoRecordsByTheMatchIndexOfALostLog() throws Exception {
    shards.endOffsets.set(0, 10);
    shards.shardZeroGaps = List.of(new OffsetGap(4, 10));
    shards.recordSource =
        (firstOffset, endOffset) -> {
          commitGap(6);
          return new SyntheticRecords(firstOffset, Math.min(endOffset, firstOffset + 2), "goal");
        };

    assertThatThrownBy(() -> server.sendGet("/v1/scores?follow=false&shard=0&match=m1"))
        .isInstanceOf(IOException.class);
  }

  @Test
  void ignoresTheRestartMarksOfRelease04() throws Exception {
    HttpResponse<String> response =
        server.sendGet("/v1/scores?follow=false&shard=0&from=0:3@7~0-0~3-4");

    assertThat(shards.checkedPosition).isEqualTo(new ShardPosition(3, 7));
    assertThat(response.body()).isEqualTo(FAILED + "\n");
    assertThat(response.headers().firstValue("Headstart-Resume-From")).contains("0:3@7");
    for (String marks : List.of("~", "~3", "~3-x", "~3-4".repeat(5))) {
      assertThat(server.sendGet("/v1/scores?shard=0&from=0:4@7" + marks).statusCode())
          .isEqualTo(400);
    }
  }

  @Test
  void namesTheExpiredPartOfATimeRange() throws Exception {
    shards.expiredEndMs = 1_800_000_005_000L;
    String target = "/v1/scores?follow=false&from=";

    HttpResponse<String> response = server.sendGet(target + "1800000000000");

    assertThat(listOffsets(response)).containsExactly(2L, 3L);
    assertThat(response.headers().firstValue("Headstart-Missing"))
        .contains("1800000000000-1800000005000;reason=expired");
    assertThat(server.sendGet(target + "1800000000000", "Accept", "text/event-stream").body())
        .contains(
            "event: missing\ndata: {\"from_ms\":1800000000000,\"to_ms\":1800000005000,\"reason\":\"expired\"}\n\n");
    for (String from : List.of("1800000005000", "earliest")) {
      assertThat(server.sendGet(target + from).headers().firstValue("Headstart-Missing")).isEmpty();
    }
  }

  @Test
  void doesNotReadTheGapsOfItsMatch() throws Exception {
    long endOffset = 1_000_000_000_000L;
    shards.endOffsets.set(0, endOffset);
    shards.shardZeroGaps = List.of(new OffsetGap(2, endOffset - 2));

    assertThat(server.sendGet("/v1/scores?follow=false&match=m1&positions=true").body().lines())
        .satisfiesExactly(
            line -> assertThat(line).contains("\"offset\":" + (endOffset - 2) + ","),
            line ->
                assertThat(line)
                    .isEqualTo(
                        "{\"position\":\"0:%1$s,1:2\",\"resume_from\":\"0:%1$s@7,1:2@7\"}"
                            .formatted(endOffset)));
  }

  @Test
  void selectsOneStripe() throws Exception {
    shards.endOffsets.set(0, 3073);
    List<String> lines =
        server
            .sendGet("/v1/scores?follow=false&stripe=1/2")
            .body()
            .lines()
            .filter(line -> !line.isEmpty())
            .toList();
    assertThat(lines).hasSize(1025);
    assertThat(lines.get(0)).contains("\"offset\":1024,");
    assertThat(lines.get(1024)).contains("\"offset\":3072,");
  }

  @Test
  void resumesServerSentEventsFromTheLastEventId() throws Exception {
    HttpResponse<String> response =
        server.sendGet(
            "/v1/scores?follow=false&from=latest",
            "Accept",
            "text/event-stream",
            "Last-Event-ID",
            "0:3,1:2");
    assertThat(response.headers().firstValue("Content-Type"))
        .contains("text/event-stream; charset=utf-8");
    assertThat(response.body())
        .isEqualTo(
            "retry: 250\nid: 0:3@7,1:2@7\n\nid: 0:4@7,1:2@7\ndata: "
                + FAILED
                + "\n\nevent: end\nid: 0:4@7,1:2@7;end\ndata: {\"end\":true}\n\n");
  }

  @Test
  void advisesToKeepAPositionWhileAnEmptyShardMayAwaitARestore() throws Exception {
    shards.earliestOffset = 0;
    shards.endOffsets.set(0, 0);
    shards.firstReusedOffset = 0;

    HttpResponse<String> response = server.sendGet("/v1/scores?shard=0&from=0:3@5");

    assertThat(response.statusCode()).isEqualTo(409);
    assertThat(response.body()).contains("keep your position");
  }

  @Test
  void stopsAnEventSourceAfterTheEndEventWhoseIdRemainsAPosition() throws Exception {
    String id = "0:3@7,1:2@7;end";
    HttpResponse<String> response =
        server.sendGet(
            "/v1/scores?follow=false", "Accept", "text/event-stream", "Last-Event-ID", id);

    assertThat(response.statusCode()).isEqualTo(204);
    assertThat(server.sendGet("/v1/scores?follow=false&from=" + id.replace(";", "%3B")).body())
        .isEqualTo(FAILED + "\n");
  }

  @Test
  void flushesCompressedRecordsWhileFollowing() throws Exception {
    try (InputStream body =
        new GZIPInputStream(
            server.openStream("/v1/scores?shard=0", "Accept-Encoding", "br, gzip;q=0.5").body())) {
      assertThat(new String(body.readNBytes(SCORED.length()), UTF_8)).isEqualTo(SCORED);
    }
  }

  @Test
  void prefersZstandardAndFlushesIt() throws Exception {
    try (InputStream body =
        new ZstdInputStream(
            server.openStream("/v1/scores?shard=0", "Accept-Encoding", "gzip, zstd").body())) {
      assertThat(new String(body.readNBytes(SCORED.length()), UTF_8)).isEqualTo(SCORED);
    }
  }

  @Test
  void endsAnEmptyZstandardResponseWithAValidFrame() throws Exception {
    byte[] frame =
        server
            .openStream("/v1/scores?shard=1&follow=false", "Accept-Encoding", "zstd")
            .body()
            .readAllBytes();
    assertThat(frame).isNotEmpty();
    assertThat(Zstd.decompress(frame, 1)).isEmpty();
  }

  @Test
  void sendsKeepAlivesAndThenNewRecords() throws Exception {
    try (BufferedReader lines = openLines("/v1/scores?from=latest")) {
      assertThat(lines.readLine()).isEmpty();
      assertThat(lines.readLine()).isEmpty();
      shards.endOffsets.set(1, 3);
      assertThat(lines.lines().dropWhile(String::isEmpty).findFirst().orElseThrow())
          .startsWith("{\"shard\":1,\"offset\":2,");
      assertThat(server.sendGet("/v1/scores").body()).contains("503", "limits.max_consumers");
    }
  }

  @Test
  void sendsNothingWhileTheReadOfOneShardIsOverdue() throws Exception {
    shards.shardOneAvailable = new CompletableFuture<>();
    BlockingQueue<String> received = new LinkedBlockingQueue<>();
    try (BufferedReader lines = openLines("/v1/scores?from=latest")) {
      Thread reader =
          new Thread(() -> lines.lines().takeWhile(String::isEmpty).forEach(received::add));
      reader.start();
      while (received.poll(2 * ScoreStream.READ_OVERDUE_AFTER.toMillis(), MILLISECONDS) != null) {
        assertThat(reader.isAlive()).isTrue();
      }
      shards.endOffsets.set(0, 5);
      reader.join(300);
      assertThat(reader.isAlive()).as("no record of shard 0 has arrived").isTrue();
      assertThat(received).isEmpty();
      shards.shardOneAvailable.complete(null);
      reader.join();
    }
  }

  @Test
  void truncatesTheResponseVisiblyWhenAReadFails() {
    shards.endOffsets.set(1, 3);
    shards.shardOneAvailable =
        CompletableFuture.failedFuture(new ShardUnavailableException("no leader"));
    assertThatThrownBy(() -> server.sendGet("/v1/scores?follow=false"))
        .isInstanceOf(IOException.class);
  }

  @Test
  void stopsReadingForAStalledConsumerAndSkipsNothing() throws Exception {
    shards.endOffsets.set(0, 1_000_000_000);
    shards.endOffsets.set(1, 1_000_000_000);
    try (BufferedReader lines = openLines("/v1/scores")) {
      for (long previous = -1; previous != shards.highestReadOffset.get(); Thread.sleep(500)) {
        previous = shards.highestReadOffset.get();
        assertThat(previous).isLessThan(1_000_000);
      }
      System.gc(); // Clears the paused cursor, so that the stream has to open it again.
      long lastOffset = shards.highestReadOffset.get() + 50_000;
      long[] expectedOffsets = {2, 2};
      while (Math.min(expectedOffsets[0], expectedOffsets[1]) < lastOffset) {
        String line = lines.readLine();
        if (!line.isEmpty()) {
          int shard = line.startsWith("{\"shard\":0") ? 0 : 1;
          assertThat(line).contains("\"offset\":" + expectedOffsets[shard]++ + ",");
        }
      }
    }
  }

  @Test
  void enlargesReadsOnlyForAStreamThatIsBehindAndReturnsTheirPermits() throws Exception {
    try (BufferedReader lines = openLines("/v1/scores")) {
      assertThat(lines.lines().limit(4)).contains(SCORED, "");
    }
    assertThat(shards.largestReadBytes).hasValue(ReadBudget.SMALL_READ_BYTES);

    shards.endOffsets.set(0, 1_000_000_000);
    for (int index = 0; index <= ReadBudget.LARGE_READS_PER_BROKER; index++) {
      server.waitForGauge("headstart.output.consumers", 0);
      shards.largestReadBytes.set(0);
      try (BufferedReader lines = openLines("/v1/scores?shard=0")) {
        assertThat(lines.readLine()).isEqualTo(SCORED);
      }
      assertThat(shards.largestReadBytes).hasValue(ReadBudget.LARGE_READ_BYTES);
    }
  }

  @Test
  void stalledConsumersReturnTheirReadPermitsAndSkipNothing() throws Exception {
    shards.endOffsets.set(0, 1_000_000_000);
    List<InputStream> stalledBodies = new ArrayList<>();
    HeadstartConfig config = HeadstartConfig.DEFAULTS;
    try (TestServer shared = new TestServer(config)) {
      OutputRoutes.registerRoutes(shared.router, config.limits(), shards, shared.meters);
      for (int index = 0; index < ReadBudget.LARGE_READS_PER_BROKER; index++) {
        stalledBodies.add(shared.openStream("/v1/scores?shard=0").body());
      }
      while (shards.largestReadBytes.getAndSet(0) > 0) {
        Thread.sleep(3000);
      }

      try (InputStream body = shared.openStream("/v1/scores?shard=0").body()) {
        while (shards.largestReadBytes.get() < ReadBudget.LARGE_READ_BYTES) {
          assertThat(shards.highestReadOffset)
              .as("offset without a large read")
              .hasValueLessThan(10_000_000);
          body.skipNBytes(1 << 20);
        }
      }

      BufferedReader lines = new BufferedReader(new InputStreamReader(stalledBodies.get(0), UTF_8));
      Iterator<String> records = lines.lines().filter(line -> !line.isEmpty()).iterator();
      long endOffset = shards.highestReadOffset.get() + 50_000;
      for (long offset = 2; offset < endOffset; offset++) {
        assertThat(records.next()).contains("\"offset\":" + offset + ",");
      }
    } finally {
      for (InputStream body : stalledBodies) {
        body.close();
      }
    }
  }

  @Test
  void opensNoStreamForHeadOrHttp10() throws Exception {
    try (RawConnection connection = server.openConnection()) {
      connection.sendText("HEAD /v1/scores?from=latest HTTP/1.1\r\n\r\n");
      assertThat(connection.readUntil("\r\n\r\n")).contains("Headstart-Offsets: 0:4,1:2");
      connection.sendText("GET /v1/scores HTTP/1.0\r\n\r\n");
      assertThat(connection.readUntilClosed()).startsWith("HTTP/1.1 505");
    }
  }

  @Test
  void servesTheNewRecordsAfterARecoveryReusesOffsets() throws Exception {
    String path = "/v1/scores?follow=false";
    for (String match : List.of("abandoned", "new")) {
      for (float score : new float[] {0.25f, 0.5f}) {
        shards.recordSource =
            (firstOffset, endOffset) -> createStoredRecords(firstOffset, endOffset, match, score);
        for (String filter : List.of("&match=" + match, "")) {
          assertThat(server.sendGet(path + filter).body().lines())
              .as("the response for \"%s\"", filter)
              .hasSize(2)
              .allSatisfy(line -> assertThat(line).contains(match, "\"score\":" + score));
        }
      }
    }
  }

  /** Each offset has its own message record and score record. */
  private static StoredRecords createStoredRecords(
      long firstOffset, long endOffset, String match, float score) {
    byte[] chunk =
        ShardFixtures.encodeBlock(0, List.of(new ShardFixtures.Message(match, "p9", "goal")))
            .chunks()
            .get(0)
            .compressedMessages();
    byte[] run =
        new ScoreRun(new long[1], new double[] {Double.NaN}, new float[] {score}, new char[1], null)
            .encode();
    Function<byte[], List<SegmentRecord>> createRecords =
        payload ->
            LongStream.range(firstOffset, endOffset)
                .mapToObj(
                    offset -> SegmentRecord.create(offset, 1, 0, SegmentRecord.NO_TIME, payload))
                .toList();
    return new StoredRecords(
        0, firstOffset, endOffset, 0, 0, createRecords.apply(chunk), createRecords.apply(run));
  }

  /** Release 0.1 stored matches as they arrived. The second read uses the first one's index. */
  @Test
  void selectsAMatchThatIsStoredDecomposedByEitherSpelling() throws Exception {
    shards.recordSource = (first, end) -> new SyntheticRecords(first, end, "goal", "e\u0301");
    for (String match : List.of("m1e%CC%81", "m1%C3%A9", "m1%C3%A9")) {
      assertThat(server.sendGet("/v1/scores?follow=false&match=" + match).body())
          .contains("\"match\":\"m1e\u0301\"");
    }
  }

  @Test
  void reportsThePositionAfterFilteredRecords() throws Exception {
    assertThat(server.sendGet("/v1/scores?follow=false&match=m1&positions=true").body())
        .isEqualTo(SCORED + "\n{\"position\":\"0:4,1:2\",\"resume_from\":\"0:4@7,1:2@7\"}\n");
    assertThat(
            server
                .sendGet("/v1/scores?follow=false&match=none", "Accept", "text/event-stream")
                .body()
                .lines())
        .filteredOn(line -> !line.isEmpty())
        .containsExactly(
            "retry: 250",
            "id: 0:2@7,1:2@7",
            "id: 0:4@7,1:2@7",
            "event: end",
            "id: 0:4@7,1:2@7;end",
            "data: {\"end\":true}");
    try (BufferedReader lines = openLines("/v1/scores?from=latest&match=none&positions=true")) {
      shards.endOffsets.set(1, 9);
      assertThat(lines.lines().dropWhile(String::isEmpty).findFirst())
          .contains("{\"position\":\"0:4,1:9\",\"resume_from\":\"0:4@7,1:9@7\"}");
    }
  }
}
