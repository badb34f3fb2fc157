package dev.headstart.broker.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.broker.http.AccessRole;
import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiRequest;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.http.HttpRouter;
import dev.headstart.broker.http.RouteHandler;
import dev.headstart.broker.shard.HistoryStore;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.history.HistoryNote;
import dev.headstart.core.history.HistorySource;
import dev.headstart.core.history.LatencyPage;
import dev.headstart.core.history.NotePage;
import dev.headstart.workload.report.MatchStatement;
import dev.headstart.workload.report.RangeReport;
import dev.headstart.workload.report.Report;
import dev.headstart.workload.report.ReportFiles;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** {@code GET /v1/history}, the pages below it, and {@code /v1/report}. */
public final class HistoryRoutes implements HistorySource {
  private static final long RECENT_MS = Duration.ofMinutes(15).toMillis();

  /** One report is built at a time. */
  private static final long MAX_REPORT_BYTES = Runtime.getRuntime().maxMemory() / 4;

  /** A growing buffer and its copy take up to three times the page's size. */
  private static final int MAX_PAGE_BYTES = (int) Math.min(64 << 20, MAX_REPORT_BYTES / 3);

  /** Each read holds megabytes before its response is charged to a budget. */
  static final int MAX_CONCURRENT_READS = 16;

  /** The {@code report} command takes longer ranges. */
  private static final Duration MAX_REPORT_DURATION = Duration.ofHours(12);

  private final Semaphore notePermits = new Semaphore(MAX_CONCURRENT_READS);

  /** Separate, because a read of latencies holds its permit while it waits for a second to end. */
  private final Semaphore latencyPermits = new Semaphore(MAX_CONCURRENT_READS);

  private final HistoryStore store;
  private final Supplier<ClusterStatus> status;
  private final Executor reportExecutor =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new ArrayBlockingQueue<>(2),
          new DefaultThreadFactory("report", true),
          (task, executor) -> {
            throw ApiException.ofUnavailable("this broker is already building reports");
          });

  private HistoryRoutes(HistoryStore store, Supplier<ClusterStatus> status) {
    this.store = store;
    this.status = status;
  }

  public static void registerRoutes(
      HttpRouter router, HistoryStore store, Supplier<ClusterStatus> status) {
    HistoryRoutes routes = new HistoryRoutes(store, status);
    router.addRoute(
        "GET",
        "/v1/history?after_ms",
        AccessRole.CONSUME,
        limitConcurrency(routes.notePermits, routes::getRecentSamples));
    router.addRoute(
        "GET",
        "/v1/history/notes?from_ms&to_ms&after",
        AccessRole.CONSUME,
        limitConcurrency(
            routes.notePermits,
            request ->
                store
                    .readNotes(
                        request.getWholeNumber("from_ms", 0),
                        request.getWholeNumber("to_ms", Long.MAX_VALUE),
                        request.getWholeNumber("after", 0))
                    .thenApplyAsync(ApiResponse::ofJson)));
    router.addRoute(
        "GET",
        "/v1/history/latencies?from_second",
        AccessRole.CONSUME,
        limitConcurrency(
            routes.latencyPermits,
            request ->
                store
                    .readLatencies(request.getWholeNumber("from_second", 0))
                    .thenApplyAsync(ApiResponse::ofJson)));
    router.addRoute("GET", "/v1/report?from_ms&to_ms&match", AccessRole.CONSUME, routes::getReport);
  }

  @Override
  public ClusterStatus readStatus() {
    return status.get();
  }

  @Override
  public NotePage readNotes(long fromMs, long toMs, long after) {
    return store.readNotes(fromMs, toMs, after).join();
  }

  @Override
  public LatencyPage readLatencies(long fromSecond) {
    return store.readLatencies(fromSecond).join();
  }

  private static RouteHandler limitConcurrency(Semaphore readPermits, RouteHandler handler) {
    return request -> {
      if (!readPermits.tryAcquire()) {
        throw ApiException.ofUnavailable(
            "this broker is already serving " + MAX_CONCURRENT_READS + " reads of the history");
      }
      return completedFuture(request)
          .thenCompose(handler::handleRequest)
          .whenComplete((response, failure) -> readPermits.release());
    };
  }

  private CompletableFuture<ApiResponse> getRecentSamples(ApiRequest request) {
    long afterMs =
        Math.max(request.getWholeNumber("after_ms", 0), store.getConfirmedTimeMs() - RECENT_MS);
    NavigableMap<Long, HistoryNote.Sample> samplesBySecond = new TreeMap<>();
    // A note can start long before its sample, but is saved after it. So an empty range finds the
    // first record, and no note from there on is omitted.
    return store
        .readNotes(afterMs - afterMs % 1000, 0, 0)
        .thenCompose(start -> collectSamples(start.next(), samplesBySecond))
        .thenApply(
            unused ->
                ApiResponse.ofJson(
                    Map.of(
                        "samples",
                        samplesBySecond.values().stream()
                            .filter(sample -> sample.timeMs() > afterMs)
                            .toList())));
  }

  private CompletableFuture<Void> collectSamples(
      long after, Map<Long, HistoryNote.Sample> samplesBySecond) {
    return store
        .readNotes(0, Long.MAX_VALUE, after)
        .thenCompose(
            page -> {
              // A deposed controller may store a second sample.
              page.notes().stream()
                  .flatMap(note -> Stream.ofNullable(note.sample()))
                  .forEach(sample -> samplesBySecond.putIfAbsent(sample.timeMs() / 1000, sample));
              return page.complete()
                  ? completedFuture(null)
                  : collectSamples(page.next(), samplesBySecond);
            });
  }

  private CompletableFuture<ApiResponse> getReport(ApiRequest request) {
    long toMs =
        Math.min(request.getWholeNumber("to_ms", Long.MAX_VALUE), store.getConfirmedTimeMs());
    long fromMs = request.getWholeNumber("from_ms", toMs - Duration.ofHours(3).toMillis());
    Optional<String> match = request.getQueryParameter("match");
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            Report report =
                RangeReport.buildReport(this, fromMs, toMs, MAX_REPORT_DURATION, MAX_REPORT_BYTES);
            byte[] page =
                match.isPresent()
                    ? ReportFiles.formatPage(MatchStatement.of(report, match.get()), MAX_PAGE_BYTES)
                    : ReportFiles.formatPage(report, MAX_PAGE_BYTES);
            return ApiResponse.ofBytes(200, "text/html; charset=utf-8", page)
                .withHeader("Content-Disposition", "attachment; filename=headstart-report.html")
                .withHeader("Content-Security-Policy", "sandbox allow-scripts");
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        reportExecutor);
  }
}
