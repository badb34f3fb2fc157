package dev.headstart.broker.ingress;

import dev.headstart.core.control.Refusal;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Decides which batches may be saved, and learns what became of them. */
public interface BatchLimiter {
  /**
   * Admits the whole batch (empty) or refuses it, usually at once. Called again for the retry of a
   * refused batch, but not for the retry of a registered one. Ingress itself refuses for {@code
   * disk}.
   */
  CompletableFuture<Optional<Refusal>> admitBatch(OfferedBatch batch);

  /** Must be called once for each batch that {@link #admitBatch} admits, when its save ends. */
  void finishBatch(int messageCount);

  /** Returns whether {@code batch}, if saved at once, would get others refused or late. */
  boolean isLargeBatch(OfferedBatch batch);

  /** Returns the tenant that owns most of the messages of {@code batch}. */
  String findMainTenant(OfferedBatch batch);

  /** Replaces {@link #admitBatch} for a large batch, which {@link #admitPart} then paces. */
  Optional<Refusal> admitLargeBatch(OfferedBatch batch);

  /** Returns how many of a large batch's {@code remainingCount} messages may be saved now. */
  int admitPart(int remainingCount);

  /** Returns messages of {@link #admitPart} that another attempt of their batch had saved. */
  void refundPart(int messageCount);

  /** Called once for every 429, whichever check caused it. */
  void recordRefusal(Refusal refusal, double messageCount);

  /** Observes a batch from its registration until {@code save} completes. */
  void observeSave(CompletableFuture<?> save);
}
