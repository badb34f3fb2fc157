package dev.headstart.broker.ingress;

import java.util.Optional;

/**
 * The control plane's two hooks in front of the log. Both are called concurrently from HTTP event
 * loops and must not block.
 */
public interface IngressGate {
  /** Feeds the detectors. Called before admission, for first attempts only. */
  void sampleBatch(OfferedBatch batch);

  /**
   * Admits the whole batch (empty) or refuses it. Called again for the retry of a refused batch,
   * but not for the retry of a registered one. Ingress itself refuses for {@code disk}.
   */
  Optional<Refusal> admitBatch(OfferedBatch batch);
}
