package dev.headstart.simulator.policy;

import dev.headstart.autoscaler.function.FunctionDirective;
import dev.headstart.autoscaler.pool.PoolAction;
import dev.headstart.autoscaler.pool.PoolState;
import dev.headstart.core.config.WarmTier;
import dev.headstart.simulator.cluster.ClusterMetrics;
import dev.headstart.simulator.cluster.ScalingPolicy;
import dev.headstart.simulator.cluster.SimulatedFleet;
import dev.headstart.simulator.cluster.SimulatedWorker;
import dev.headstart.simulator.cluster.WorkerPools;
import dev.headstart.simulator.traffic.Interval;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Runs a baseline's {@link ReplicaRule} on the fleet. Rescaling itself is free. With a warm pool,
 * it resumes before it launches and suspends before it terminates. It empties and refills the
 * fastest tier first, and keeps a worker hot while its minimum billing time lasts.
 */
final class ReplicaPolicy implements ScalingPolicy {
  /**
   * The largest fleet and the reserve, as a multiple of the peak fleet. By default there is no cap.
   */
  static final Parameter FLEET_CAP =
      Parameter.ofValues("fleet_cap", 0.25, 0.35, 0.5, 0.65, 0.8, 0.85, 0.9, 0.95, 1, 1.1);

  private final ReplicaRule rule;
  private final ReserveLayout layout;
  private final List<WarmTier> tiers;
  private final int minCount;
  private final int maxCount;
  private final int reserveCount;
  private int requestedCount;

  ReplicaPolicy(PolicyContext context, ReplicaRule rule) {
    this.rule = rule;
    layout = new ReserveLayout(context);
    tiers = context.getMachines().tiers();
    minCount = (int) Math.max(1, context.getValue(context.createMinWorkersParameter(), 1));
    double cappedCount =
        context.countPeakWorkers() * context.getValue(FLEET_CAP, Double.POSITIVE_INFINITY);
    maxCount =
        (int)
            Math.min(
                context.config().autoscaler().maxWorkers(), Math.max(1, Math.rint(cappedCount)));
    reserveCount =
        context.values().containsKey(FLEET_CAP.name()) ? maxCount : context.countPeakWorkers();
    requestedCount = clampReplicas(rule.getOpeningReplicas());
  }

  private int clampReplicas(double replicas) {
    return (int) Math.min(maxCount, Math.max(minCount, Math.ceil(replicas - 1e-6)));
  }

  @Override
  public OpeningFleet getOpeningFleet() {
    return new OpeningFleet(
        requestedCount,
        Arrays.stream(layout.distributeWorkers(reserveCount - requestedCount)).boxed().toList());
  }

  @Override
  public Response decideActions(
      Interval interval, ClusterMetrics metrics, SimulatedFleet fleet, long nowMs) {
    WorkerPools pools = fleet.getPools();
    int readyCount = pools.getCount(PoolState.HOT);
    rule.observeInterval(interval);
    requestedCount =
        clampReplicas(
            rule.chooseReplicas(
                metrics, new ReplicaRule.Replicas(requestedCount, readyCount), nowMs));
    int missingCount = requestedCount - readyCount - pools.getPendingCount();
    int[] slotCounts = layout.distributeWorkers(reserveCount - requestedCount);
    int missingWarmCount = 0;
    for (int tierIndex = 0; tierIndex < slotCounts.length; tierIndex++) {
      slotCounts[tierIndex] -= pools.getReserveCount(tierIndex);
      missingWarmCount += slotCounts[tierIndex];
    }
    List<PoolAction> actions = new ArrayList<>();
    if (missingCount > 0) {
      addAction(actions, PoolAction.Type.RESUME, selectResumable(pools, missingCount), "");
    }
    int launchCount = missingCount + Math.max(missingWarmCount, -Math.max(0, missingCount));
    if (launchCount > 0) {
      actions.add(
          new PoolAction(PoolAction.Type.LAUNCH, launchCount, List.of(), describeRequest()));
    }
    if (missingCount < 0) {
      // Cold starts are cancelled first. A hot worker stays until its replacement is ready.
      int releaseCount = -missingCount - pools.getCount(PoolState.STARTING);
      int suspendCount = Math.max(0, Math.min(releaseCount, missingWarmCount));
      Set<String> suspendedIds = suspendWorkers(actions, pools, suspendCount, slotCounts, nowMs);
      terminateWorkers(actions, pools, -missingCount - Math.max(0, missingWarmCount), suspendedIds);
    }
    return new Response(actions, null, List.of(), null, FunctionDirective.NONE);
  }

