package dev.headstart.autoscaler.pool;

import dev.headstart.core.config.WarmTier;
import java.util.List;

/**
 * One usable worker. Terminating, dead and unreachable workers are omitted from an observation.
 *
 * @param state the state after every action already issued, even if no agent has confirmed it
 * @param stateSinceMs when the worker entered {@code state}, on the clock of {@code nowMs}
 * @param tier name of the warm tier that the worker is in, enters or resumes from; an empty or
 *     unknown name means the first tier
 * @param machineId the failure domain: workers with the same value can be lost together
 * @param reappeared whether it may have entered {@code state} before {@code stateSinceMs}, while it
 *     was omitted or its report was outdated
 * @param zone the zone of its machine; empty if it has none
 */
public record PoolWorker(
    String id,
    PoolState state,
    long stateSinceMs,
    String tier,
    String machineId,
    boolean reappeared,
    String zone) {
  public PoolWorker(
      String id,
      PoolState state,
      long stateSinceMs,
      String tier,
      String machineId,
      boolean reappeared) {
    this(id, state, stateSinceMs, tier, machineId, reappeared, "");
  }

  public PoolWorker(String id, PoolState state, long stateSinceMs, String tier, String machineId) {
    this(id, state, stateSinceMs, tier, machineId, false);
  }

  /** Creates a worker of the first tier that has a machine to itself. */
  public PoolWorker(String id, PoolState state, long stateSinceMs) {
    this(id, state, stateSinceMs, "", id);
  }

  /** Returns the index of this worker's tier in {@code tiers}. */
  public int findTierIndex(List<WarmTier> tiers) {
    int index = tiers.size() - 1;
    while (index > 0 && !tiers.get(index).name().equals(tier)) {
      index--;
    }
    return index;
  }
}
