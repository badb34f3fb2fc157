package dev.headstart.broker.ingress;

import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.ShardService;
import dev.headstart.core.control.Refusal;
import java.util.Map;
import java.util.Optional;

/** Takes batches through sampling and admission only, as a shadow cluster does. Thread-safe. */
final class ShadowObserver {
  private final IngressGate gate;
  private final PacedAppender pacedAppender;
  private final RefusalCounter refusals;
  private final RecentBatches recentBatches;

  ShadowObserver(
      ShardService shards, IngressGate gate, RefusalCounter refusals, RecentBatches recentBatches) {
    this.recentBatches = recentBatches;
    this.gate = gate;
    this.refusals = refusals;
    pacedAppender = new PacedAppender(shards, gate, System::nanoTime);
  }

  void observeBatch(BatchId id, ParsedBatch batch, boolean isReported) {
    if (recentBatches.recordAttempt(id)) {
      if (!isReported) {
        gate.sampleBatch(batch);
      }
      Map<String, Integer> counts = batch.getMessageCountsByMatch();
      if (gate.isLargeBatch(batch)) {
        observeLargeBatch(batch, counts);
      } else {
        var unused = gate.admitBatch(batch).thenAccept(refusal -> recordDecision(refusal, batch));
      }
    }
  }

  private void observeLargeBatch(ParsedBatch batch, Map<String, Integer> counts) {
    Optional<Refusal> refusal = gate.admitLargeBatch(batch);
    if (refusal.isEmpty()
        && !pacedAppender.observeParts(gate.findMainTenant(batch), counts, gate::recordPart)) {
      refusal = Optional.of(BatchRefuser.SECOND_LARGE_BATCH_REFUSAL);
    }
    if (refusal.isPresent()) {
      recordDecision(refusal, batch);
    }
  }

  private void recordDecision(Optional<Refusal> refusal, ParsedBatch batch) {
    gate.recordObservation(batch.getMessageCountsByMatch());
    if (refusal.isPresent()) {
      countRefusal(refusal.get(), batch.getMessageCountsByMatch());
    } else {
      gate.finishBatch(batch.getMessageCount());
    }
  }

  /** Counts a batch whose body a shadow cluster could not hold as refused. */
  void observeUnreadBatch(BatchId id, Map<String, Double> countsByMatch) {
    if (recentBatches.recordAttempt(id)) {
      countsByMatch.forEach(gate::sampleCount);
      gate.recordObservation(countsByMatch);
      countRefusal(BatchRefuser.UNREAD_BATCH_REFUSAL, countsByMatch);
    }
  }

  private void countRefusal(Refusal refusal, Map<String, ? extends Number> countsByMatch) {
    refusals.countRefusal(refusal, countsByMatch);
    gate.recordFirstRefusal(refusal.reason(), countsByMatch);
  }
}
