package dev.headstart.workload.report;

import dev.headstart.client.HeadstartClient;
import dev.headstart.client.Role;
import dev.headstart.core.Json;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.history.HistorySource;
import dev.headstart.core.history.LatencyPage;
import dev.headstart.core.history.NotePage;
import java.io.IOException;
import java.time.Duration;

/** The history of a cluster, over HTTP. */
public record RemoteHistory(HeadstartClient client) implements HistorySource {
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(5);

  @Override
  public ClusterStatus readStatus() throws IOException {
    return readJson("/v1/status", ClusterStatus.class);
  }

  @Override
  public NotePage readNotes(long fromMs, long toMs, long after) throws IOException {
    return readJson(
        "/v1/history/notes?from_ms=" + fromMs + "&to_ms=" + toMs + "&after=" + after,
        NotePage.class);
  }

  @Override
  public LatencyPage readLatencies(long fromSecond) throws IOException {
    return readJson("/v1/history/latencies?from_second=" + fromSecond, LatencyPage.class);
  }

  private <T> T readJson(String target, Class<T> type) throws IOException {
    return Json.decode(
        client.requestJson(Role.CONSUME, "GET", target, null, ATTEMPT_TIMEOUT), type);
  }
}
