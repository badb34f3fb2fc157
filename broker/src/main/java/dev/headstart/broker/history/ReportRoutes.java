package dev.headstart.broker.history;

import dev.headstart.broker.http.AccessRole;
import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiRequest;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.http.HttpRouter;
import dev.headstart.broker.http.SharedLimit;
import dev.headstart.broker.http.ThreadPools;
import dev.headstart.core.Json;
import dev.headstart.core.history.HistoryNote;
import dev.headstart.core.history.HistorySource;
import dev.headstart.report.MatchStatement;
import dev.headstart.report.RangeReport;
import dev.headstart.report.RangeUsage;
import dev.headstart.report.ReportFiles;
import dev.headstart.report.TenantStatement;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** {@code GET /v1/report} and {@code /v1/usage}, which read the history on threads of their own. */
final class ReportRoutes {
  /** One report is built at a time. */
  private static final long MAX_REPORT_BYTES = Runtime.getRuntime().maxMemory() / 4;

  /** A growing buffer and its copy take up to three times the page's size. */
  private static final int MAX_PAGE_BYTES = (int) Math.min(64 << 20, MAX_REPORT_BYTES / 3);

  /** The {@code report} command takes longer ranges. */
  private static final Duration MAX_REPORT_DURATION = Duration.ofHours(12);

  private static final Duration DEFAULT_REPORT_DURATION = Duration.ofHours(3);

  /** A report reads 2 s beyond its range, and the latest second may not be final yet. */
  private static final long UNSETTLED_MS = 3000;

  private static final int MAX_REPORT_REQUESTS = 3;
  private static final int USAGE_THREAD_COUNT = 4;
  private static final int MAX_USAGE_REQUESTS = 128;

  private final HistorySource source;
  private final LongSupplier confirmedTimeMs;
  private final Executor reportExecutor = ThreadPools.createIdleEndingPool("report", 1);
  private final Executor usageExecutor =
      ThreadPools.createIdleEndingPool("usage", USAGE_THREAD_COUNT);

  private interface HistoryTask {
    ApiResponse run() throws IOException;
  }

  private ReportRoutes(HistorySource source, LongSupplier confirmedTimeMs) {
    this.source = source;
    this.confirmedTimeMs = confirmedTimeMs;
  }

  static void registerRoutes(
      HttpRouter router, HistorySource source, LongSupplier confirmedTimeMs) {
    ReportRoutes routes = new ReportRoutes(source, confirmedTimeMs);
    router.addTenantRoute(
        "GET",
        "/v1/report?from_ms&to_ms&match&tenant&format",
        AccessRole.CONSUME,
        new SharedLimit(MAX_REPORT_REQUESTS)
            .limitRequests("the limit on reports in progress", routes::getReport));
    router.addTenantRoute(
        "GET",
        "/v1/usage?from_ms&to_ms&tenant",
        AccessRole.CONSUME,
        new SharedLimit(MAX_USAGE_REQUESTS)
            .limitRequests("the limit on usage requests in progress", routes::getUsage));
  }

  private CompletableFuture<ApiResponse> getUsage(ApiRequest request) {
    long fromMs = request.getWholeNumber("from_ms", 0);
    long requestedToMs = request.getWholeNumber("to_ms", Long.MAX_VALUE);
    if (requestedToMs < fromMs) {
      throw new ApiException(400, "to_ms must not be less than from_ms");
    }
    long toMs = Math.min(requestedToMs, confirmedTimeMs.getAsLong());
    Optional<String> tenant = selectTenant(request);
    return runTask(
        usageExecutor,
        () -> {
          ByteArrayOutputStream lines = new ByteArrayOutputStream();
          for (RangeUsage.TenantUsage usage : RangeUsage.measureUsage(source, fromMs, toMs)) {
            if (tenant.map(usage.tenant()::equals).orElse(true)) {
              lines.writeBytes(Json.encode(usage));
              lines.write('\n');
            }
          }
          return lines.size() == 0
              ? ApiResponse.ofProblem(
                  404, "the cluster had no tenant \"" + tenant.orElse("") + "\" in this range")
              : ApiResponse.ofBytes(
                  200, "application/x-ndjson; charset=utf-8", lines.toByteArray());
        });
  }

