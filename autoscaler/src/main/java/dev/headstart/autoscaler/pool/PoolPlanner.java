package dev.headstart.autoscaler.pool;

import dev.headstart.core.config.AutoscalerConfig;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Turns a capacity target into launches, resumes, suspensions and terminations. Not thread-safe.
 *
 * <p>It plans in messages per second, because workers differ in speed: the fastest are resumed
 * first and the slowest suspended first. Capacity that is starting or resuming is counted, so a
 * slow start causes no further launches.
 */
public final class PoolPlanner {
  /** A launched worker scores for this long before it is suspended, which compiles its hot path. */
  static final long WARM_UP_MS = 10_000;

  /** A reserve that is only too large is trimmed after this long, as measured rates fluctuate. */
  static final long TRIM_DELAY_MS = 300_000;

  private static final double REFILL_BELOW = 0.975;
  private static final double TRIM_ABOVE = 1.1;
  private static final double EPSILON = 1e-6;

  private final AutoscalerConfig config;
  private final Map<String, Long> warmUpEndMsByWorker = new HashMap<>();
  private long reserveNeededMs = Long.MAX_VALUE;

  public PoolPlanner(AutoscalerConfig config) {
    this.config = config;
  }

  /** Returns the actions to issue now. The next {@code fleet} must reflect them. */
  public PoolPlan plan(PoolTarget target, Fleet fleet, long nowMs) {
    warmUpEndMsByWorker.values().removeIf(endMs -> endMs <= nowMs);
    fleet
        .getWorkers(PoolState.STARTING)
        .forEach(worker -> warmUpEndMsByWorker.put(worker.id(), nowMs + WARM_UP_MS));

    PoolPlan plan = new PoolPlan(new ArrayList<>(), new ArrayList<>());
    double hotCapacity =
        Math.max(target.hotCapacity(), target.minHotWorkers() * fleet.getNewWorkerRate());
    double maxTotalCapacity = hotCapacity + config.maxWarmWorkers() * fleet.getNewWorkerRate();
    if (target.totalCapacity() > maxTotalCapacity + EPSILON) {
      plan.limits().add("max_warm_workers");
    }
    double totalCapacity = Math.min(target.totalCapacity(), maxTotalCapacity);
    if (fleet.getTotalCapacity() <= TRIM_ABOVE * totalCapacity || reserveNeededMs > nowMs) {
      reserveNeededMs = nowMs;
    }
    planResumes(target, fleet, plan);
    planLaunches(target, totalCapacity, fleet, plan);
    if (target.shrinkAllowed() && plan.actions().isEmpty()) {
      planHotSurplus(target, fleet, plan);
      if (target.totalCapacity() <= 0 || nowMs - reserveNeededMs >= TRIM_DELAY_MS) {
        planWarmSurplus(totalCapacity, fleet, plan);
      }
    }
    return plan;
  }

  private static void planResumes(PoolTarget target, Fleet fleet, PoolPlan plan) {
    double missingCapacity =
        target.hotCapacity()
            - fleet.getCapacity(PoolState.HOT)
            - fleet.getCapacity(PoolState.RESUMING);
    int missingCount =
        target.minHotWorkers() - fleet.getCount(PoolState.HOT) - fleet.getCount(PoolState.RESUMING);
    if (missingCapacity <= EPSILON && missingCount <= 0) {
      return;
    }
    List<String> workerIds = new ArrayList<>();
    List<PoolWorker> candidates = sortSlowestFirst(fleet, PoolState.WARM);
    Collections.reverse(candidates);
    candidates.sort(Comparator.comparing(worker -> worker.state() == PoolState.SUSPENDING));
    for (PoolWorker worker : candidates) {
      if (missingCapacity <= EPSILON && workerIds.size() >= missingCount) {
        break;
      }
      workerIds.add(worker.id());
      missingCapacity -= fleet.getRate(worker);
    }
    addAction(plan, PoolAction.Type.RESUME, workerIds, target.reason());
  }

