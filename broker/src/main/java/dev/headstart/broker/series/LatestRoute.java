package dev.headstart.broker.series;

import dev.headstart.broker.http.ApiRequest;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.http.CacheHeaders;
import dev.headstart.broker.shard.SeriesQuery;
import dev.headstart.broker.shard.SeriesService;
import dev.headstart.broker.shard.SeriesTotals;
import dev.headstart.broker.shard.SeriesWindow;
import dev.headstart.broker.shard.ShardService;
import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.broker.shard.WindowQuery;
import dev.headstart.core.message.Identifiers;
import dev.headstart.core.message.LatestSums;
import dev.headstart.core.record.MissingRange;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/**
 * {@code GET /v1/matches/{match}/latest}. Its answer depends only on the last final second, so it
 * is equal on all brokers, and a broker computes it once a second for all viewers. Thread-safe.
 */
final class LatestRoute {
  private static final String MAX_WINDOW = "5m";
  private static final int MAX_AGE_SECONDS = 1;
  private static final int MAX_CACHED_BYTES = 16 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 1024;

  private record Answer(ApiResponse response, String entityTag) {}

  /** The answers that end at one second. A loss changes the timeline, and may change them. */
  private record Generation(
      long endSecond,
      Optional<String> timelineId,
      Map<WindowQuery, CompletableFuture<Answer>> answers,
      AtomicLong cachedBytes) {
    Generation(long endSecond, Optional<String> timelineId) {
      this(endSecond, timelineId, new ConcurrentHashMap<>(), new AtomicLong());
    }
  }

  private final ShardService shards;
  private final SeriesService series;
  private final Executor encodingExecutor;
  private final AtomicReference<Generation> generation =
      new AtomicReference<>(new Generation(0, Optional.empty()));

  LatestRoute(ShardService shards, SeriesService series, Executor encodingExecutor) {
    this.shards = shards;
    this.series = series;
    this.encodingExecutor = encodingExecutor;
  }

  CompletableFuture<ApiResponse> getLatest(ApiRequest request) {
    String match = Identifiers.normalize(request.getPathParameter("match"));
    long windowSeconds =
        SeriesRequest.parseDurationMs(
                "window", request.getQueryParameter("window").orElse("10s"), MAX_WINDOW)
            / 1000;
    return series
        .readTagValues(List.of())
        .thenCompose(page -> getAnswer(match, windowSeconds, page.openSecond()))
        .thenApply(
            answer ->
                CacheHeaders.createCacheableResponse(
                    request, answer.entityTag(), MAX_AGE_SECONDS, answer::response));
  }

  private CompletableFuture<Answer> getAnswer(String match, long windowSeconds, long openSecond) {
    if (openSecond < windowSeconds) {
      throw new ShardUnavailableException("no second is final yet");
    }
    Optional<String> timelineId = shards.findTimelineId();
    Generation current =
        generation.updateAndGet(
            previous ->
                previous.endSecond() >= openSecond && previous.timelineId().equals(timelineId)
                    ? previous
                    : new Generation(openSecond, timelineId));
    WindowQuery query =
        new WindowQuery(match, current.endSecond() - windowSeconds, current.endSecond());
    CompletableFuture<Answer> result = new CompletableFuture<>();
    CompletableFuture<Answer> shared = current.answers().putIfAbsent(query, result);
    if (shared != null) {
      return shared;
    }
    var unused =
        computeAnswer(query)
            .whenComplete(
                (answer, failure) -> {
                  if (failure != null
                      || current
                              .cachedBytes()
                              .addAndGet(
                                  ENTRY_OVERHEAD_BYTES + (long) answer.response().getBody().length)
                          > MAX_CACHED_BYTES) {
                    current.answers().remove(query);
                  }
                  if (failure == null) {
                    result.complete(answer);
                  } else {
                    result.completeExceptionally(failure);
                  }
                });
    return result;
  }

  /** The missing ranges are read last, so that they include what expired during the read. */
  private CompletableFuture<Answer> computeAnswer(WindowQuery query) {
    return series
        .readWindow(query)
        .thenCompose(
            window ->
                series
                    .findMissingRanges(
                        new SeriesQuery(query.match(), null, false, query.fromSecond()))
                    .thenApplyAsync(
                        ranges -> encodeAnswer(query, window, ranges), encodingExecutor));
  }

  private static Answer encodeAnswer(
      WindowQuery query, SeriesWindow window, List<MissingRange> missingRanges) {
    long startMs = 1000 * query.fromSecond();
    long endMs = 1000 * query.endSecond();
    Map<String, Map<String, LatestSums.Part>> tags = new TreeMap<>();
    window.tags().forEach((tag, sums) -> tags.put(tag, describeParts(sums.totalsByValue())));
    LatestSums.Part total = describeTotals(window.totals());
    ApiResponse response =
        ApiResponse.ofJson(
                new LatestSums(
                    query.match(),
                    startMs,
                    endMs,
                    total.count(),
                    total.meanScore(),
                    total.positiveCount(),
                    total.negativeCount(),
                    total.errorCount(),
                    total.unreadableCount(),
                    describeParts(window.players()),
                    window.omitsPlayers(),
                    tags))
            .withMissingRanges(
                missingRanges.stream()
                    .filter(range -> range.toMs() > startMs && range.fromMs() < endMs)
                    .toList());
    return new Answer(response, CacheHeaders.computeEntityTag(response.getBody()));
  }

  private static Map<String, LatestSums.Part> describeParts(
      Map<String, SeriesTotals> totalsByName) {
    Map<String, LatestSums.Part> parts = new TreeMap<>();
    totalsByName.forEach((name, totals) -> parts.put(name, describeTotals(totals)));
    return parts;
  }

  private static LatestSums.Part describeTotals(SeriesTotals totals) {
    return new LatestSums.Part(
        totals.getCount(),
        totals.getCount() == 0 ? null : totals.getMeanScore(),
        totals.getPositiveCount(),
        totals.getNegativeCount(),
        totals.getErrorCount(),
        totals.getUnreadableCount());
  }
}
