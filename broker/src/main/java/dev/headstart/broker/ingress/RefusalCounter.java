package dev.headstart.broker.ingress;

import dev.headstart.core.control.Refusal;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/**
 * Counts the messages of every 429, for the metrics, the status and the autoscaler. Thread-safe.
 */
final class RefusalCounter {
  private final BatchLimiter limiter;
  private final Map<Refusal.Reason, Counter> counters = new EnumMap<>(Refusal.Reason.class);

  RefusalCounter(BatchLimiter limiter, MeterRegistry meters) {
    this.limiter = limiter;
    for (Refusal.Reason reason : Refusal.Reason.values()) {
      counters.put(
          reason,
          meters.counter(
              "headstart.ingress.refused.messages",
              "reason",
              reason.name().toLowerCase(Locale.ROOT)));
    }
  }

  void countRefusal(Refusal refusal, Map<String, ? extends Number> countsByMatch) {
    double messageCount = countsByMatch.values().stream().mapToDouble(Number::doubleValue).sum();
    Objects.requireNonNull(counters.get(refusal.reason())).increment(messageCount);
    limiter.recordRefusal(refusal, messageCount);
  }
}
