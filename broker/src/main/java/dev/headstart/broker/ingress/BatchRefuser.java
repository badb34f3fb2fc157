package dev.headstart.broker.ingress;

import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.BatchSummary;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.RequestIds;
import dev.headstart.broker.shard.ShardService;
import dev.headstart.broker.shard.StateLimit;
import dev.headstart.broker.shard.StateUsage;
import dev.headstart.core.control.Refusal;
import dev.headstart.core.message.KeyRules;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Refuses a batch unless it is registered, and so may be partly saved. The local replica's record
 * of the producer may be stale, so the leader is asked before every refusal; an admitted batch does
 * not pay for that round trip. A 429 is sent only when the home shard has counted it, so no failure
 * of a broker loses a count. Thread-safe.
 */
final class BatchRefuser {
  static final Refusal SECOND_LARGE_BATCH_REFUSAL =
      Refusal.ofCapacity(Refusal.Resource.BROKERS, 1000);

  /** For counting only: the response to such a batch is made where its body is refused. */
  static final Refusal UNREAD_BATCH_REFUSAL = Refusal.ofCapacity(Refusal.Resource.BROKERS, 0);

  private static final Refusal KEY_TABLE_REFUSAL =
      Refusal.ofCapacity(Refusal.Resource.BROKERS, 5000);

  /** Below the time after which a client tries another broker. */
  private static final long MAX_DISK_REFUSAL_DELAY_MS = 300;

  private final ShardService shards;
  private final BatchSampler sampler;
  private final IngressRecorder recorder;
  private final RefusalCounter refusals;
  private final RecentBatches recentBatches;

  BatchRefuser(
      ShardService shards, IngressGate gate, RefusalCounter refusals, RecentBatches recentBatches) {
    this.shards = shards;
    sampler = gate.sampler();
    recorder = gate.recorder();
    this.refusals = refusals;
    this.recentBatches = recentBatches;
  }

  /** Fails with 429, or completes if the attempt's sequence may be registered. */
  CompletableFuture<Void> refuseBatch(BatchAttempt attempt, ParsedBatch batch, Refusal refusal) {
    return refuseUnlessRegistered(attempt, () -> countRefusal(attempt, batch, refusal));
  }

  /** Fails with 413, or completes if the attempt's sequence may be registered. */
  CompletableFuture<Void> refuseKeys(BatchAttempt attempt, ParsedBatch batch, StateLimit limit) {
    return CompletableFuture.supplyAsync(() -> IngressErrors.createKeyLimitError(limit, batch))
        .thenCompose(
            error ->
                refuseUnlessRegistered(attempt, () -> CompletableFuture.completedFuture(error)));
  }

  /**
   * Answers a batch whose body the broker could not hold: with {@code refusal}, or with 503 if its
   * sequence may be registered.
   */
  CompletableFuture<ApiResponse> refuseUnreadBatch(
      BatchId id,
      Map<String, Double> countsByMatch,
      long ageMs,
      long refusedMs,
      ApiResponse refusal) {
    return mayBeRegistered(id, ageMs)
        .thenCompose(
            mayBeRegistered -> {
              if (mayBeRegistered) {
                return CompletableFuture.completedFuture(
                    ApiResponse.ofUnavailable(
                        (RequestIds.isKey(id.producer())
                                ? "this request"
                                : "sequence " + id.sequence())
                            + " may be saved, but this broker has reached limits.max_in_flight_size; retry"));
              }
              if (recentBatches.recordAttempt(id)) {
                countsByMatch.forEach(sampler::sampleCount);
              }
              Map<String, Integer> counts = new HashMap<>();
              countsByMatch.forEach((match, count) -> counts.put(match, (int) Math.round(count)));
              BatchAttempt attempt =
                  new BatchAttempt(id, ageMs, KeyRules.CURRENT, BatchSummary.of(counts, refusedMs));
              return commitRefusal(attempt, UNREAD_BATCH_REFUSAL, counts, refusal);
            });
  }

  /** Fails with 429. The attempt's home shard has found its idempotency key to be new. */
  <T> CompletableFuture<T> refuseIdempotencyKey(BatchAttempt attempt, ParsedBatch batch) {
    String detail =
        "the tenant's idempotency keys of the last storage.idempotency_window have reached its share of "
            + StateUsage.IDEMPOTENCY_LIMIT
            + "; retry later, or without an Idempotency-Key";
    ApiResponse response =
        ApiException.ofRefusal(KEY_TABLE_REFUSAL, detail)
            .getResponse()
            .withProblemMember("limit", StateUsage.IDEMPOTENCY_LIMIT);
    return commitRefusal(attempt, KEY_TABLE_REFUSAL, batch.getMessageCountsByMatch(), response)
        .thenCompose(answer -> CompletableFuture.failedFuture(new ApiException(detail, answer)));
  }

  /** A slot's request has no earlier attempt. */
  private CompletableFuture<Boolean> mayBeRegistered(BatchId id, long ageMs) {
    return RequestIds.isSlot(id.producer())
        ? CompletableFuture.completedFuture(false)
        : shards.mayBeRegistered(id.producer(), id.sequence(), ageMs);
  }

  private CompletableFuture<Void> refuseUnlessRegistered(
      BatchAttempt attempt, Supplier<CompletableFuture<ApiException>> error) {
    return mayBeRegistered(attempt.id(), attempt.ageMs())
        .thenCompose(
            mayBeRegistered ->
                mayBeRegistered
                    ? CompletableFuture.completedFuture(null)
                    : error.get().thenCompose(CompletableFuture::<Void>failedFuture));
  }

  private CompletableFuture<ApiException> countRefusal(
      BatchAttempt attempt, ParsedBatch batch, Refusal refusal) {
    String detail =
        switch (refusal.reason()) {
          case CEILING -> "the offered rate is above the cluster's ceiling";
          case QUOTA -> "the offered rate is above the tenant's ceiling";
          case CAPACITY ->
              refusal.resource() == Refusal.Resource.BROKERS
                  ? "the brokers could not save and output this batch within the deadline"
                  : "the workers could not score this batch within the deadline";
          case DISK -> "a broker has less free disk space than storage.min_free_disk";
        };
    ApiResponse response = ApiException.ofRefusal(refusal, detail).getResponse();
    return commitRefusal(attempt, refusal, batch.getMessageCountsByMatch(), response)
        .thenApply(answer -> new ApiException(detail, answer));
  }

  /** Returns {@code response} with the time of the messages' first refusal. */
  private CompletableFuture<ApiResponse> commitRefusal(
      BatchAttempt attempt,
      Refusal refusal,
      Map<String, Integer> countsByMatch,
      ApiResponse response) {
    Refusal.Reason reason = refusal.reason();
    refusals.countRefusal(refusal, countsByMatch);
    CompletableFuture<ApiResponse> answer =
        shards
            .recordRefusal(attempt, reason, countsByMatch)
            .thenApply(
                result -> {
                  if (result.outcome() == Registration.Outcome.NEW) {
                    recorder.recordFirstRefusal(reason, countsByMatch);
                  }
                  long refusedMs = result.receipt().refusedMs();
                  return refusedMs == 0
                      ? response
                      : response.withProblemMember("refused_ms", refusedMs);
                });
    // Full disks may commit nothing. The history then has a gap, which makes a report unknown.
    return reason != Refusal.Reason.DISK
        ? answer
        : answer
            .exceptionally(failure -> response)
            .completeOnTimeout(response, MAX_DISK_REFUSAL_DELAY_MS, TimeUnit.MILLISECONDS);
  }
}
