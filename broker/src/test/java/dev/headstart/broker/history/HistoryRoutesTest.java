package dev.headstart.broker.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.http.ApiRequest;
import dev.headstart.broker.http.RawConnection;
import dev.headstart.broker.http.TestServer;
import dev.headstart.broker.shard.HistoryStore;
import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.core.Json;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.history.HistoryNote;
import dev.headstart.core.history.LatencyPage;
import dev.headstart.core.history.LatencyQuery;
import dev.headstart.core.history.NotePage;
import dev.headstart.core.record.MissingRange;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryRoutesTest implements HistoryStore {
  private static final String LATENCIES = "/v1/history/latencies";

  private final CompletableFuture<LatencyPage> page = new CompletableFuture<>();
  private final AtomicInteger readCount = new AtomicInteger();
  private volatile List<HistoryNote> storedNotes = List.of();
  private volatile List<MissingRange> missingRanges = List.of();
  private volatile boolean isTimeConfirmed = true;

  @Test
  void servesOnlyTheFirstStoredSampleOfASecond() throws Exception {
    storedNotes =
        List.of(
            createNote(1010, "quiet"),
            createNote(1010, "alert"),
            createNote(1020, "alert"),
            createNote(2010, "burst"));
    try (TestServer server = startServer()) {
      assertThat(listPhases(server, 0)).containsExactly("quiet", "burst");
      assertThat(listPhases(server, 1010)).containsExactly("burst");
    }
  }

  @Test
  void namesTheMissingRangesOfNotesInAHeader() throws Exception {
    missingRanges = List.of(new MissingRange(0, 5000, MissingRange.Reason.EXPIRED));
    try (TestServer server = startServer()) {
      HttpResponse<String> response = server.sendGet("/v1/history/notes");

      assertThat(response.headers().firstValue(MissingRange.HEADER))
          .contains("0-5000;reason=expired");
      assertThat(response.body()).doesNotContain("5000");
    }
  }

  @Test
  void refusesSamplesAndReportsUntilTheTimeIsConfirmed() throws Exception {
    isTimeConfirmed = false;
    try (TestServer server = startServer()) {
      assertThat(server.sendGet("/v1/history").statusCode()).isEqualTo(503);
      assertThat(server.sendGet("/v1/report").statusCode()).isEqualTo(503);
    }
  }

  @Test
  void refusesReadsBeyondTheLimitUntilOthersEnd() throws Exception {
    try (TestServer server = startServer()) {
      assertThat(server.sendGet(LATENCIES + "?from_second=x").statusCode()).isEqualTo(400);
      for (int index = 1; index < HistoryRoutes.MAX_CONCURRENT_READS; index++) {
        try (RawConnection abandoned = server.openConnection()) {
          abandoned.sendText("GET " + LATENCIES + " HTTP/1.1\r\n\r\n");
        }
      }
      try (RawConnection last = server.openConnection()) {
        last.sendText("GET " + LATENCIES + " HTTP/1.1\r\n\r\n");
        TestServer.waitUntil(() -> readCount.get() == HistoryRoutes.MAX_CONCURRENT_READS);

        assertThat(server.sendGet(LATENCIES).body()).contains("503", "reads of the history");
        assertThat(server.sendGet("/v1/history").statusCode()).isEqualTo(200);
        assertThat(server.sendGet("/v1/history/notes").statusCode()).isEqualTo(200);

        page.complete(new LatencyPage(List.of(), 0, 1));
        assertThat(last.readJsonResponse()).startsWith("HTTP/1.1 200");
        assertThat(server.sendGet(LATENCIES).statusCode()).isEqualTo(200);
      }
    }
  }

  private TestServer startServer() {
    TestServer server = new TestServer(HeadstartConfig.DEFAULTS);
    HistoryRoutes.registerRoutes(
        server.router,
        this,
        () -> {
          throw new UnsupportedOperationException();
        });
    return server;
  }

  private static List<String> listPhases(TestServer server, long afterMs) throws Exception {
    return Json.MAPPER
        .readTree(server.sendGet("/v1/history?after_ms=" + afterMs).body())
        .findValuesAsText("phase");
  }

  private static HistoryNote createNote(long timeMs, String phase) throws Exception {
    return Json.MAPPER.readValue(
        "{\"sample\": {\"time_ms\": %d, \"phase\": \"%s\"}}".formatted(timeMs, phase),
        HistoryNote.class);
  }

  @Override
  public long getConfirmedTimeMs() {
    if (!isTimeConfirmed) {
      throw new ShardUnavailableException("no confirmed time");
    }
    return getTimeMs();
  }

  @Override
  public long getTimeMs() {
    return 0;
  }

  @Override
  public CompletableFuture<Void> addNotes(List<HistoryNote> notes) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<NotePage> readNotes(long fromMs, long toMs, long after) {
    return CompletableFuture.completedFuture(new NotePage(storedNotes, 0, true, missingRanges));
  }

  @Override
  public CompletableFuture<LatencyPage> readLatencies(LatencyQuery query) {
    readCount.incrementAndGet();
    return page;
  }

  @ParameterizedTest
  @CsvSource({
    "match=m1, 97000",
    "match=m1&from_ms=98000, 100400",
    "match=m1&to_ms=100000, 100000",
    "tenant=sky, 100400"
  })
  void oneMatchsReportEndsWhereItsCountsAreFinal(String query, long expectedEndMs) {
    ApiRequest request =
        new ApiRequest(
            Map.of(),
            new QueryStringDecoder("/?" + query).parameters(),
            EmptyHttpHeaders.INSTANCE,
            new byte[0],
            null);

    assertThat(ReportRoutes.selectReportEndMs(request, 100_400)).isEqualTo(expectedEndMs);
  }
}
