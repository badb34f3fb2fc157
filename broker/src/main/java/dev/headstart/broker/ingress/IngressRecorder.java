package dev.headstart.broker.ingress;

import dev.headstart.core.control.Refusal;
import java.util.Map;

/** Counts refused and observed messages for the cluster's history. */
public interface IngressRecorder {
  /** Called once for each batch whose messages get their first 429. */
  void recordFirstRefusal(Refusal.Reason reason, Map<String, ? extends Number> countsByMatch);

  /** Called when messages are registered after a refusal. */
  void recordReadmission(Map<String, Integer> countsByMatch);

  /** Called in a shadow cluster for the messages that it refuses, or would save now. */
  void recordObservation(Map<String, ? extends Number> countsByMatch);

  /** Called in a shadow cluster for a part that it admits {@code waitMs} after its large batch. */
  void recordPart(Map<String, Integer> countsByMatch, long waitMs);
}
