package dev.headstart.broker.series;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.broker.http.InMemoryShards;
import dev.headstart.broker.http.RawConnection;
import dev.headstart.broker.http.TestServer;
import dev.headstart.broker.output.OutputRoutes;
import dev.headstart.broker.shard.MatchNames;
import dev.headstart.broker.shard.MatchTag;
import dev.headstart.broker.shard.NamePage;
import dev.headstart.broker.shard.SeriesPage;
import dev.headstart.broker.shard.SeriesQuery;
import dev.headstart.broker.shard.SeriesService;
import dev.headstart.broker.shard.SeriesTotals;
import dev.headstart.broker.shard.SeriesWindow;
import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.broker.shard.TagValuePage;
import dev.headstart.broker.shard.TagValues;
import dev.headstart.broker.shard.WindowQuery;
import dev.headstart.core.Json;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.message.SeriesRow;
import dev.headstart.core.record.MissingRange;
import dev.headstart.core.record.ScoreCodes;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpHeaders;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MatchRoutesTest {
  private static final String SERIES = "/v1/matches/m1/series?follow=false";

  private static final HeadstartConfig FOUR_CONNECTIONS =
      HeadstartConfig.DEFAULTS.with("limits.max_connections", "4");

  private final TestServer server = new TestServer(HeadstartConfig.DEFAULTS);
  private final InMemoryShards shards = new InMemoryShards();
  private final FixedSeries series = new FixedSeries();

  /**
   * In each second from 100 to 129, "a" has a score of 0.5 and "b" one of -1. Pages have 7 seconds.
   */
  private static final class FixedSeries implements SeriesService {
    volatile long earliestSecond;
    volatile List<MissingRange> lostRanges = List.of();
    volatile Runnable readListener = () -> {};
    volatile long openSecond = 129;
    volatile long uncountedSecond;
    final AtomicInteger windowReadCount = new AtomicInteger();
    volatile boolean fails;
    volatile boolean isTimeConfirmed = true;
    volatile List<String> players = List.of("b", "a");

    /** This many reads find no new final second. */
    final AtomicInteger stalledReadCount = new AtomicInteger();

    @Override
    public long getTimeMs() {
      return 129_500;
    }

    @Override
    public long getConfirmedTimeMs() {
      if (!isTimeConfirmed) {
        throw new ShardUnavailableException("no confirmed time");
      }
      return getTimeMs();
    }

    @Override
    public CompletableFuture<SeriesPage> readSeries(SeriesQuery query) {
      readListener.run();
      if (stalledReadCount.getAndDecrement() > 0) {
        return completedFuture(
            new SeriesPage(earliestSecond, query.fromSecond(), List.of(), TagValues.NONE));
      }
      long first = Math.max(query.fromSecond(), Math.max(100, earliestSecond));
      long next = Math.max(first, Math.min(130, first + 7));
      List<SeriesPage.Row> rows = new ArrayList<>();
      for (long second = first; second < next; second++) {
        if (second == uncountedSecond) {
          rows.add(SeriesPage.Row.ofUncounted(second));
        }
        for (String player : players) {
          float score =
              player.equals("unreadable") ? ScoreCodes.UNREADABLE : player.equals("a") ? 0.5f : -1;
          int[] counts = new int[SeriesTotals.KIND_COUNT];
          counts[SeriesTotals.classifyScore(score)] = 1;
          SeriesTotals totals = SeriesTotals.fromCounts(counts, 0, ScoreCodes.toScore(score));
          rows.add(new SeriesPage.Row(second, player, totals));
        }
      }
      return fails
          ? failedFuture(new ShardUnavailableException("no leader"))
          : query.fromSecond() > 130
              ? new CompletableFuture<>()
              : completedFuture(new SeriesPage(earliestSecond, next, rows, TagValues.NONE));
    }

    @Override
    public CompletableFuture<TagValuePage> readTagValues(List<MatchTag> tags) {
      return completedFuture(
          new TagValuePage(
              openSecond,
              tags.stream()
                  .map(
                      tag ->
                          tag.tag().equals("former")
                              ? TagValues.NONE.withValue(1, 100)
                              : TagValues.NONE)
                  .toList()));
    }

    @Override
    public CompletableFuture<SeriesWindow> readWindow(WindowQuery query) {
      windowReadCount.incrementAndGet();
      SeriesTotals totals = SeriesTotals.fromCounts(new int[] {0, 2, 0, 0, 0}, 0, 1);
      SeriesTotals unreadable = SeriesTotals.fromCounts(new int[] {0, 0, 0, 0, 3}, 0, 0);
      return fails
          ? failedFuture(new ShardUnavailableException("no leader"))
          : completedFuture(
              new SeriesWindow(
                  totals,
                  Map.of("a", totals),
                  false,
                  Map.of(
                      "lang", new SeriesWindow.TagSums(TagValues.NONE, Map.of("ja", unreadable))),
                  null));
    }

    @Override
    public CompletableFuture<List<MissingRange>> findMissingRanges(SeriesQuery query) {
      List<MissingRange> ranges = new ArrayList<>(lostRanges);
      ranges.add(0, new MissingRange(0, 1000 * earliestSecond, MissingRange.Reason.EXPIRED));
      return completedFuture(ranges);
    }

    @Override
    public CompletableFuture<MatchNames> listMatches(NamePage page) {
      return completedFuture(
          new MatchNames(
              page.selectElements(Stream.of("m3", "m1", "m2"), match -> match),
              /* incomplete= */ false));
    }
  }

  MatchRoutesTest() {
    MatchRoutes.registerRoutes(server.router, FOUR_CONNECTIONS, shards, series, server.meters);
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void refusesASeriesUntilTheTimeIsConfirmed() throws Exception {
    series.isTimeConfirmed = false;
    assertThat(server.sendGet(SERIES).statusCode()).isEqualTo(503);

    series.isTimeConfirmed = true;
    assertThat(server.sendGet(SERIES).statusCode()).isEqualTo(200);
  }

  @Test
  void keepsConnectionsForProducersWhileRefusedFollowersRetry() throws Exception {
    try (TestServer small = new TestServer(FOUR_CONNECTIONS)) {
      MatchRoutes.registerRoutes(small.router, FOUR_CONNECTIONS, shards, series, small.meters);
      String target = "/v1/matches/m1/series?from_ms=900000";
      List<InputStream> streams = new ArrayList<>();
      for (int index = 0; index < 3; index++) {
        streams.add(small.openStream(target).body());
      }

      assertThat(
              small
                  .sendGet(target, "Accept", "text/event-stream")
                  .headers()
                  .firstValue("Connection"))
          .hasValue("close");

      small.waitForGauge("headstart.http.connections", 3);
      for (InputStream stream : streams) {
        stream.close();
      }
    }
  }

  @Test
  void leavesConnectionsToScoreStreamsAndAQuarterToProducers() throws Exception {
    HeadstartConfig config = HeadstartConfig.DEFAULTS.with("limits.max_connections", "8");
    List<RawConnection> connections = new ArrayList<>();
    try (TestServer small = new TestServer(config)) {
      MatchRoutes.registerRoutes(small.router, config, shards, series, small.meters);
      OutputRoutes.registerRoutes(small.router, config.limits(), shards, small.meters);
      List<String> statusLines = new ArrayList<>();
      for (int index = 0; index < 8; index++) {
        connections.add(small.openConnection());
        String target = index < 6 ? "/v1/matches/m1/series?from_ms=900000" : "/v1/scores";
        connections.get(index).sendText("GET " + target + " HTTP/1.1\r\n\r\n");
        statusLines.add(connections.get(index).readUntil("\r\n"));
      }

      assertThat(statusLines)
          .map(line -> line.substring(9, 12))
          .containsExactly("200", "200", "200", "200", "200", "503", "200", "503");
      small.waitForGauge("headstart.output.consumers", 1);
      connections.get(0).close();
      small.waitForGauge("headstart.output.series.streams", 4);
      assertThat(small.sendGet("/v1/scores?follow=false").statusCode()).isEqualTo(200);
    } finally {
      for (RawConnection connection : connections) {
        connection.close();
      }
    }
  }

  @Test
  void buffersFewRowsOfAnIntervalForAClientThatDoesNotRead() throws Exception {
    setLongPlayers(20_000);
    series.earliestSecond = 129;
    try (RawConnection connection = server.openConnection()) {
      connection.sendText("GET " + SERIES + "&by=player HTTP/1.1\r\n\r\n");
      connection.readUntil("start_ms");
      assertThat(readLines(SERIES + "&by=player")).hasSize(20_000);
      TestServer.waitUntil(
          () -> server.meters.get("headstart.http.stream.bytes").gauge().value() > 0);

      assertThat(server.meters.get("headstart.http.stream.bytes").gauge().value())
          .isLessThan(64 << 10);
    }
    server.waitForGauge("headstart.output.series.bytes", 0);
  }

  @Test
  void truncatesAndThenRefusesASeriesByPlayerBeyondTheBudget() throws Exception {
    HeadstartConfig config = HeadstartConfig.DEFAULTS.with("limits.max_in_flight_size", "16MiB");
    setLongPlayers(10_000);
    series.earliestSecond = 129;
    try (TestServer small = new TestServer(config)) {
      MatchRoutes.registerRoutes(small.router, config, shards, series, small.meters);

      assertThatThrownBy(() -> small.sendGet(SERIES + "&by=player"))
          .isInstanceOf(IOException.class);
      assertThat(small.sendGet(SERIES + "&by=player").body())
          .contains("503", "limits.max_in_flight_size");
      setLongPlayers(2);
      assertThat(small.sendGet("/v1/matches/m2/series?follow=false&by=player").body())
          .contains("start_ms");
      small.waitForGauge("headstart.output.series.bytes", 0);
    }
  }

  @Test
  void servesAShorterIntervalAfterALongerOneExceededTheBudget() throws Exception {
    HeadstartConfig config = HeadstartConfig.DEFAULTS.with("limits.max_in_flight_size", "16MiB");
    setLongPlayers(10_000);
    series.earliestSecond = 128;
    try (TestServer small = new TestServer(config)) {
      MatchRoutes.registerRoutes(small.router, config, shards, series, small.meters);
      assertThatThrownBy(() -> small.sendGet(SERIES + "&by=player&interval=2s"))
          .isInstanceOf(IOException.class);

      setLongPlayers(2);

      assertThat(small.sendGet(SERIES + "&by=player&interval=1s").body()).contains("start_ms");
    }
  }

  private void setLongPlayers(int playerCount) {
    series.players =
        IntStream.range(0, playerCount).mapToObj(index -> index + "p".repeat(1000)).toList();
  }

  @Test
  void sendsOnlyWholeIntervalsThatStartInTheRange() throws Exception {
    assertThat(readLines(SERIES + "&interval=20s"))
        .containsExactly(
            "{\"start_ms\":100000,\"count\":40,\"mean_score\":-0.25,\"positive_count\":20,\"negative_count\":20,\"error_count\":0,\"unreadable_count\":0}");
    assertThat(readStarts(SERIES + "&interval=5s&from_ms=100001&to_ms=115001"))
        .containsExactly(105_000L, 110_000L, 115_000L);
  }

  @Test
  void keepsUnreadableTextsOutOfTheCountAndTheMean() throws Exception {
    series.players = List.of("a", "unreadable");

    assertThat(readLines(SERIES + "&interval=20s"))
        .map(line -> Json.decode(line.getBytes(UTF_8), SeriesRow.class))
        .containsExactly(new SeriesRow(100_000, null, 20, 0.5, 20, 0, 0, 20));
  }

  @Test
  void sendsARowWithoutAMeanOnlyOnRequest() throws Exception {
    series.players = List.of("unreadable");

    assertThat(readLines(SERIES + "&interval=20s")).isEmpty();
    assertThat(readLines(SERIES + "&interval=20s&include_unscored=true"))
        .containsExactly(
            "{\"start_ms\":100000,\"count\":0,\"positive_count\":0,\"negative_count\":0,\"error_count\":0,\"unreadable_count\":20}");
  }

  @Test
  void omitsAnIntervalThatHasPartlyExpired() throws Exception {
    series.earliestSecond = 103;
    assertThat(readStarts(SERIES + "&interval=10s")).containsExactly(110_000L, 120_000L);
  }

  @Test
  void resumesAnEventStreamInsideAnInterval() throws Exception {
    assertThat(
            server
                .sendGet(
                    SERIES + "&interval=10s&by=player",
                    "Accept",
                    "text/event-stream",
                    "Last-Event-ID",
                    "110000:1")
                .body()
                .lines())
        .filteredOn(line -> line.startsWith("id: "))
        .containsExactly("id: 110000:2", "id: 120000:1", "id: 120000:2", "id: 130000:0;end");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      from_ms=100000               | 100000-105000;reason=expired, 110000-120500;reason=lost
      from_ms=100000&interval=10s  | 100000-110000;reason=expired, 110000-120500;reason=lost
      from_ms=100000&to_ms=102000  | 100000-102000;reason=expired
      from_ms=105000&to_ms=110000  |
      from_ms=120000               | 110000-120500;reason=lost
      from_ms=121000               |
      from_ms=0                    | 110000-120500;reason=lost
      """)
  void namesTheMissingRanges(String query, String expectedHeader) throws Exception {
    series.earliestSecond = 105;
    series.lostRanges = List.of(new MissingRange(110_000, 120_500, MissingRange.Reason.LOST));

    assertThat(server.sendGet(SERIES + "&" + query).headers().firstValue("Headstart-Missing"))
        .isEqualTo(Optional.ofNullable(expectedHeader));
    assertThat(
            server
                .sendGet(SERIES + "&" + query, "Accept", "text/event-stream")
                .body()
                .contains("event: missing\n"))
        .isEqualTo(expectedHeader != null);
  }

  @Test
  void truncatesAResponseThatSpansALoss() {
    series.readListener = () -> shards.timelineId = "second";
    assertThatThrownBy(() -> server.sendGet(SERIES)).isInstanceOf(IOException.class);
  }

  @Test
  void truncatesAResponseThatRetentionOvertakes() {
    series.readListener = () -> series.earliestSecond = 115;
    assertThatThrownBy(() -> server.sendGet(SERIES + "&from_ms=100000"))
        .isInstanceOf(IOException.class);
  }

  @ParameterizedTest
  @CsvSource({"follow=false, 130000", "to_ms=110000, 110000"})
  void stopsAnEventSourceAfterABoundedSeries(String query, long endMs) throws Exception {
    String target = "/v1/matches/m1/series?" + query;
    String id = endMs + ":0;end";

    assertThat(server.sendGet(target, "Accept", "text/event-stream").body())
        .endsWith("event: end\nid: " + id + "\ndata: {\"end\":true}\n\n");
    assertThat(
            server.sendGet(target, "Accept", "text/event-stream", "Last-Event-ID", id).statusCode())
        .isEqualTo(204);
  }

  @Test
  void waitsForTheCurrentSecondWhileScoringIsBehind() throws Exception {
    series.stalledReadCount.set(3);
    assertThat(readLines(SERIES + "&end_marker=true")).hasSize(31).endsWith(SeriesRow.END_MARKER);
  }

  @Test
  void truncatesTheResponseWhenScoringHasStopped() {
    series.stalledReadCount.set(Integer.MAX_VALUE);
    assertThatThrownBy(() -> server.sendGet(SERIES)).isInstanceOf(IOException.class);
  }

  @Test
  void truncatesTheResponseWhenAShardIsUnavailable() {
    series.fails = true;
    assertThatThrownBy(() -> server.sendGet(SERIES)).isInstanceOf(IOException.class);
  }

  @Test
  void refusesAFollowerBeyondTheLimitInAWayThatAnEventSourceRetries() throws Exception {
    String target = "/v1/matches/m1/series?from_ms=900000";
    List<InputStream> streams = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      streams.add(server.openStream(target).body());
    }
    assertThat(server.sendGet(target).statusCode()).isEqualTo(503);
    HttpResponse<String> response = server.sendGet(target, "Accept", "text/event-stream");
    assertThat(response.statusCode()).isEqualTo(200);
    assertThat(response.body()).startsWith("retry: ").contains("limits.max_connections");
    for (InputStream stream : streams) {
      stream.close();
    }
    server.waitForGauge("headstart.output.series.streams", 0);
  }

  @Test
  void omitsAnIntervalInWhichAShardDidNotCountTheTag() throws Exception {
    series.uncountedSecond = 113;

    assertThat(readLines(SERIES + "&interval=10s&by=tag:former&include_unscored=true"))
        .map(line -> Json.decode(line.getBytes(UTF_8), SeriesRow.class))
        .map(row -> row.startMs() + " " + row.player() + " " + row.tag() + " " + row.count())
        .containsExactly(
            "100000 null a 10", "100000 null b 10", "120000 null a 10", "120000 null b 10");
  }

  @Test
  void computesTheLatestSumsOnceForEachFinalSecond() throws Exception {
    String target = "/v1/matches/m1/latest?window=20s";
    series.fails = true;
    assertThat(server.sendGet(target).headers().firstValue("Cache-Control")).hasValue("no-store");
    series.fails = false;
    series.windowReadCount.set(0);

    HttpResponse<String> first = server.sendGet(target);
    String entityTag = first.headers().firstValue("ETag").orElseThrow();
    HttpResponse<String> repeated =
        server.sendGet(target, "If-None-Match", "\"x\", W/" + entityTag);

    String sums =
        "'count':2,'mean_score':0.5,'positive_count':2,'negative_count':0,'error_count':0,'unreadable_count':0";
    assertThat(first.body().replace('"', '\''))
        .isEqualTo(
            "{'match':'m1','start_ms':109000,'end_ms':129000,"
                + sums
                + ",'players':{'a':{"
                + sums
                + "}},'tags':{'lang':{'ja':{'count':0,'positive_count':0,'negative_count':0,'error_count':0,'unreadable_count':3}}}}\n");
    assertThat(repeated.statusCode()).isEqualTo(304);
    for (HttpResponse<String> response : List.of(first, repeated)) {
      assertThat(response.headers().allValues("Cache-Control")).containsExactly("max-age=1");
      assertThat(response.headers().allValues("ETag")).containsExactly(entityTag);
    }
    assertThat(series.windowReadCount).hasValue(1);

    series.openSecond = 130;
    series.earliestSecond = 115;
    HttpResponse<String> next = server.sendGet(target, "If-None-Match", entityTag);
    assertThat(next.body()).contains("\"end_ms\":130000");
    assertThat(next.headers().firstValue("Headstart-Missing")).hasValue("0-115000;reason=expired");
  }

  @Test
  void recomputesTheLatestSumsAfterALoss() throws Exception {
    String target = "/v1/matches/m1/latest";
    series.openSecond = 130;
    assertThat(server.sendGet(target).body()).contains("\"end_ms\":130000");

    series.openSecond = 120;
    assertThat(server.sendGet(target).body()).contains("\"end_ms\":130000");
    shards.timelineId = "second";
    assertThat(server.sendGet(target).body()).contains("\"end_ms\":120000");
  }

  @Test
  void variesByTokenAlsoForABrowser() throws Exception {
    HeadstartConfig config =
        HeadstartConfig.DEFAULTS.with("security.allowed_origins", "[\"https://tv.example\"]");
    try (TestServer browserServer = new TestServer(config)) {
      MatchRoutes.registerRoutes(
          browserServer.router, config, shards, series, browserServer.meters);
      for (String target : List.of("/v1/matches/m1/latest", SERIES + "&to_ms=110000")) {
        HttpResponse<String> response =
            browserServer.sendGet(target, "Origin", "https://tv.example");

        assertThat(response.headers().firstValue("Access-Control-Allow-Origin")).isPresent();
        // nginx before 1.23 reads only the last of several Vary headers.
        assertThat(response.headers().allValues("Vary"))
            .singleElement()
            .asString()
            .contains("Authorization", "Origin");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "to_ms=120000, application/x-ndjson, max-age=60",
    "to_ms=120000&follow=false&by=tag:lang, */*, max-age=60",
    "to_ms=120001, */*, no-store",
    "to_ms=115000&interval=7s, */*, max-age=60",
    "to_ms=119001&interval=7s, */*, no-store",
    "follow=false&interval=60s, */*, no-store",
    "follow=false&interval=60s&to_ms=900000, */*, no-store",
    "to_ms=120000, text/event-stream, no-store"
  })
  void letsCachesStoreOnlyFixedRangesOfFinalRows(String query, String accepted, String expected)
      throws Exception {
    series.openSecond = 120;

    HttpHeaders headers =
        server.sendGet("/v1/matches/m1/series?" + query, "Accept", accepted).headers();

    assertThat(headers.allValues("Cache-Control")).containsExactly(expected);
    assertThat(headers.firstValue("X-Accel-Buffering").isPresent())
        .isEqualTo(expected.equals("no-store"));
  }

  @Test
  void changesTheEntityTagOfARangeOnlyWithItsRows() throws Exception {
    String target = SERIES + "&from_ms=105000&to_ms=110000";
    String entityTag = server.sendGet(target).headers().firstValue("ETag").orElseThrow();

    series.earliestSecond = 105;
    assertThat(server.sendGet(target, "If-None-Match", entityTag).statusCode()).isEqualTo(304);
    server.waitForGauge("headstart.output.series.streams", 0);
    series.earliestSecond = 106;
    assertThat(server.sendGet(target, "If-None-Match", entityTag).statusCode()).isEqualTo(200);
    series.earliestSecond = 0;
    shards.timelineId = "second";
    assertThat(server.sendGet(target, "If-None-Match", entityTag).statusCode()).isEqualTo(200);
  }

  @Test
  void summarizesAMatch() throws Exception {
    assertThat(server.sendGet("/v1/matches/m1").body())
        .isEqualTo(
            "{\"match\":\"m1\",\"players\":[{\"player\":\"p9\",\"count\":2,\"key_score\":0.5}]}\n");
    assertThat(server.sendGet("/v1/matches/other").statusCode()).isEqualTo(404);
  }

  @Test
  void pagesTheMatches() throws Exception {
    assertThat(readLines("/v1/matches?limit=2"))
        .containsExactly("{\"matches\":[{\"match\":\"m1\"},{\"match\":\"m2\"}],\"next\":\"m2\"}");
    assertThat(readLines("/v1/matches?limit=2&after=m2"))
        .containsExactly("{\"matches\":[{\"match\":\"m3\"}]}");
  }

  @ParameterizedTest
  @CsvSource({
    "/v1/matches/m1/series?interval=1500ms, interval must be",
    "/v1/matches/m1/series?interval=0s, interval must be",
    "/v1/matches/m1/series?interval=5, interval must be",
    "/v1/matches/m1/series?by=team, by must be",
    "/v1/matches/m1/series?by=tag:, by must be",
    "/v1/matches/m1/series?by=tag:team, setting series.tags",
    "/v1/matches/m1/series?tag=team:home, setting series.tags",
    "/v1/matches/m1/series?tag=team, tag must be NAME:VALUE",
    "/v1/matches/m1/series?by=tag:lang&tag=model:a, must name the same tag",
    "/v1/matches/m1/series?by=tag:lang&player=a, of players or of a tag",
    "/v1/matches/m1/series?by=player&tag=lang:en, of players or of a tag",
    "/v1/matches/m1/latest?window=301s, window must be a multiple of 1s up to 5m",
    "/v1/matches/m1/latest?window=0s, window must be",
    "/v1/matches/m1/series?from_ms=-1, from_ms must be",
    "/v1/matches/m1/series?from_ms=2&to_ms=1, from_ms must not",
    "/v1/matches/m1/series?from=0, unknown query parameter",
    "/v1/matches?limit=0, limit must be",
    "/v1/matches/m1?player=a, unknown query parameter"
  })
  void namesAnInvalidParameter(String target, String expectedDetail) throws Exception {
    HttpResponse<String> response = server.sendGet(target);
    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).contains(expectedDetail);
  }

  private List<String> readLines(String target) throws Exception {
    return server.sendGet(target).body().lines().filter(line -> !line.isEmpty()).toList();
  }

  private List<Long> readStarts(String target) throws Exception {
    return readLines(target).stream()
        .map(line -> Json.decode(line.getBytes(UTF_8), SeriesRow.class).startMs())
        .toList();
  }
}