  private void planLaunches(PoolTarget target, double totalCapacity, Fleet fleet, PoolPlan plan) {
    int hotCount =
        Math.max(
            countMissingWorkers(target.hotCapacity(), fleet),
            target.minHotWorkers() - fleet.getTotalCount());
    // Within the tolerance a full reserve stays full, also when all of it is requested hot.
    boolean reserveFull = fleet.getTotalCapacity() >= REFILL_BELOW * totalCapacity;
    if (reserveFull
        && target.hotCapacity() <= totalCapacity
        && target.minHotWorkers() <= fleet.getTotalCount()) {
      return;
    }
    int count = Math.max(hotCount, countMissingWorkers(totalCapacity, fleet));
    int allowedCount = Math.max(0, config.maxWorkers() - fleet.getTotalCount());
    if (count > allowedCount) {
      count = allowedCount;
      plan.limits().add("max_workers");
    }
    if (count > fleet.getColdSlotCount()) {
      count = fleet.getColdSlotCount();
      plan.limits().add("cold_slots");
    }
    if (count > 0) {
      plan.actions()
          .add(
              new PoolAction(
                  PoolAction.Type.LAUNCH,
                  count,
                  List.of(),
                  hotCount >= count
                      ? target.reason()
                      : "the reserve does not cover the ceiling; " + target.reason()));
    }
  }

  private void planHotSurplus(PoolTarget target, Fleet fleet, PoolPlan plan) {
    double surplus = fleet.getCapacity(PoolState.HOT) - target.hotCapacity();
    List<String> workerIds =
        selectSurplus(
            fleet, PoolState.HOT, surplus, fleet.getCount(PoolState.HOT) - target.minHotWorkers());
    int warmSlotCount =
        target.totalCapacity() <= 0
            ? 0
            : Math.max(0, config.maxWarmWorkers() - fleet.getCount(PoolState.WARM));
    int suspendCount = Math.min(workerIds.size(), warmSlotCount);
    addAction(plan, PoolAction.Type.SUSPEND, workerIds.subList(0, suspendCount), target.reason());
    addAction(
        plan,
        PoolAction.Type.TERMINATE,
        workerIds.subList(suspendCount, workerIds.size()),
        target.reason());
  }

  private void planWarmSurplus(double totalCapacity, Fleet fleet, PoolPlan plan) {
    if (plan.actions().isEmpty()) {
      addAction(
          plan,
          PoolAction.Type.TERMINATE,
          selectSurplus(
              fleet, PoolState.WARM, fleet.getTotalCapacity() - totalCapacity, Integer.MAX_VALUE),
          totalCapacity <= 0 ? "no match is live" : "the reserve exceeds the ceiling");
    }
  }

  private List<String> selectSurplus(
      Fleet fleet, PoolState state, double surplusCapacity, int maxCount) {
    List<String> workerIds = new ArrayList<>();
    if (maxCount <= 0 || surplusCapacity < fleet.getNewWorkerRate() / 2) {
      return workerIds;
    }
    double remaining = surplusCapacity + EPSILON;
    for (PoolWorker worker : sortSlowestFirst(fleet, state)) {
      if (workerIds.size() >= maxCount || fleet.getRate(worker) > remaining) {
        break;
      }
      if (!warmUpEndMsByWorker.containsKey(worker.id())) {
        workerIds.add(worker.id());
        remaining -= fleet.getRate(worker);
      }
    }
    return workerIds;
  }

  private static int countMissingWorkers(double capacity, Fleet fleet) {
    return (int)
        Math.ceil((capacity - fleet.getTotalCapacity()) / fleet.getNewWorkerRate() - EPSILON);
  }

  private static List<PoolWorker> sortSlowestFirst(Fleet fleet, PoolState state) {
    List<PoolWorker> workers = new ArrayList<>(fleet.getWorkers(state));
    workers.sort(Comparator.comparingDouble(fleet::getRate));
    return workers;
  }

  private static void addAction(
      PoolPlan plan, PoolAction.Type type, List<String> workerIds, String reason) {
    if (!workerIds.isEmpty()) {
      plan.actions().add(new PoolAction(type, workerIds.size(), List.copyOf(workerIds), reason));
    }
  }
}
