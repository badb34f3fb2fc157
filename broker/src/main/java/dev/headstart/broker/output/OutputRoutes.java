package dev.headstart.broker.output;

import dev.headstart.broker.http.AccessRole;
import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiRequest;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.http.EndEvent;
import dev.headstart.broker.http.HttpRouter;
import dev.headstart.broker.http.SharedLimit;
import dev.headstart.broker.shard.CorrectionService;
import dev.headstart.broker.shard.ShardService;
import dev.headstart.core.config.LimitsConfig;
import dev.headstart.core.config.TenantScope;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.CompletableFuture;

/** {@code GET /v1/scores}. */
public final class OutputRoutes {

  private final ShardService shards;
  private final int maxConsumers;
  private final SharedLimit consumerPermits;
  private final StreamResources resources;

  private OutputRoutes(ShardService shards, int maxConsumers) {
    this.shards = shards;
    this.resources = StreamResources.create(shards);
    this.maxConsumers = maxConsumers;
    this.consumerPermits = new SharedLimit(maxConsumers);
  }

  public static OutputRoutes registerRoutes(
      HttpRouter router, LimitsConfig limits, ShardService shards, MeterRegistry meters) {
    OutputRoutes routes = new OutputRoutes(shards, limits.maxConsumers());
    router.addTenantRoute(
        "GET",
        "/v1/scores?from&to_ms&match&player&shard&stripe&stripe_size&follow&positions",
        AccessRole.CONSUME,
        routes::getScores);
    Gauge.builder("headstart.output.consumers", routes.consumerPermits::getUsedCount)
        .register(meters);
    return routes;
  }

  /** Adds {@code GET /v1/corrections}, whose responses share {@code limits.max_consumers}. */
  public void addCorrectionsRoute(HttpRouter router, CorrectionService corrections) {
    CorrectionRoutes.registerRoutes(
        router, corrections, shards.getShardCount(), this::parseQuery, this::acquirePermit);
  }

  /**
   * A broker with an empty disk learns the cluster's shard count when it joins. Until then it
   * cannot tell an invalid query from a valid one, and a 400 would stop the consumer.
   */
  private ScoresQuery parseQuery(ApiRequest request) {
    try {
      return ScoresQuery.parse(request, shards.getShardCount());
    } catch (ApiException e) {
      throw shards.findTimelineId().isPresent()
          ? e
          : ApiException.ofUnavailable("this broker has not joined a cluster");
    }
  }

  /** Returns the action that releases the permit. */
  private Runnable acquirePermit(ScoresQuery query) {
    TenantScope scope = query.filter().scope();
    return consumerPermits.acquirePermit(
        scope == null ? null : scope.getTenantName(), "limits.max_consumers of " + maxConsumers);
  }

  private CompletableFuture<ApiResponse> getScores(ApiRequest request) {
    ScoresQuery query = parseQuery(request);
    StreamFormat format = StreamFormat.negotiateFormat(request, query.filter());
    if (query.isBounded() && EndEvent.isReceived(request)) {
      return CompletableFuture.completedFuture(EndEvent.createStopResponse());
    }
    return StreamStart.resolveStart(shards, query)
        .thenApply(start -> openStream(query, format, start));
  }

  private ApiResponse openStream(ScoresQuery query, StreamFormat format, StreamStart start) {

    ScoreStream stream = new ScoreStream(resources, start, query, format, acquirePermit(query));

    ApiResponse response =
        ApiResponse.ofStream(format.getContentType(), stream)
            .withHeader("Headstart-Offsets", start.startOffsets().toString())
            .withHeader(
                "Headstart-Resume-From",
                start.startOffsets().formatEntries(/* includesTimes= */ true))
            .withMissingRanges(start.missingRanges())
            .withHeader("X-Accel-Buffering", "no");
    if (query.filter().scope() != null) {
      response = response.withHeader("Headstart-Filtered", "true");
    }
    if (query.minReceivedMs().isPresent()) {
      response =
          response.withHeader(
              "Headstart-From-Ms", Long.toString(query.minReceivedMs().getAsLong()));
    }
    if (start.hasKnownEnd()) {
      response = response.withHeader("Headstart-End-Offsets", start.endOffsets().toString());
    }
    return format.coding() == ContentCoding.IDENTITY
        ? response
        : response.withHeader("Content-Encoding", format.coding().getHeaderValue());
  }
}
