package dev.headstart.broker.ingress;

import dev.headstart.core.control.Refusal;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The control plane's hooks in front of the log. They are called concurrently from I/O threads and
 * must not block.
 */
public interface IngressGate {
  /** Feeds the detectors. Called before admission, for first attempts only. */
  void sampleBatch(OfferedBatch batch);

  /** Feeds the detectors with offered messages whose texts were not read. */
  void sampleCount(String match, double messageCount);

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

  /** Called once for each batch whose messages get their first 429. */
  void recordFirstRefusal(Refusal.Reason reason, Map<String, ? extends Number> countsByMatch);

  /** Called when messages are registered after a refusal. */
  void recordReadmission(Map<String, Integer> countsByMatch);

  /** Called in a shadow cluster for the messages that it refuses, or would save now. */
  void recordObservation(Map<String, ? extends Number> countsByMatch);

  /** Called in a shadow cluster for a part that it admits {@code waitMs} after its large batch. */
  void recordPart(Map<String, Integer> countsByMatch, long waitMs);

  /** Observes a batch from its registration until {@code save} completes. */
  void observeSave(CompletableFuture<?> save);
}
