package dev.headstart.broker.shard.state;

import static java.util.Objects.requireNonNull;

import dev.headstart.broker.shard.ProducerIds;
import dev.headstart.core.config.FairShare;
import dev.headstart.core.config.Tenant;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Shares a shard's limit on producers between tenants, by {@link FairShare}. Only the producers
 * that cannot be evicted yet count. It knows a tenant from its producer ids, so the default tenant
 * has the whole limit until another tenant has registered a producer. Confined to the apply thread.
 */
final class ProducerShares {
  /** Has no counter for the default tenant, whose producers are the rest of the total. */
  private final Map<String, ActiveProducerCounter> countersByTenant = new TreeMap<>();

  private final ActiveProducerCounter total;

  ProducerShares(ActiveProducerCounter total) {
    this.total = total;
  }

  /**
   * Returns whether the tenant of the new {@code producer} has used up its share of {@code limit}.
   */
  boolean isExhausted(String producer, int limit, long idleClockMs) {
    String tenant = ProducerIds.getTenantName(producer);
    boolean isDefault = tenant.equals(Tenant.DEFAULT_NAME);
    if (isDefault ? countersByTenant.isEmpty() : !countersByTenant.containsKey(tenant)) {
      return false;
    }
    int totalCount = countActive(total, idleClockMs);
    if (2L * totalCount < limit) {
      return false;
    }
    int ownCount =
        isDefault
            ? totalCount
                - countersByTenant.values().stream()
                    .mapToInt(counter -> countActive(counter, idleClockMs))
                    .sum()
            : countActive(requireNonNull(countersByTenant.get(tenant)), idleClockMs);
    return FairShare.isExhausted(ownCount, totalCount, limit);
  }

  /**
   * Counts a row that was stored at {@code clockMs}, and replaces one of {@code replacedClockMs}.
   */
  void addRow(String producer, Optional<Long> replacedClockMs, long clockMs, long retentionMs) {
    String tenant = ProducerIds.getTenantName(producer);
    if (!tenant.equals(Tenant.DEFAULT_NAME)) {
      ActiveProducerCounter counter =
          countersByTenant.computeIfAbsent(tenant, unused -> new ActiveProducerCounter());
      replacedClockMs.ifPresent(counter::removeRow);
      counter.addRow(clockMs, retentionMs);
      counter.updateCount(clockMs - retentionMs);
    }
  }

  void captureState(Checkpoint.Builder checkpoint) {
    ActiveProducerCounter.captureCounters(
        countersByTenant, CheckpointSection.TENANT_PRODUCERS, checkpoint);
  }

  void restoreState(Checkpoint checkpoint) {
    ActiveProducerCounter.restoreCounters(
        countersByTenant, CheckpointSection.TENANT_PRODUCERS, checkpoint);
  }

  private static int countActive(ActiveProducerCounter counter, long idleClockMs) {
    counter.updateCount(idleClockMs);
    return counter.getCount();
  }
}
