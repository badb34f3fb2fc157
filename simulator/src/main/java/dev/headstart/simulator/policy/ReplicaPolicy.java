package dev.headstart.simulator.policy;

import dev.headstart.autoscaler.pool.PoolAction;
import dev.headstart.autoscaler.pool.PoolState;
import dev.headstart.autoscaler.pool.PoolWorker;
import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.simulator.cluster.ClusterMetrics;
import dev.headstart.simulator.cluster.ScalingPolicy;
import dev.headstart.simulator.cluster.SimulatedFleet;
import dev.headstart.simulator.traffic.Interval;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Runs a baseline's {@link ReplicaRule} on the fleet. Rescaling itself is free. With a warm pool,
 * it keeps a reserve as the production policy does: it resumes before it launches, and suspends
 * before it terminates.
 */
final class ReplicaPolicy implements ScalingPolicy {
  /**
   * The largest fleet and the reserve, as a multiple of the peak fleet. By default there is no cap.
   */
  static final Parameter FLEET_CAP =
      Parameter.ofValues("fleet_cap", 0.25, 0.35, 0.5, 0.65, 0.8, 0.85, 0.9, 0.95, 1, 1.1);

  private static final Response NO_ACTIONS = new Response(List.of(), null, List.of());

  private final ReplicaRule rule;
  private final int minCount;
  private final int maxCount;
  private final int reserveCount;
  private final int maxWarmCount;
  private int requestedCount;

  ReplicaPolicy(PolicyContext context, ReplicaRule rule) {
    this.rule = rule;
    AutoscalerConfig config = context.config().autoscaler();
    minCount = (int) Math.max(1, context.getValue(context.createMinWorkersParameter(), 1));
    maxCount =
        (int)
            Math.min(
                config.maxWorkers(),
                Math.max(
                    1,
                    Math.rint(
                        context.countPeakWorkers()
                            * context.getValue(FLEET_CAP, Double.POSITIVE_INFINITY))));
    reserveCount =
        context.values().containsKey(FLEET_CAP.name()) ? maxCount : context.countPeakWorkers();
    maxWarmCount = config.maxWarmWorkers();
    requestedCount = clampReplicas(rule.getOpeningReplicas());
  }

  private int clampReplicas(double replicas) {
    return (int) Math.min(maxCount, Math.max(minCount, Math.ceil(replicas - 1e-6)));
  }

  private int getWarmTarget() {
    return Math.max(0, Math.min(maxWarmCount, reserveCount - requestedCount));
  }

  @Override
  public OpeningFleet getOpeningFleet() {
    return new OpeningFleet(requestedCount, getWarmTarget());
  }

  @Override
  public Response decideActions(
      Interval interval, ClusterMetrics metrics, SimulatedFleet fleet, long nowMs) {
    int readyCount = fleet.getCount(PoolState.HOT);
    requestedCount =
        clampReplicas(
            rule.chooseReplicas(
                metrics, new ReplicaRule.Replicas(requestedCount, readyCount), nowMs));
    int missingCount = requestedCount - readyCount - fleet.getPendingCount();
    int missingWarmCount = getWarmTarget() - fleet.getCount(PoolState.WARM);
    if (missingCount == 0 && missingWarmCount <= 0) {
      return NO_ACTIONS;
    }
    List<PoolAction> actions = new ArrayList<>();
    addAction(actions, PoolAction.Type.RESUME, listNewest(fleet, PoolState.WARM, missingCount));
    int launchCount = missingCount + Math.max(missingWarmCount, -Math.max(0, missingCount));
    if (launchCount > 0) {
      actions.add(
          new PoolAction(PoolAction.Type.LAUNCH, launchCount, List.of(), describeRequest()));
    }
    if (missingCount < 0) {
      removeSurplus(actions, fleet, -missingCount, Math.max(0, missingWarmCount));
    }
    return new Response(actions, null, List.of());
  }

  /** Cancels cold starts first, then resumes. A hot worker stays until its replacement is ready. */
  private void removeSurplus(
      List<PoolAction> actions, SimulatedFleet fleet, int surplusCount, int warmSlotCount) {
    List<String> cancelled = listNewest(fleet, PoolState.STARTING, surplusCount - warmSlotCount);
    addAction(actions, PoolAction.Type.TERMINATE, cancelled);
    int releaseCount = surplusCount - fleet.getCount(PoolState.STARTING);
    List<String> released = new ArrayList<>(listNewest(fleet, PoolState.RESUMING, releaseCount));
    released.addAll(listNewest(fleet, PoolState.HOT, releaseCount - released.size()));
    int suspendCount = Math.min(released.size(), warmSlotCount);
    addAction(actions, PoolAction.Type.SUSPEND, released.subList(0, suspendCount));
    addAction(actions, PoolAction.Type.TERMINATE, released.subList(suspendCount, released.size()));
  }

  private static List<String> listNewest(SimulatedFleet fleet, PoolState state, int maxCount) {
    if (maxCount <= 0 || fleet.getCount(state) == 0) {
      return List.of();
    }
    return fleet.listWorkers().stream()
        .filter(worker -> worker.state() == state)
        .sorted(Comparator.comparingLong(PoolWorker::stateSinceMs).reversed())
        .limit(maxCount)
        .map(PoolWorker::id)
        .toList();
  }

  private void addAction(List<PoolAction> actions, PoolAction.Type type, List<String> workerIds) {
    if (!workerIds.isEmpty()) {
      actions.add(new PoolAction(type, workerIds.size(), workerIds, describeRequest()));
    }
  }

  private String describeRequest() {
    return "the policy requests " + requestedCount + " workers";
  }
}
