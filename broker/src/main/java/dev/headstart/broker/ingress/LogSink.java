package dev.headstart.broker.ingress;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.headstart.broker.http.ApiRequest;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.ShardService;
import dev.headstart.core.message.ChunkBodies;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Saves batches in the shards' logs. Thread-safe. */
final class LogSink implements BatchSink {
  private record Answer(int accepted, List<InvalidLineException.Rejection> rejected) {}

  private final String chunksOffer;
  private final BatchRefuser refuser;
  private final BatchWriter writer;

  LogSink(
      ShardService shards,
      IngressGate gate,
      RefusalCounter refusals,
      RecentBatches recentBatches,
      String chunksOffer) {
    this.chunksOffer = chunksOffer;
    refuser = new BatchRefuser(shards, gate, refusals, recentBatches);
    writer = new BatchWriter(shards, gate, refuser, recentBatches);
  }

  @Override
  public CompletableFuture<ApiResponse> appendBatch(
      BatchAttempt attempt,
      ParsedBatch batch,
      boolean isReported,
      @Nullable List<InvalidLineException.Rejection> rejected) {
    ApiResponse response =
        createResponse(batch.getMessageCount(), rejected)
            .withHeader(ChunkBodies.OFFER_HEADER, chunksOffer);
    return writer.saveBatch(attempt, batch, isReported).thenApply(saved -> response);
  }

  @Override
  public CompletableFuture<ApiResponse> refuseBody(
      ApiRequest request, BatchId id, Map<String, Double> countsByMatch, ApiResponse refusal) {
    return refuser.refuseUnreadBatch(
        id,
        countsByMatch,
        AttemptParameters.getAgeMs(request),
        AttemptParameters.getRefusedMs(request),
        refusal);
  }

  private static ApiResponse createResponse(
      int messageCount, @Nullable List<InvalidLineException.Rejection> rejected) {
    if (rejected != null) {
      return ApiResponse.ofJson(new Answer(messageCount, rejected));
    }
    byte[] json = ("{\"accepted\":" + messageCount + "}\n").getBytes(US_ASCII);
    return ApiResponse.ofBytes(200, "application/json", json);
  }
}
