package dev.headstart.broker.output;

import dev.headstart.broker.http.AccessRole;
import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiRequest;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.http.HttpRouter;
import dev.headstart.broker.shard.OffsetRange;
import dev.headstart.broker.shard.ShardService;
import dev.headstart.core.config.LimitsConfig;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** {@code GET /v1/scores}. */
public final class OutputRoutes {

  private final ShardService shards;
  private final int maxConsumers;
  private final Semaphore consumerPermits;
  private final StreamResources resources;

  private OutputRoutes(ShardService shards, int maxConsumers) {
    this.shards = shards;
    this.resources = StreamResources.create(shards);
    this.maxConsumers = maxConsumers;
    this.consumerPermits = new Semaphore(maxConsumers);
  }

  public static void registerRoutes(
      HttpRouter router, LimitsConfig limits, ShardService shards, MeterRegistry meters) {
    OutputRoutes routes = new OutputRoutes(shards, limits.maxConsumers());
    router.addRoute(
        "GET",
        "/v1/scores?from&match&player&shard&stripe&follow&positions",
        AccessRole.CONSUME,
        routes::getScores);
    Gauge.builder("headstart.output.consumers", routes::countConsumers).register(meters);
  }

  private CompletableFuture<ApiResponse> getScores(ApiRequest request) {
    ScoresQuery query = ScoresQuery.parse(request, shards.getShardCount());
    StreamFormat format = StreamFormat.negotiateFormat(request, query.filter());
    List<CompletableFuture<OffsetRange>> ranges =
        query.shards().stream().map(shard -> fetchOffsets(shard, query.fromMs())).toList();
    return CompletableFuture.allOf(ranges.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            unused ->
                openStream(query, format, ranges.stream().map(CompletableFuture::join).toList()));
  }

  /** With {@code fromMs}, the range starts at the first record that was received then or later. */
  private CompletableFuture<OffsetRange> fetchOffsets(int shard, OptionalLong fromMs) {
    return fromMs.isEmpty()
        ? shards.getOffsets(shard)
        : shards
            .findOffset(shard, fromMs.getAsLong())
            .thenCompose(
                offset ->
                    shards
                        .getOffsets(shard)
                        .thenApply(
                            range ->
                                new OffsetRange(Math.max(offset, range.earliest()), range.end())));
  }

  private ApiResponse openStream(ScoresQuery query, StreamFormat format, List<OffsetRange> ranges) {
    OffsetList start = new OffsetList(shards.getShardCount());
    OffsetList end = new OffsetList(shards.getShardCount());
    for (int index = 0; index < ranges.size(); index++) {
      int shard = query.shards().get(index);
      start.setOffset(shard, query.start().selectOffset(shard, ranges.get(index)));
      end.setOffset(shard, query.follow() ? Long.MAX_VALUE : ranges.get(index).end());
    }
    if (!consumerPermits.tryAcquire()) {
      throw ApiException.ofUnavailable(
          "this broker has reached limits.max_consumers of " + maxConsumers);
    }
    ScoreStream stream =
        new ScoreStream(resources, start, end, query, format, consumerPermits::release);

    ApiResponse response =
        ApiResponse.ofStream(format.getContentType(), stream)
            .withHeader("Headstart-Offsets", start.toString())
            .withHeader("X-Accel-Buffering", "no");
    if (!query.follow()) {
      response = response.withHeader("Headstart-End-Offsets", end.toString());
    }
    return format.coding() == ContentCoding.IDENTITY
        ? response
        : response.withHeader("Content-Encoding", format.coding().getHeaderValue());
  }

  private int countConsumers() {
    return maxConsumers - consumerPermits.availablePermits();
  }
}
