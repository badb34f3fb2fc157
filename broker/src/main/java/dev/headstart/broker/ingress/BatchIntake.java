package dev.headstart.broker.ingress;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiRequest;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.BatchSummary;
import dev.headstart.broker.shard.ShardService;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.LimitsConfig;
import dev.headstart.core.message.ChunkBodies;
import dev.headstart.core.message.KeyRules;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What the routes for messages do once they know a batch and its identity. Thread-safe. */
final class BatchIntake {
  private record Answer(int accepted, List<InvalidLineException.Rejection> rejected) {}

  private record ShadowAnswer(
      boolean saved,
      int observed,
      String detail,
      @Nullable List<InvalidLineException.Rejection> rejected) {}

  private final LimitsConfig limits;
  private final boolean isShadow;
  private final int shardCount;
  private final String chunksOffer;

  private final BatchWriter writer;
  private final BatchRefuser refuser;
  private final ShadowObserver observer;
  private final UnreadBatchEstimator estimator = new UnreadBatchEstimator();

  BatchIntake(HeadstartConfig config, ShardService shards, IngressGate gate, MeterRegistry meters) {
    limits = config.limits();
    isShadow = config.cluster().shadow();
    shardCount = shards.getShardCount();
    chunksOffer = ChunkBodies.formatOffer(shardCount, limits.maxLineSize().bytes());

    RefusalCounter refusals = new RefusalCounter(gate.limiter(), meters);
    RecentBatches recentBatches = new RecentBatches(config.storage().idempotencyWindow());
    refuser = new BatchRefuser(shards, gate, refusals, recentBatches);
    writer = new BatchWriter(shards, gate, refuser, recentBatches);
    observer = new ShadowObserver(shards, gate, refusals, recentBatches);
  }

  /** Parses the body if its Content-Type is the binary one. Any other type means JSON. */
  Optional<ParsedBatch> parseBinaryBody(ApiRequest request) {
    String mediaType = request.getMediaType();
    if (mediaType.equals(ChunkBodies.MEDIA_TYPE)) {
      return Optional.of(
          ParsedBatch.parseChunks(request.getBody(), limits, shardCount, request::reserveMemory));
    } else if (mediaType.startsWith("application/vnd.headstart.")) {
      throw new ApiException(
          415,
          "this broker does not read that Content-Type; send JSON Lines or "
              + ChunkBodies.MEDIA_TYPE);
    }
    return Optional.empty();
  }

  /**
   * Saves {@code parsed}, or only observes it in a shadow cluster.
   *
   * @param rejected the skipped lines, or null if the request skips none
   */
  CompletableFuture<ApiResponse> acceptBatch(
      ApiRequest request,
      BatchId id,
      ParsedBatch parsed,
      @Nullable List<InvalidLineException.Rejection> rejected) {
    ParsedBatch batch = parsed.withClient(request.identifyClient());
    request.requireMatches(batch.getMessageCountsByMatch().keySet(), batch::findMatchLines);
    estimator.recordBatch(request, batch.getMessageCountsByMatch());
    boolean isReported = request.getFlag("reported", false);
    BatchAttempt attempt =
        new BatchAttempt(
            id,
            getAgeMs(request),
            KeyRules.CURRENT,
            BatchSummary.of(batch.getMessageCountsByMatch(), getRefusedMs(request)));
    ApiResponse response = createResponse(batch.getMessageCount(), rejected);
    if (isShadow) {
      observer.observeBatch(id, batch, isReported);
      return completedFuture(response);
    }
    return writer.saveBatch(attempt, batch, isReported).thenApply(saved -> response);
  }

  /** Answers a request whose body this broker cannot hold. */
  CompletableFuture<ApiResponse> refuseBody(ApiRequest request, BatchId id, ApiResponse refusal) {
    if (isShadow) {
      observer.observeUnreadBatch(id, estimator.estimateCountsByMatch(request));
      return completedFuture(createResponse(0, null));
    }
    return refuser.refuseUnreadBatch(
        id,
        estimator.estimateCountsByMatch(request),
        getAgeMs(request),
        getRefusedMs(request),
        refusal);
  }

  private ApiResponse createResponse(
      int messageCount, @Nullable List<InvalidLineException.Rejection> rejected) {
    ApiResponse response;
    if (isShadow) {
      String detail = "this is a shadow cluster, which saves no message";
      response = ApiResponse.ofJson(202, new ShadowAnswer(false, messageCount, detail, rejected));
    } else if (rejected != null) {
      response = ApiResponse.ofJson(new Answer(messageCount, rejected));
    } else {
      byte[] json = ("{\"accepted\":" + messageCount + "}\n").getBytes(US_ASCII);
      response = ApiResponse.ofBytes(200, "application/json", json);
    }
    return response.withHeader(ChunkBodies.OFFER_HEADER, chunksOffer);
  }

  private static long getRefusedMs(ApiRequest request) {
    return request.getWholeNumber("refused_ms", 0);
  }

  private static long getAgeMs(ApiRequest request) {
    return request.getWholeNumber("age_ms", BatchAttempt.NO_AGE);
  }
}
