package dev.headstart.broker.ingress;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.broker.http.ApiRequest;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.core.control.Refusal;
import dev.headstart.core.message.ChunkBodies;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Takes batches through sampling and admission, and saves none. Thread-safe. */
final class ShadowSink implements BatchSink {
  private record ShadowAnswer(
      boolean saved,
      int observed,
      String detail,
      @Nullable List<InvalidLineException.Rejection> rejected) {}

  private final BatchSampler sampler;
  private final BatchLimiter limiter;
  private final IngressRecorder recorder;
  private final LargeBatchAttempts attempts = new LargeBatchAttempts();
  private final String chunksOffer;
  private final RefusalCounter refusals;
  private final RecentBatches recentBatches;

  ShadowSink(
      IngressGate gate, RefusalCounter refusals, RecentBatches recentBatches, String chunksOffer) {
    this.recentBatches = recentBatches;
    sampler = gate.sampler();
    limiter = gate.limiter();
    recorder = gate.recorder();
    this.refusals = refusals;
    this.chunksOffer = chunksOffer;
  }

  @Override
  public CompletableFuture<ApiResponse> appendBatch(
      BatchAttempt attempt,
      ParsedBatch batch,
      boolean isReported,
      @Nullable List<InvalidLineException.Rejection> rejected) {
    if (recentBatches.recordAttempt(attempt.id())) {
      if (!isReported) {
        sampler.sampleBatch(batch);
      }
      Map<String, Integer> counts = batch.getMessageCountsByMatch();
      if (limiter.isLargeBatch(batch)) {
        observeLargeBatch(batch, counts);
      } else {
        var unused =
            limiter.admitBatch(batch).thenAccept(refusal -> recordDecision(refusal, batch));
      }
    }
    return createResponse(batch.getMessageCount(), rejected);
  }

  /** Counts the batch as refused. */
  @Override
  public CompletableFuture<ApiResponse> refuseBody(
      ApiRequest request, BatchId id, Map<String, Double> countsByMatch, ApiResponse refusal) {
    if (recentBatches.recordAttempt(id)) {
      countsByMatch.forEach(sampler::sampleCount);
      recorder.recordObservation(countsByMatch);
      countRefusal(BatchRefuser.UNREAD_BATCH_REFUSAL, countsByMatch);
    }
    return createResponse(0, null);
  }

  private CompletableFuture<ApiResponse> createResponse(
      int messageCount, @Nullable List<InvalidLineException.Rejection> rejected) {
    String detail = "this is a shadow cluster, which saves no message";
    return completedFuture(
        ApiResponse.ofJson(202, new ShadowAnswer(false, messageCount, detail, rejected))
            .withHeader(ChunkBodies.OFFER_HEADER, chunksOffer));
  }

  private void observeLargeBatch(ParsedBatch batch, Map<String, Integer> counts) {
    Optional<Refusal> refusal = limiter.admitLargeBatch(batch);
    if (refusal.isEmpty()) {
      String tenant = limiter.findMainTenant(batch);
      if (attempts.tryStartAttempt(tenant)) {
        observeNextPart(tenant, new HashMap<>(counts), System.nanoTime());
      } else {
        refusal = Optional.of(BatchRefuser.SECOND_LARGE_BATCH_REFUSAL);
      }
    }
    if (refusal.isPresent()) {
      recordDecision(refusal, batch);
    }
  }

  /** Admits a large batch in parts, at the pace at which {@link PacedAppender} would save it. */
  private void observeNextPart(String tenant, Map<String, Integer> remainingCounts, long startNs) {
    long remainingCount = remainingCounts.values().stream().mapToLong(count -> count).sum();
    if (remainingCount == 0) {
      attempts.endAttempt(tenant);
      return;
    }
    long admittedCount = limiter.admitPart((int) remainingCount);
    Map<String, Integer> part = new HashMap<>();
    for (Map.Entry<String, Integer> entry : remainingCounts.entrySet()) {
      int count =
          admittedCount == 0 ? 0 : (int) (admittedCount * entry.getValue() / remainingCount);
      admittedCount -= count;
      remainingCount -= entry.getValue();
      entry.setValue(entry.getValue() - count);
      if (count > 0) {
        part.put(entry.getKey(), count);
      }
    }
    if (!part.isEmpty()) {
      recorder.recordObservation(part);
      recorder.recordPart(part, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs));
    }
    PacedAppender.POLL_EXECUTOR.execute(() -> observeNextPart(tenant, remainingCounts, startNs));
  }

  private void recordDecision(Optional<Refusal> refusal, ParsedBatch batch) {
    recorder.recordObservation(batch.getMessageCountsByMatch());
    if (refusal.isPresent()) {
      countRefusal(refusal.get(), batch.getMessageCountsByMatch());
    } else {
      limiter.finishBatch(batch.getMessageCount());
    }
  }

  private void countRefusal(Refusal refusal, Map<String, ? extends Number> countsByMatch) {
    refusals.countRefusal(refusal, countsByMatch);
    recorder.recordFirstRefusal(refusal.reason(), countsByMatch);
  }
}
