package dev.headstart.broker.ingress;

import java.util.HashMap;
import java.util.Map;

/** Limits each tenant's concurrent attempts at large batches. Thread-safe. */
final class LargeBatchAttempts {
  /** An attempt holds its body's share of {@code limits.max_in_flight_size} until it ends. */
  private static final int MAX_ATTEMPTS_PER_TENANT = 4;

  private final Map<String, Integer> attemptCountsByTenant = new HashMap<>();

  synchronized boolean isIdle(String tenant) {
    return !attemptCountsByTenant.containsKey(tenant);
  }

  synchronized boolean tryStartAttempt(String tenant) {
    int attemptCount = attemptCountsByTenant.getOrDefault(tenant, 0);
    if (attemptCount == MAX_ATTEMPTS_PER_TENANT) {
      return false;
    }
    attemptCountsByTenant.put(tenant, attemptCount + 1);
    return true;
  }

  synchronized void endAttempt(String tenant) {
    attemptCountsByTenant.computeIfPresent(tenant, (name, count) -> count == 1 ? null : count - 1);
  }
}
