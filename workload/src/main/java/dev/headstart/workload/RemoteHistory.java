package dev.headstart.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.client.HeadstartClient;
import dev.headstart.client.Role;
import dev.headstart.core.Json;
import dev.headstart.core.config.TenantSettings;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.history.HistorySource;
import dev.headstart.core.history.LatencyPage;
import dev.headstart.core.history.NotePage;
import dev.headstart.report.TenantStatement;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;

/** The history of a cluster, over HTTP. */
public record RemoteHistory(HeadstartClient client) implements HistorySource {
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration STATEMENT_TIMEOUT = Duration.ofMinutes(2);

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

  @Override
  public LatencyPage readLatencies(long fromSecond, String match) throws IOException {
    return readJson(
        "/v1/history/latencies?from_second=%d&match=%s"
            .formatted(fromSecond, URLEncoder.encode(match, StandardCharsets.UTF_8)),
        LatencyPage.class);
  }

  @Override
  public TenantSettings readTenants() throws IOException {
    return readJson("/v1/history/tenants", TenantSettings.class);
  }

  /** Has a broker build the statement, because a tenant's token cannot read the history itself. */
  public TenantStatement requestStatement(String tenant, long fromMs, long toMs)
      throws IOException {
    String target =
        "/v1/report?format=json&from_ms=%s&to_ms=%s&tenant=%s"
            .formatted(fromMs, toMs, URLEncoder.encode(tenant, UTF_8));
    return Json.decode(
        client.requestJson(Role.CONSUME, "GET", target, null, STATEMENT_TIMEOUT),
        TenantStatement.class);
  }

  private <T> T readJson(String target, Class<T> type) throws IOException {
    return Json.decode(
        client.requestJson(Role.CONSUME, "GET", target, null, ATTEMPT_TIMEOUT), type);
  }
}
