package dev.headstart.autoscaler.pool;

import java.util.List;

/**
 * The actions that move the fleet towards a target.
 *
 * @param limits names of the limits that kept the plan below the target
 */
public record PoolPlan(List<PoolAction> actions, List<String> limits) {
  /** Appends an action on {@code workers}, unless there are none. */
  public void addAction(
      PoolAction.Type type, List<PoolWorker> workers, String reason, String tier) {
    if (!workers.isEmpty()) {
      actions.add(
          new PoolAction(
              type, workers.size(), workers.stream().map(PoolWorker::id).toList(), reason, tier));
    }
  }
}
