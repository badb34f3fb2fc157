package dev.headstart.broker.ingress;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The control plane's hooks in front of the log. They are called concurrently from I/O threads and
 * must not block.
 */
public interface IngressGate {
  /** Feeds the detectors. Called before admission, for first attempts only. */
  void sampleBatch(OfferedBatch batch);

  /**
   * Admits the whole batch (empty) or refuses it. Called again for the retry of a refused batch,
   * but not for the retry of a registered one. Ingress itself refuses for {@code disk}.
   */
  Optional<Refusal> admitBatch(OfferedBatch batch);

  /** Observes a batch from its registration until {@code save} completes. */
  void observeSave(CompletableFuture<?> save);
}
