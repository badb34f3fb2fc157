package dev.headstart.broker.shard.state;

import dev.headstart.core.config.FairShare;
import java.util.Map;
import java.util.TreeMap;

/**
 * Counts each tenant's idempotency keys within the window. Tenants share twice the limit by {@link
 * FairShare}, so one tenant gets at most the limit, and always leaves room for the others. The
 * apply thread writes; {@link #getLargestCount} is thread-safe.
 */
final class IdempotencyKeyCounts {
  private final Map<String, ActiveProducerCounter> countersByTenant = new TreeMap<>();
  private long totalCount;
  private volatile int largestCount;

  /** Returns the count of the tenant that had the most keys after the latest entry. */
  int getLargestCount() {
    return largestCount;
  }

  /** Counts a key that is stored at {@code clockMs}, or returns false if it does not fit. */
  boolean tryAddKey(String tenant, long clockMs, LogEntry.Settings settings) {
    ActiveProducerCounter counter =
        countersByTenant.computeIfAbsent(tenant, unused -> new ActiveProducerCounter());
    if (FairShare.isExhausted(counter.getCount(), totalCount, 2L * settings.maxIdempotencyKeys())) {
      return false;
    }
    counter.addRow(clockMs, settings.idempotencyWindowMs());
    totalCount++;
    return true;
  }

  /** Stops counting the keys that were stored up to {@code throughClockMs}. */
  void expireKeys(long throughClockMs) {
    countersByTenant.values().forEach(counter -> counter.updateCount(throughClockMs));
    countersByTenant.values().removeIf(counter -> counter.getCount() == 0);
    totalCount =
        countersByTenant.values().stream().mapToLong(ActiveProducerCounter::getCount).sum();
    largestCount =
        countersByTenant.values().stream()
            .mapToInt(ActiveProducerCounter::getCount)
            .max()
            .orElse(0);
  }

  void captureState(Checkpoint.Builder checkpoint) {
    ActiveProducerCounter.captureCounters(
        countersByTenant, CheckpointSection.IDEMPOTENCY_KEYS, checkpoint);
  }

  void restoreState(Checkpoint checkpoint) {
    ActiveProducerCounter.restoreCounters(
        countersByTenant, CheckpointSection.IDEMPOTENCY_KEYS, checkpoint);
    expireKeys(Long.MIN_VALUE);
  }
}
