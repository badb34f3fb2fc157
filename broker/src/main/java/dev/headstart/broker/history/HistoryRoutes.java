package dev.headstart.broker.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.broker.http.AccessRole;
import dev.headstart.broker.http.ApiRequest;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.http.HttpRouter;
import dev.headstart.broker.http.RouteHandler;
import dev.headstart.broker.http.SharedLimit;
import dev.headstart.broker.shard.HistoryStore;
import dev.headstart.core.config.TenantSettings;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.history.HistoryNote;
import dev.headstart.core.history.HistorySource;
import dev.headstart.core.history.LatencyPage;
import dev.headstart.core.history.LatencyQuery;
import dev.headstart.core.history.NotePage;
import dev.headstart.core.message.Identifiers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** {@code GET /v1/history} and the pages below it. */
public final class HistoryRoutes implements HistorySource {
  private static final long RECENT_MS = Duration.ofMinutes(15).toMillis();

  /** Each read holds megabytes before its response is charged to a budget. */
  static final int MAX_CONCURRENT_READS = 16;

  private final SharedLimit notePermits = new SharedLimit(MAX_CONCURRENT_READS);

  /** Separate, because a read of latencies holds its permit while it waits for a second to end. */
  private final SharedLimit latencyPermits = new SharedLimit(MAX_CONCURRENT_READS);

  private final HistoryStore store;
  private final Supplier<ClusterStatus> status;
  private final Supplier<TenantSettings> tenants;

  private HistoryRoutes(
      HistoryStore store, Supplier<ClusterStatus> status, Supplier<TenantSettings> tenants) {
    this.tenants = tenants;
    this.store = store;
    this.status = status;
  }

  public static void registerRoutes(
      HttpRouter router, HistoryStore store, Supplier<ClusterStatus> status) {
    HistoryRoutes routes = new HistoryRoutes(store, status, router::getTenants);
    router.addTenantRoute(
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
                    .thenApplyAsync(HistoryRoutes::createNotesResponse)));
    router.addRoute(
        "GET",
        "/v1/history/latencies?from_second&match",
        AccessRole.CONSUME,
        limitConcurrency(
            routes.latencyPermits,
            request ->
                store
                    .readLatencies(
                        routes.createQuery(
                            request.getWholeNumber("from_second", 0),
                            request.getQueryParameter("match").orElse(null)))
                    .thenApplyAsync(ApiResponse::ofJson)));
    router.addSyncRoute(
        "GET",
        "/v1/history/tenants",
        AccessRole.CONSUME,
        request -> ApiResponse.ofJson(router.getTenants()));
    ReportRoutes.registerRoutes(router, routes, store::getConfirmedTimeMs);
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
    return store.readLatencies(LatencyQuery.ofAllMatches(fromSecond)).join();
  }

  @Override
  public LatencyPage readLatencies(long fromSecond, String match) {
    return store.readLatencies(createQuery(fromSecond, match)).join();
  }

  private LatencyQuery createQuery(long fromSecond, @Nullable String match) {
    return match == null
        ? LatencyQuery.ofAllMatches(fromSecond)
        : new LatencyQuery(
            fromSecond,
            Identifiers.normalize(match),
            tenants.get().ownerships().stream()
                .map(TenantSettings.Ownership::matchPrefix)
                .distinct()
                .toList());
  }

  @Override
  public TenantSettings readTenants() {
    return tenants.get();
  }

  private static ApiResponse createNotesResponse(NotePage page) {
    return ApiResponse.ofJson(page.withMissingRanges(List.of()))
        .withMissingRanges(page.missingRanges());
  }

  private static RouteHandler limitConcurrency(SharedLimit readPermits, RouteHandler handler) {
    return readPermits.limitRequests(
        "the limit of " + MAX_CONCURRENT_READS + " reads of the history", handler);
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
                            .map(
                                sample ->
                                    request
                                        .findTenantScope()
                                        .map(
                                            scope ->
                                                new TenantView(scope, tenants.get().current())
                                                    .confineSample(sample))
                                        .orElse(sample))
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
}
