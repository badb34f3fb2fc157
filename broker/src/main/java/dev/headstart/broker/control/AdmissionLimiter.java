package dev.headstart.broker.control;

import dev.headstart.autoscaler.admission.AdmissionGate;
import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.ingress.BatchLimiter;
import dev.headstart.broker.ingress.OfferedBatch;
import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.core.control.Refusal;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Connects ingress to the admission gate, and measures how long producers wait. Thread-safe. */
final class AdmissionLimiter implements BatchLimiter {
  private final AdmissionGate admission;
  private final Runnable batchListener;
  private final BooleanSupplier isMember;
  private final AcknowledgementMonitor acknowledgements = new AcknowledgementMonitor();

  /** A wait for admission delays a producer too, but is no part of the time to save a batch. */
  private final AcknowledgementMonitor waits = new AcknowledgementMonitor();

  AdmissionLimiter(AdmissionGate admission, Runnable batchListener, BooleanSupplier isMember) {
    this.batchListener = batchListener;
    this.isMember = isMember;
    this.admission = admission;
  }

  @Override
  public CompletableFuture<Optional<Refusal>> admitBatch(OfferedBatch batch) {
    requireMembership();
    CompletableFuture<Optional<Refusal>> decision =
        admission.admitBatch(batch.getMessageCountsByMatch(), IntervalTimer.getNowMs());
    batchListener.run();
    if (decision.isDone()) {
      return decision;
    }
    long waitId = waits.beginSave(IntervalTimer.getNowMs());
    // The thread that decides must not go on to compress the batch.
    return decision.whenCompleteAsync(
        (refusal, failure) -> waits.endSave(waitId, false, IntervalTimer.getNowMs()));
  }

  @Override
  public void finishBatch(int messageCount) {
    admission.finishBatch(messageCount);
  }

  @Override
  public boolean isLargeBatch(OfferedBatch batch) {
    return admission.isLargeBatch(batch.getMessageCount());
  }

  @Override
  public String findMainTenant(OfferedBatch batch) {
    return admission.findMainTenant(batch.getMessageCountsByMatch());
  }

  @Override
  public Optional<Refusal> admitLargeBatch(OfferedBatch batch) {
    requireMembership();
    return admission.admitLargeBatch(batch.getMessageCountsByMatch(), IntervalTimer.getNowMs());
  }

  @Override
  public int admitPart(int remainingCount) {
    int count = admission.admitPart(remainingCount, IntervalTimer.getNowMs());
    batchListener.run();
    return count;
  }

  @Override
  public void refundPart(int messageCount) {
    admission.refundPart(messageCount, IntervalTimer.getNowMs());
  }

  @Override
  public void recordRefusal(Refusal refusal, double messageCount) {
    admission.recordRefusal(refusal, messageCount);
  }

  @Override
  public void observeSave(CompletableFuture<?> save) {
    long saveId = acknowledgements.beginSave(IntervalTimer.getNowMs());
    var unused =
        save.whenComplete(
            (result, failure) ->
                acknowledgements.endSave(
                    saveId,
                    failure != null && failure.getCause() instanceof ShardUnavailableException,
                    IntervalTimer.getNowMs()));
  }

  /** Returns how this broker has delayed its producers since the previous call. */
  AcknowledgementMonitor.Delays pollDelays(long nowMs) {
    AcknowledgementMonitor.Delays saves = acknowledgements.pollDelays(nowMs);
    return new AcknowledgementMonitor.Delays(
        waits.pollDelays(nowMs).producersDelayed() || saves.producersDelayed(),
        saves.longestSaveMs());
  }

  /** Only members hear of the workers, the load and the ceiling. A 503 moves the client on. */
  private void requireMembership() {
    if (!isMember.getAsBoolean()) {
      throw ApiException.ofUnavailable("this broker is not a member of the cluster; use another");
    }
  }
}
