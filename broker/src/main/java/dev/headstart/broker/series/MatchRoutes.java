package dev.headstart.broker.series;

import dev.headstart.broker.http.AccessRole;
import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiRequest;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.http.CacheHeaders;
import dev.headstart.broker.http.EndEvent;
import dev.headstart.broker.http.HttpRouter;
import dev.headstart.broker.http.SharedLimit;
import dev.headstart.broker.http.ThreadPools;
import dev.headstart.broker.shard.MatchTag;
import dev.headstart.broker.shard.NamePage;
import dev.headstart.broker.shard.PlayerSummary;
import dev.headstart.broker.shard.SeriesService;
import dev.headstart.broker.shard.ShardService;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.LimitsConfig;
import dev.headstart.core.config.SeriesConfig;
import dev.headstart.core.message.Identifiers;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** {@code GET /v1/matches}, a match's summary, its series and its latest sums. */
public final class MatchRoutes {
  private static final int DEFAULT_PAGE_SIZE = 1000;
  private static final int MAX_PAGE_SIZE = 10_000;

  /** Bounds how long a cache serves final rows after a loss, or to a revoked token. */
  private static final int RANGE_MAX_AGE_SECONDS = 60;

  private record ListedMatch(String match) {}

  /** {@code next} is the value of {@code after} for the next page, if there is one. */
  private record MatchList(
      List<ListedMatch> matches, @Nullable String next, @Nullable Boolean incomplete) {}

  private record MatchSummary(String match, List<PlayerSummary> players, @Nullable String next) {}

  private final ShardService shards;
  private final SeriesService series;
  private final List<String> configuredTags;
  private final int maxFollowers;
  private final SharedLimit followerPermits;
  private final SeriesBudget budget;
  private final Executor backfillExecutor =
      ThreadPools.createIdleEndingPool(
          "series-backfill", Math.max(1, Runtime.getRuntime().availableProcessors() / 4));

  private MatchRoutes(ShardService shards, SeriesService series, HeadstartConfig config) {
    LimitsConfig limits = config.limits();
    configuredTags = config.series().tags();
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
      HeadstartConfig config,
      ShardService shards,
      SeriesService series,
      MeterRegistry meters) {
    MatchRoutes routes = new MatchRoutes(shards, series, config);
    router.addTenantRoute(
        "GET", "/v1/matches?after&limit", AccessRole.CONSUME, routes::listMatches);
    router.addTenantRoute(
        "GET", "/v1/matches/{match}?after&limit", AccessRole.CONSUME, routes::getMatch);
    router.addTenantRoute(
        "GET",
        "/v1/matches/{match}/series?interval&player&by&tag&from_ms&to_ms&follow&end_marker&include_unscored",
        AccessRole.SERIES,
        routes::getSeries);
    router.addTenantRoute(
        "GET",
        "/v1/matches/{match}/latest?window",
        AccessRole.SERIES,
        new LatestRoute(shards, series, routes.backfillExecutor)::getLatest);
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
    return checkFinality(parsed)
        .thenCompose(
            isFinal ->
                SeriesContinuity.checkRequest(shards, series, parsed)
                    .thenApply(
                        continuity -> createSeriesResponse(request, parsed, continuity, isFinal)));
  }

  /**
   * Returns whether the request is for a fixed range of final rows. It fails with 400 for a tag
   * that has no series, unless the match has rows from a time when it had.
   */
  private CompletableFuture<Boolean> checkFinality(SeriesRequest parsed) {
    String tag = parsed.query().tag();
    List<MatchTag> unlistedTags =
        tag == null || SeriesConfig.isBuiltInTag(tag) || configuredTags.contains(tag)
            ? List.of()
            : List.of(new MatchTag(parsed.query().match(), tag));
    if (unlistedTags.isEmpty() && !parsed.isFixedRange()) {
      return CompletableFuture.completedFuture(false);
    }
    return series
        .readTagValues(unlistedTags)
        .thenApply(
            page -> {
              if (page.values().stream().anyMatch(values -> values.getCount() == 0)) {
                throw new ApiException(
                    400,
                    "the tag \""
                        + tag
                        + "\" has no series; add it to the brokers' setting series.tags");
              }
              return parsed.isFixedRange() && page.openSecond() >= parsed.endSecond();
            });
  }

  /** A cache stores no aborted response, because that lacks its last chunk. */
  private ApiResponse createSeriesResponse(
      ApiRequest request, SeriesRequest parsed, SeriesContinuity continuity, boolean isFinal) {
    Supplier<ApiResponse> response = () -> openSeries(parsed, continuity, request.getTenantName());
    return isFinal && continuity.timelineId().isPresent()
        ? CacheHeaders.createCacheableResponse(
                request, continuity.computeEntityTag(parsed), RANGE_MAX_AGE_SECONDS, response)
            .withHeader("Vary", CacheHeaders.VARY + ", Accept, Last-Event-ID")
        : response.get().withHeader("X-Accel-Buffering", "no");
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
        .withMissingRanges(continuity.missingRanges());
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
