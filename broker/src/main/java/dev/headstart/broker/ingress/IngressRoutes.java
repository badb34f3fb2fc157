package dev.headstart.broker.ingress;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.broker.http.AccessRole;
import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiRequest;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.http.HttpRouter;
import dev.headstart.broker.http.RouteHandler;
import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.BatchSummary;
import dev.headstart.broker.shard.ProducerIds;
import dev.headstart.broker.shard.ShardService;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.LimitsConfig;
import dev.headstart.core.message.ChunkBodies;
import dev.headstart.core.message.KeyRules;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.CompletableFuture;

/** {@code PUT /v1/producers/{producer}/batches/{sequence}}. */
public final class IngressRoutes implements RouteHandler {
  private record ShadowAnswer(boolean saved, int observed, String detail) {}

  private final LimitsConfig limits;
  private final boolean isShadow;
  private final String chunksOffer;

  private final ShardService shards;
  private final BatchWriter writer;
  private final BatchRefuser refuser;
  private final ShadowObserver observer;
  private final UnreadBatchEstimator estimator = new UnreadBatchEstimator();

  private IngressRoutes(
      HeadstartConfig config, ShardService shards, IngressGate gate, MeterRegistry meters) {
    limits = config.limits();
    isShadow = config.cluster().shadow();
    chunksOffer = ChunkBodies.formatOffer(shards.getShardCount(), limits.maxLineSize().bytes());

    this.shards = shards;
    RefusalCounter refusals = new RefusalCounter(gate, meters);
    RecentBatches recentBatches = new RecentBatches();
    refuser = new BatchRefuser(shards, gate, refusals, recentBatches);
    writer = new BatchWriter(shards, gate, refuser, recentBatches);
    observer = new ShadowObserver(shards, gate, refusals);
  }

  public static void registerRoutes(
      HttpRouter router,
      HeadstartConfig config,
      ShardService shards,
      IngressGate gate,
      MeterRegistry meters) {
    LimitsConfig limits = config.limits();
    IngressRoutes routes = new IngressRoutes(config, shards, gate, meters);
    router.addTenantRoute(
        "PUT",
        "/v1/producers/{producer}/batches/{sequence}?reported&age_ms&refused_ms&timeline",
        AccessRole.PRODUCE,
        new TimelineGuard(shards, routes));
    router.addTenantRoute(
        "POST", "/v1/demand?count&repeated", AccessRole.PRODUCE, new DemandRoute(limits, gate));
  }

  @Override
  public CompletableFuture<ApiResponse> handleRequest(ApiRequest request) {
    String producer = getProducer(request);
    long sequence = getSequence(request);
    ParsedBatch batch = parseBatch(request).withClient(request.identifyClient());

    request.requireMatches(batch.getMessageCountsByMatch().keySet(), batch::findMatchLines);
    estimator.recordBatch(request, batch.getMessageCountsByMatch());
    BatchId id = new BatchId(producer, sequence, batch.getBodyHash());
    boolean isReported = request.getFlag("reported", false);
    if (isShadow) {
      observer.observeBatch(id, batch, isReported);
      return completedFuture(createShadowResponse(batch.getMessageCount()));
    }
    ApiResponse acknowledgement =
        ApiResponse.ofBytes(
                200,
                "application/json",
                ("{\"accepted\":" + batch.getMessageCount() + "}\n").getBytes(UTF_8))
            .withHeader(ChunkBodies.OFFER_HEADER, chunksOffer);
    return writer
        .saveBatch(
            new BatchAttempt(
                id,
                getAgeMs(request),
                KeyRules.CURRENT,
                BatchSummary.of(batch.getMessageCountsByMatch(), getRefusedMs(request))),
            batch,
            isReported)
        .thenApply(saved -> acknowledgement);
  }

  @Override
  public CompletableFuture<ApiResponse> refuseBody(ApiRequest request, ApiResponse refusal) {
    if (isShadow) {
      observer.observeUnreadBatch(
          getProducer(request), getSequence(request), estimator.estimateCountsByMatch(request));
      return completedFuture(createShadowResponse(0));
    }

    return refuser.refuseUnreadBatch(
        getProducer(request),
        getSequence(request),
        estimator.estimateCountsByMatch(request),
        getAgeMs(request),
        getRefusedMs(request),
        refusal);
  }

  private ParsedBatch parseBatch(ApiRequest request) {
    String mediaType = request.getMediaType();
    if (mediaType.equals(ChunkBodies.MEDIA_TYPE)) {
      return ParsedBatch.parseChunks(
          request.getBody(), limits, shards.getShardCount(), request::reserveMemory);
    } else if (mediaType.startsWith("application/vnd.headstart.")) {
      throw new ApiException(
          415,
          "this broker does not read that Content-Type; send JSON Lines or "
              + ChunkBodies.MEDIA_TYPE);
    }
    return ParsedBatch.parseBody(request.getBody(), limits, shards.getShardCount());
  }

  private static long getRefusedMs(ApiRequest request) {
    return request.getWholeNumber("refused_ms", 0);
  }

  private static long getAgeMs(ApiRequest request) {
    return request.getWholeNumber("age_ms", BatchAttempt.NO_AGE);
  }

  private ApiResponse createShadowResponse(int observedCount) {
    return ApiResponse.ofJson(
            202,
            new ShadowAnswer(
                false, observedCount, "this is a shadow cluster, which saves no message"))
        .withHeader(ChunkBodies.OFFER_HEADER, chunksOffer);
  }

  private static long getSequence(ApiRequest request) {
    return ApiRequest.parseWholeNumber("sequence", request.getPathParameter("sequence"));
  }

  private String getProducer(ApiRequest request) {
    String producer = request.getPathParameter("producer");
    // URL decoding replaces invalid UTF-8 with U+FFFD, which would merge distinct producers.
    if (producer.indexOf('\uFFFD') >= 0) {
      throw new ApiException(400, "producer is not valid UTF-8");
    }
    long maxBytes = limits.maxIdentifierSize().bytes();
    if (producer.getBytes(UTF_8).length > maxBytes) {
      throw new ApiException(
          400, "producer exceeds limits.max_identifier_size of " + maxBytes + " bytes");
    }
    return ProducerIds.qualifyId(request.getTenantName(), producer);
  }
}