  private List<String> selectResumable(WorkerPools pools, int count) {
    List<String> ids = new ArrayList<>();
    for (int index = 0; index < tiers.size(); index++) {
      collectIds(ids, count, pools.listNewestFirst(PoolState.WARM, index), worker -> true);
    }
    for (int index = 0; index < tiers.size(); index++) {
      collectIds(ids, count, pools.listOldestFirst(PoolState.SUSPENDING, index), worker -> true);
    }
    return ids;
  }

  /** Cancels the slowest resumes, and then fills the fastest tiers with hot workers. */
  private Set<String> suspendWorkers(
      List<PoolAction> actions, WorkerPools pools, int count, int[] slotCounts, long nowMs) {
    Set<String> suspendedIds = new HashSet<>();
    for (int index = tiers.size() - 1; index >= 0; index--) {
      int slotCount = tiers.get(index).maxWorkers() - pools.getReserveCount(index);
      slotCounts[index] -=
          suspendIntoTier(
              actions,
              pools.listNewestFirst(PoolState.RESUMING, index),
              tiers.get(index),
              Math.min(slotCount, count - suspendedIds.size()),
              suspendedIds,
              nowMs);
    }
    int remainingCount =
        Math.min(count - suspendedIds.size(), pools.getCount(PoolState.HOT) - requestedCount);
    for (int index = 0; index < tiers.size(); index++) {
      remainingCount -=
          suspendIntoTier(
              actions,
              pools.listNewestFirst(PoolState.HOT, 0),
              tiers.get(index),
              Math.min(slotCounts[index], remainingCount),
              suspendedIds,
              nowMs);
    }
    return suspendedIds;
  }

  private int suspendIntoTier(
      List<PoolAction> actions,
      Iterable<SimulatedWorker> candidates,
      WarmTier tier,
      int maxCount,
      Set<String> suspendedIds,
      long nowMs) {
    List<String> ids = new ArrayList<>();
    collectIds(
        ids,
        maxCount,
        candidates,
        worker -> worker.isWorthSuspending(tier, nowMs) && suspendedIds.add(worker.getId()));
    addAction(actions, PoolAction.Type.SUSPEND, ids, tier.name());
    return ids.size();
  }

  private void terminateWorkers(
      List<PoolAction> actions, WorkerPools pools, int count, Set<String> excludedIds) {
    List<String> ids = new ArrayList<>();
    for (PoolState state : List.of(PoolState.STARTING, PoolState.RESUMING, PoolState.HOT)) {
      for (int tierIndex = tiers.size() - 1; tierIndex >= 0; tierIndex--) {
        collectIds(
            ids,
            count,
            pools.listNewestFirst(state, tierIndex),
            worker -> !excludedIds.contains(worker.getId()));
      }
    }
    addAction(actions, PoolAction.Type.TERMINATE, ids, "");
  }

  /** Appends the candidates that pass {@code filter}, until {@code ids} has {@code maxCount}. */
  private static void collectIds(
      List<String> ids,
      int maxCount,
      Iterable<SimulatedWorker> candidates,
      Predicate<SimulatedWorker> filter) {
    for (SimulatedWorker worker : candidates) {
      if (ids.size() >= maxCount) {
        return;
      }
      if (filter.test(worker)) {
        ids.add(worker.getId());
      }
    }
  }

  private void addAction(
      List<PoolAction> actions, PoolAction.Type type, List<String> workerIds, String tier) {
    if (!workerIds.isEmpty()) {
      actions.add(new PoolAction(type, workerIds.size(), workerIds, describeRequest(), tier));
    }
  }

  private String describeRequest() {
    return "the policy requests " + requestedCount + " workers";
  }
}