  private CompletableFuture<ApiResponse> getReport(ApiRequest request) {
    long toMs = selectReportEndMs(request, confirmedTimeMs.getAsLong());
    long requestedFromMs =
        request.getWholeNumber("from_ms", toMs - DEFAULT_REPORT_DURATION.toMillis());
    boolean hasStart = request.getQueryParameter("from_ms").isPresent();
    Optional<String> match = request.getQueryParameter("match");
    Optional<String> tenant = selectTenant(request);
    String format = request.getQueryParameter("format").orElse("html");
    boolean isJson = format.equals("json") && tenant.isPresent() && match.isEmpty();
    if (!isJson && !format.equals("html")) {
      throw new ApiException(
          400, "format must be html, or json for a whole tenant, found \"" + format + "\"");
    }
    return runTask(
        reportExecutor,
        () -> {
          long fromMs = hasStart ? requestedFromMs : clipToHistory(requestedFromMs, toMs);
          if (tenant.isEmpty()) {
            return createPageResponse(
                match.isPresent()
                    ? ReportFiles.formatPage(
                        MatchStatement.buildStatement(
                            source,
                            match.get(),
                            fromMs,
                            toMs,
                            MAX_REPORT_DURATION,
                            MAX_REPORT_BYTES),
                        MAX_PAGE_BYTES)
                    : ReportFiles.formatPage(
                        RangeReport.buildReport(
                            source, fromMs, toMs, MAX_REPORT_DURATION, MAX_REPORT_BYTES),
                        MAX_PAGE_BYTES));
          }
          TenantStatement statement =
              TenantStatement.buildStatement(
                  source,
                  tenant.get(),
                  request.findTenantScope().orElse(null),
                  match.orElse(null),
                  fromMs,
                  toMs,
                  MAX_REPORT_DURATION,
                  MAX_REPORT_BYTES);
          return isJson
              ? ApiResponse.ofJson(statement)
              : createPageResponse(
                  match.isPresent()
                      ? ReportFiles.formatPage(statement.selectMatch(match.get()), MAX_PAGE_BYTES)
                      : ReportFiles.formatPage(statement, MAX_PAGE_BYTES));
        });
  }

  /** By default, one match's report ends where it need not wait for counts to become final. */
  static long selectReportEndMs(ApiRequest request, long nowMs) {
    long settledMs = nowMs - nowMs % 1000 - UNSETTLED_MS;
    boolean endsEarly =
        request.getQueryParameter("match").isPresent()
            && request.getWholeNumber("from_ms", 0) < settledMs;
    return Math.min(request.getWholeNumber("to_ms", endsEarly ? settledMs : nowMs), nowMs);
  }

  /** Returns the time of the first note if the whole history is younger than {@code fromMs}. */
  private long clipToHistory(long fromMs, long toMs) throws IOException {
    // An empty range finds the position of fromMs.
    if (source.readNotes(fromMs, 0, 0).next() > 0) {
      return fromMs;
    }
    return source.readNotes(fromMs, toMs, 0).notes().stream()
        .mapToLong(HistoryNote::timeMs)
        .min()
        .orElse(fromMs);
  }

  /**
   * Returns the token's tenant, or else the parameter. The 403 does not say whether another exists.
   */
  private static Optional<String> selectTenant(ApiRequest request) {
    Optional<String> requested = request.getQueryParameter("tenant");
    String own = request.getTenantName();
    if (own != null && !requested.orElse(own).equals(own)) {
      throw new ApiException(403, "this token permits only the tenant " + own);
    }
    return own == null ? requested : Optional.of(own);
  }

  private static ApiResponse createPageResponse(byte[] page) {
    return ApiResponse.ofBytes(200, "text/html; charset=utf-8", page)
        .withHeader("Content-Disposition", "attachment; filename=headstart-report.html")
        .withHeader("Content-Security-Policy", "sandbox allow-scripts");
  }

  private static CompletableFuture<ApiResponse> runTask(Executor executor, HistoryTask task) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return task.run();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        executor);
  }
}
