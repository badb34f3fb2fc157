package dev.headstart.broker.ingress;

import dev.headstart.broker.shard.BatchId;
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
   * Admits the whole batch (empty) or refuses it. Called again for the retry of a refused batch,
   * but not for the retry of a registered one. Ingress itself refuses for {@code disk}.
   */
  Optional<Refusal> admitBatch(OfferedBatch batch);

  /** Returns how long a batch that is not large must wait before {@link #admitBatch}, usually 0. */
  long getAdmissionDelayMs(OfferedBatch batch);

  /** Returns whether {@code batch}, if saved at once, would get others refused or late. */
  boolean isLargeBatch(OfferedBatch batch);

  /** Replaces {@link #admitBatch} for a large batch, which {@link #admitPart} then paces. */
  Optional<Refusal> admitLargeBatch(OfferedBatch batch);

  /** Returns how many of a large batch's {@code remainingCount} messages may be saved now. */
  int admitPart(int remainingCount);

  /** Returns messages of {@link #admitPart} that another attempt of their batch had saved. */
  void refundPart(int messageCount);

  /** Called once for every 429, whichever check caused it. */
  void recordRefusal(Refusal.Reason reason, double messageCount);

  /** Notes a refused attempt in the history, and completes when its 429 may be sent. */
  CompletableFuture<Void> noteRefusal(
      String producer,
      long sequence,
      Refusal.Reason reason,
      Map<String, ? extends Number> countsByMatch);

  /** Called in a shadow cluster for the messages that it refuses, or would save now. */
  void recordObservation(Map<String, ? extends Number> countsByMatch);

  /** Called for each attempt that begins {@code ageMs} after the first one, at any broker. */
  void recordRetry(String producer, long sequence, Map<String, Integer> countsByMatch, long ageMs);

  /** Called for each part that was saved {@code waitMs} after its large batch arrived. */
  void recordPart(BatchId id, Map<String, Integer> countsByMatch, long waitMs);

  /**
   * Called for each acknowledgement, {@code waitMs} after the batch first reached this broker. For
   * a large batch {@code waitMs} is 0, because each part has its own.
   */
  void recordSave(BatchId id, Map<String, Integer> countsByMatch, long waitMs);

  /** Observes a batch from its registration until {@code save} completes. */
  void observeSave(CompletableFuture<?> save);
}
