package dev.headstart.broker.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.broker.http.InMemoryShards;
import dev.headstart.broker.http.TestServer;
import dev.headstart.broker.shard.CorrectionPage;
import dev.headstart.broker.shard.CorrectionQuery;
import dev.headstart.broker.shard.OffsetTimeline;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.message.Correction;
import java.io.BufferedReader;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CorrectionRoutesTest {
  private static final HeadstartConfig CONFIG =
      HeadstartConfig.DEFAULTS.with("limits.max_consumers", "1");
  private static final String TARGET = "/v1/corrections?shard=0";

  private final TestServer server = new TestServer(CONFIG);
  private final InMemoryShards shards = new InMemoryShards();
  private volatile long earliestId = 10;
  private volatile long endId = 13;

  @BeforeEach
  void registerRoutes() {
    OutputRoutes.registerRoutes(server.router, CONFIG.limits(), shards, server.meters)
        .addCorrectionsRoute(server.router, (shard, query) -> readOneCorrection(query));
  }

  @AfterEach
  void checkPermitsAndStopServer() throws InterruptedException {
    server.waitForGauge("headstart.output.consumers", 0);
    server.close();
  }

  @ParameterizedTest
  @CsvSource({"earliest, 0:10, 3", "0:12, 0:12, 1", "latest, 0:13, 0"})
  void readsEveryPageFromItsStart(String from, String expectedStart, int expectedCount)
      throws Exception {
    HttpResponse<String> response = server.sendGet(TARGET + "&follow=false&from=" + from);

    assertThat(response.headers().firstValue("Headstart-Resume-From")).contains(expectedStart);
    assertThat(response.headers().firstValue("Headstart-End-Offsets")).contains("0:13");
    assertThat(response.body().lines().filter(line -> !line.isEmpty()))
        .hasSize(expectedCount)
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({"0:9, 410, 0:10", "0:14, 409, 0:10"})
  void refusesAnExpiredOrLostPosition(String from, int expectedStatus, String resumeFrom)
      throws Exception {
    HttpResponse<String> response = server.sendGet(TARGET + "&from=" + from);

    assertThat(response.statusCode()).isEqualTo(expectedStatus);
    assertThat(response.body()).contains("\"resume_from\":\"" + resumeFrom + "\"");
  }

  @ParameterizedTest
  @CsvSource({
    "'/v1/scores?from=0:2,1:2,2:2'",
    "/v1/scores?from=0:2",
    "/v1/scores?shard=2",
    "'/v1/corrections?from=0:2,1:2,2:2'"
  })
  void rejectsAnotherShardCountOnlyAfterTheBrokerHasJoined(String target) throws Exception {
    shards.hasJoined = false;
    assertThat(server.sendGet(target).statusCode()).isEqualTo(503);

    shards.hasJoined = true;
    assertThat(server.sendGet(target).statusCode()).isEqualTo(400);
  }

  @Test
  void refusesAConsumerBeyondTheLimitInAWayThatAnEventSourceRetries() throws Exception {
    try (InputStream unused = server.openStream(TARGET).body()) {
      assertThat(server.sendGet(TARGET).statusCode()).isEqualTo(503);
      HttpResponse<String> response = server.sendGet(TARGET, "Accept", "text/event-stream");
      assertThat(response.statusCode()).isEqualTo(200);
      assertThat(response.body()).startsWith("retry: ");
    }
  }

  @Test
  void advancesThePositionPastFilteredCorrections() throws Exception {
    assertThat(server.sendGet(TARGET + "&follow=false&match=other&positions=true").body())
        .doesNotContain("correction_id")
        .endsWith("{\"position\":\"0:13\",\"resume_from\":\"0:13\"}\n");
  }

  @Test
  void namesTheExpiredRangeAfterARequestedTime() throws Exception {
    earliestId = OffsetTimeline.computeBound(1_800_000_005_000L) + 1;
    String target = TARGET + "&follow=false&from=";

    assertThat(server.sendGet(target + "1800000005000").headers().firstValue("Headstart-Missing"))
        .contains("1800000005000-1800000005001;reason=expired");
    assertThat(server.sendGet(target + "1800000000000", "Accept", "text/event-stream").body())
        .contains("event: missing\ndata: {\"from_ms\":1800000000000,\"to_ms\":1800000005001,");
    for (String from : List.of("1800000005001", "earliest", "latest")) {
      assertThat(server.sendGet(target + from).headers().firstValue("Headstart-Missing")).isEmpty();
    }
  }

  @Test
  void resumesAndEndsAnEventStream() throws Exception {
    String target = TARGET + "&follow=false";

    assertThat(
            server.sendGet(target, "Accept", "text/event-stream", "Last-Event-ID", "0:12").body())
        .containsOnlyOnce("correction_id")
        .contains("id: 0:13\ndata: ", "event: end\nid: 0:13;end");
    assertThat(
            server
                .sendGet(target, "Accept", "text/event-stream", "Last-Event-ID", "0:13;end")
                .statusCode())
        .isEqualTo(204);
  }

  @Test
  void followsWithAConsumerPermitAndAbortsOnceItsPositionExpires() throws Exception {
    try (BufferedReader body =
        new BufferedReader(
            new InputStreamReader(server.openStream(TARGET + "&from=latest").body(), UTF_8))) {
      Iterator<String> lines = body.lines().filter(line -> !line.isEmpty()).iterator();
      assertThat(server.sendGet("/v1/scores").statusCode()).isEqualTo(503);

      endId = 14;
      assertThat(lines.next()).contains("\"correction_id\":13");
      earliestId = 20;

      assertThatThrownBy(lines::next).isInstanceOf(UncheckedIOException.class);
    }
  }

  private CompletableFuture<CorrectionPage> readOneCorrection(CorrectionQuery query) {
    long earliest = earliestId;
    long end = Math.max(earliest, endId);
    long id = Math.max(earliest, Math.min(query.position(), end));
    List<Correction> corrections =
        id == end || query.match() != null
            ? List.of()
            : List.of(
                new Correction(
                    0, 7, id, 1, null, "m1", null, null, null, null, Map.of(), "golo", 0.5f, "m:1",
                    1, false));
    return CompletableFuture.completedFuture(
        new CorrectionPage(
            earliest, end, query.position() > end, id, Math.min(id + 1, end), corrections));
  }
}
