package dev.headstart.broker.ingress;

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
  private final LimitsConfig limits;
  private final int shardCount;

  private final BatchSink sink;
  private final UnreadBatchEstimator estimator = new UnreadBatchEstimator();

  BatchIntake(HeadstartConfig config, ShardService shards, IngressGate gate, MeterRegistry meters) {
    limits = config.limits();
    shardCount = shards.getShardCount();
    String chunksOffer = ChunkBodies.formatOffer(shardCount, limits.maxLineSize().bytes());

    RefusalCounter refusals = new RefusalCounter(gate.limiter(), meters);
    RecentBatches recentBatches = new RecentBatches(config.storage().idempotencyWindow());
    sink =
        config.cluster().shadow()
            ? new ShadowSink(gate, refusals, recentBatches, chunksOffer)
            : new LogSink(shards, gate, refusals, recentBatches, chunksOffer);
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
   * Checks that the request may send {@code parsed}, and passes it to the sink.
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
            AttemptParameters.getAgeMs(request),
            KeyRules.CURRENT,
            BatchSummary.of(
                batch.getMessageCountsByMatch(), AttemptParameters.getRefusedMs(request)));
    return sink.appendBatch(attempt, batch, isReported, rejected);
  }

  /** Answers a request whose body this broker cannot hold. */
  CompletableFuture<ApiResponse> refuseBody(ApiRequest request, BatchId id, ApiResponse refusal) {
    return sink.refuseBody(request, id, estimator.estimateCountsByMatch(request), refusal);
  }
}
