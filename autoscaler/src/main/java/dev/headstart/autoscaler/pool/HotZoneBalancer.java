package dev.headstart.autoscaler.pool;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Resumes workers in the other zones when one holds most of the hot pool, as after its agent has
 * started last. The surplus is then suspended from the fullest zone. Not thread-safe.
 */
final class HotZoneBalancer {
  /** The fullest zone's workers may not be ready to suspend, so the attempt can be undone. */
  private static final long RETRY_INTERVAL_MS = 60_000;

  private long nextAttemptMs = Long.MIN_VALUE;

  void planResumes(PoolTarget target, int zoneCount, Fleet fleet, PoolPlan plan, long nowMs) {
    List<PoolWorker> hot = fleet.getWorkers(PoolState.HOT);
    if (zoneCount < 2
        || hot.isEmpty()
        || nowMs < nextAttemptMs
        || !plan.actions().isEmpty()
        || target.shrink() == PoolTarget.Shrink.NONE
        || fleet.getCount(PoolState.RESUMING) + fleet.getCount(PoolState.STARTING) > 0) {
      return;
    }
    Map.Entry<String, Long> fullest =
        Collections.max(
            hot.stream()
                .collect(
                    Collectors.groupingBy(PoolWorker::zone, TreeMap::new, Collectors.counting()))
                .entrySet(),
            Map.Entry.comparingByValue());
    long survivorCount = hot.size() - fullest.getValue();
    int evenCount = hot.size() * (zoneCount - 1) / zoneCount;
    // A smaller imbalance may be what the loss of one machine requires.
    if (2 * survivorCount >= evenCount) {
      return;
    }
    List<PoolWorker> candidates =
        fleet.getWorkers(PoolState.WARM).stream()
            .filter(
                worker ->
                    worker.state() == PoolState.WARM && !worker.zone().equals(fullest.getKey()))
            .toList();
    List<PoolWorker> selected =
        new MachineShares(fleet, PoolState.HOT)
            .sortForBalance(candidates, Comparator.comparingInt(fleet::getWarmLevel), 1).stream()
                .limit(evenCount - survivorCount)
                .toList();
    if (!selected.isEmpty()) {
      nextAttemptMs = nowMs + RETRY_INTERVAL_MS;
      plan.addAction(PoolAction.Type.RESUME, selected, "one zone holds most of the hot pool", "");
    }
  }
}
