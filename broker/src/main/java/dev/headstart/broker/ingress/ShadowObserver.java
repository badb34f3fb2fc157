package dev.headstart.broker.ingress;

import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.ShardService;
import dev.headstart.core.control.Refusal;
import java.util.Map;
import java.util.Optional;

/** Takes batches through sampling and admission only, as a shadow cluster does. Thread-safe. */
final class ShadowObserver {
  private final BatchSampler sampler;
  private final BatchLimiter limiter;
  private final IngressRecorder recorder;
  private final PacedAppender pacedAppender;
  private final RefusalCounter refusals;
  private final RecentBatches recentBatches;

  ShadowObserver(
      ShardService shards, IngressGate gate, RefusalCounter refusals, RecentBatches recentBatches) {
    this.recentBatches = recentBatches;
    sampler = gate.sampler();
    limiter = gate.limiter();
    recorder = gate.recorder();
    this.refusals = refusals;
    pacedAppender = new PacedAppender(shards, limiter, System::nanoTime);
  }

  void observeBatch(BatchId id, ParsedBatch batch, boolean isReported) {
    if (recentBatches.recordAttempt(id)) {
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
  }

  private void observeLargeBatch(ParsedBatch batch, Map<String, Integer> counts) {
    Optional<Refusal> refusal = limiter.admitLargeBatch(batch);
    if (refusal.isEmpty()
        && !pacedAppender.observeParts(
            limiter.findMainTenant(batch), counts, recorder::recordPart)) {
      refusal = Optional.of(BatchRefuser.SECOND_LARGE_BATCH_REFUSAL);
    }
    if (refusal.isPresent()) {
      recordDecision(refusal, batch);
    }
  }

  private void recordDecision(Optional<Refusal> refusal, ParsedBatch batch) {
    recorder.recordObservation(batch.getMessageCountsByMatch());
    if (refusal.isPresent()) {
      countRefusal(refusal.get(), batch.getMessageCountsByMatch());
    } else {
      limiter.finishBatch(batch.getMessageCount());
    }
  }

  /** Counts a batch whose body a shadow cluster could not hold as refused. */
  void observeUnreadBatch(BatchId id, Map<String, Double> countsByMatch) {
    if (recentBatches.recordAttempt(id)) {
      countsByMatch.forEach(sampler::sampleCount);
      recorder.recordObservation(countsByMatch);
      countRefusal(BatchRefuser.UNREAD_BATCH_REFUSAL, countsByMatch);
    }
  }

  private void countRefusal(Refusal refusal, Map<String, ? extends Number> countsByMatch) {
    refusals.countRefusal(refusal, countsByMatch);
    recorder.recordFirstRefusal(refusal.reason(), countsByMatch);
  }
}
