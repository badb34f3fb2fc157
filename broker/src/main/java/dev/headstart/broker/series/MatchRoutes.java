package dev.headstart.broker.series;

import dev.headstart.broker.http.AccessRole;
import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiRequest;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.http.EndEvent;
import dev.headstart.broker.http.HttpRouter;
import dev.headstart.broker.http.SharedLimit;
import dev.headstart.broker.http.ThreadPools;
import dev.headstart.broker.shard.NamePage;
import dev.headstart.broker.shard.PlayerSummary;
import dev.headstart.broker.shard.SeriesService;
import dev.headstart.broker.shard.ShardService;
import dev.headstart.core.config.LimitsConfig;
import dev.headstart.core.message.Identifiers;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** {@code GET /v1/matches}, a match's summary and its series. */
public final class MatchRoutes {
  private static final int DEFAULT_PAGE_SIZE = 1000;
  private static final int MAX_PAGE_SIZE = 10_000;

  private record ListedMatch(String match) {}

  /** {@code next} is the value of {@code after} for the next page, if there is one. */
  private record MatchList(
      List<ListedMatch> matches, @Nullable String next, @Nullable Boolean incomplete) {}

  private record MatchSummary(String match, List<PlayerSummary> players, @Nullable String next) {}

  private final ShardService shards;
  private final SeriesService series;
  private final int maxFollowers;
  private final SharedLimit followerPermits;
  private final SeriesBudget budget;
  private final Executor backfillExecutor =
      ThreadPools.createIdleEndingPool(
          "series-backfill", Math.max(1, Runtime.getRuntime().availableProcessors() / 4));

  private MatchRoutes(ShardService shards, SeriesService series, LimitsConfig limits) {
    this.shards = shards;
    this.series = series;
    int maxConnections = limits.maxConnections();
    maxFollowers =
        maxConnections - maxConnections / 4 - Math.min(limits.maxConsumers(), maxConnections / 8);
    budget = new SeriesBudget(limits.maxInFlightSize().bytes());
    followerPermits = new SharedLimit(maxFollowers);
  }

  /**
   * Streams may take three quarters of the connections. Series leave a part of those to score
   * streams.
   */
  public static void registerRoutes(
      HttpRouter router,
      LimitsConfig limits,
      ShardService shards,
      SeriesService series,
      MeterRegistry meters) {
    MatchRoutes routes = new MatchRoutes(shards, series, limits);
    router.addTenantRoute(
        "GET", "/v1/matches?after&limit", AccessRole.CONSUME, routes::listMatches);
    router.addTenantRoute(
        "GET", "/v1/matches/{match}?after&limit", AccessRole.CONSUME, routes::getMatch);
    router.addTenantRoute(
        "GET",
        "/v1/matches/{match}/series?interval&player&by&from_ms&to_ms&follow&end_marker&include_unscored",
        AccessRole.SERIES,
        routes::getSeries);
    Gauge.builder("headstart.output.series.streams", routes.followerPermits::getUsedCount)
        .register(meters);
    Gauge.builder("headstart.output.series.bytes", routes.budget::getReservedBytes)
        .register(meters);
  }

  private CompletableFuture<ApiResponse> listMatches(ApiRequest request) {
    NamePage page = parsePage(request);
    return request
        .findTenantScope()
        .map(scope -> TenantMatchLister.listMatches(series, scope, page))
        .orElseGet(() -> series.listMatches(page))
        .thenApply(
            matches ->
                ApiResponse.ofJson(
                    new MatchList(
                        matches.names().stream()
                            .limit(page.limit() - 1L)
                            .map(ListedMatch::new)
                            .toList(),
                        findNext(page, matches.names(), match -> match),
                        matches.incomplete() ? true : null)));
  }

  private CompletableFuture<ApiResponse> getMatch(ApiRequest request) {
    String match = Identifiers.normalize(request.getPathParameter("match"));
    NamePage page = parsePage(request);
    return shards
        .getMatchSummary(match, page)
        .thenApply(
            players ->
                players.isEmpty() && page.after().isEmpty()
                    ? ApiResponse.ofProblem(404, "match \"" + match + "\" has no scored message")
                    : ApiResponse.ofJson(
                        new MatchSummary(
                            match,
                            players.stream().limit(page.limit() - 1L).toList(),
                            findNext(
                                page,
                                players,
                                player -> PlayerSummary.toCursor(player.player())))));
  }

  private CompletableFuture<ApiResponse> getSeries(ApiRequest request) {
    SeriesRequest parsed = SeriesRequest.parse(request, series.getConfirmedTimeMs());
    if (parsed.isBounded() && EndEvent.isReceived(request)) {
      return CompletableFuture.completedFuture(EndEvent.createStopResponse());
    }
    budget.requireCapacity(parsed);
    return SeriesContinuity.checkRequest(shards, series, parsed)
        .thenApply(continuity -> openSeries(parsed, continuity, request.getTenantName()));
  }

  private ApiResponse openSeries(
      SeriesRequest parsed, SeriesContinuity continuity, @Nullable String tenant) {
    if (!followerPermits.tryAcquire(tenant)) {
      throw ApiException.ofUnavailable(
          tenant != null
              ? "this tenant has reached its share, on this broker, of the series responses in limits.max_connections"
              : "this broker has "
                  + maxFollowers
                  + " series responses, their share of limits.max_connections");
    }
    return ApiResponse.ofStream(
            (parsed.isEventStream() ? ApiResponse.EVENT_STREAM : "application/x-ndjson")
                + "; charset=utf-8",
            new SeriesStream(
                series,
                parsed,
                continuity,
                budget,
                backfillExecutor,
                tenant,
                () -> followerPermits.release(tenant)))
        .withMissingRanges(continuity.missingRanges())
        .withHeader("X-Accel-Buffering", "no");
  }

  /** Asks for one more element than the response holds, to learn whether there is another page. */
  private static NamePage parsePage(ApiRequest request) {
    long limit = request.getWholeNumber("limit", DEFAULT_PAGE_SIZE);
    if (limit < 1 || limit > MAX_PAGE_SIZE) {
      throw new ApiException(400, "limit must be from 1 to " + MAX_PAGE_SIZE + ", found " + limit);
    }
    return new NamePage(request.getQueryParameter("after").orElse(""), (int) limit + 1);
  }

  private static <T> @Nullable String findNext(
      NamePage page, List<T> elements, Function<T, String> getName) {
    return elements.size() < page.limit() ? null : getName.apply(elements.get(page.limit() - 2));
  }
}
