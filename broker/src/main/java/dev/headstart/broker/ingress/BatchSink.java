package dev.headstart.broker.ingress;

import dev.headstart.broker.http.ApiRequest;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The destination of parsed batches: {@link LogSink}, or {@link ShadowSink} in a shadow cluster.
 * Implementations are thread-safe.
 */
interface BatchSink {
  /**
   * Samples, admits and appends {@code batch}, and returns the response to its request.
   *
   * @param isReported whether the detectors already know the batch through {@link DemandRoute}
   * @param rejected the skipped lines, or null if the request skips none
   */
  CompletableFuture<ApiResponse> appendBatch(
      BatchAttempt attempt,
      ParsedBatch batch,
      boolean isReported,
      @Nullable List<InvalidLineException.Rejection> rejected);

  /** Answers a request whose body this broker cannot hold. {@code countsByMatch} is an estimate. */
  CompletableFuture<ApiResponse> refuseBody(
      ApiRequest request, BatchId id, Map<String, Double> countsByMatch, ApiResponse refusal);
}
