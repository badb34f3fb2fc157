package dev.headstart.autoscaler.pool;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.WarmTier;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Turns a capacity target into launches, resumes, suspensions and terminations. Not thread-safe.
 *
 * <p>It plans in messages per second, because workers differ in speed. Capacity that is starting or
 * resuming is counted, so a slow start causes no further launches.
 */
public final class PoolPlanner {
  /** A reserve that is only too large is trimmed after this long, as measured rates fluctuate. */
  static final long TRIM_DELAY_MS = 300_000;

  /** The same for a reserve of more than twice the target, which no fluctuation explains. */
  private static final long SHORT_TRIM_DELAY_MS = 60_000;

  static final double REFILL_BELOW = 0.975;
  private static final double TRIM_ABOVE = 1.1;

  private final int maxWorkers;
  private final SurplusPlanner surplus;
  private long reserveNeededMs = Long.MAX_VALUE;

  public PoolPlanner(HeadstartConfig config) {
    maxWorkers = config.autoscaler().maxWorkers();
    surplus = new SurplusPlanner(config);
  }

  /** Returns the actions to issue now. The next {@code fleet} must reflect them. */
  public PoolPlan planActions(PoolTarget target, Fleet fleet, long nowMs) {
    surplus.observeFleet(fleet, nowMs);
    if (fleet.getTotalCapacity() <= TRIM_ABOVE * target.getTotalCapacity()
        || reserveNeededMs > nowMs) {
      reserveNeededMs = nowMs;
    }
    PoolPlan plan = new PoolPlan(new ArrayList<>(), new ArrayList<>());
    ResumeSelector.selectWorkers(target, fleet, nowMs).stream()
        .collect(Collectors.groupingBy(fleet::getWarmLevel, TreeMap::new, Collectors.toList()))
        .forEach(
            (level, workers) -> {
              String tier = fleet.getTier(level).name();
              plan.addAction(PoolAction.Type.RESUME, workers, target.reason(), tier);
            });
    planLaunches(target, fleet, plan);
    if (plan.actions().isEmpty() && target.shrink() != PoolTarget.Shrink.NONE) {
      surplus.planHotSurplus(target, fleet, plan, nowMs);
    }
    long trimDelayMs =
        fleet.getTotalCapacity() > 2 * target.getTotalCapacity()
            ? SHORT_TRIM_DELAY_MS
            : TRIM_DELAY_MS;
    if (plan.actions().isEmpty()
        && (target.shrink() == PoolTarget.Shrink.RELEASE
            || (target.shrink() == PoolTarget.Shrink.TERMINATE
                && nowMs - reserveNeededMs >= trimDelayMs))) {
      planWarmSurplus(target, fleet, plan);
    }
    surplus.planDemotions(target, fleet, plan, nowMs);
    return plan;
  }

  /**
   * Resumes up to {@code count} workers from {@code tier}, unless its delay is being measured.
   *
   * @param hasSpare whether {@code target} includes a hot worker to suspend into an empty tier
   */
  public static void planProbe(
      WarmTier tier, int count, boolean hasSpare, PoolTarget target, Fleet fleet, PoolPlan plan) {
    Predicate<PoolWorker> inTier = worker -> fleet.getTier(worker).equals(tier);
    if (!plan.actions().isEmpty()
        || fleet.getWorkers(PoolState.RESUMING).stream().anyMatch(inTier)) {
      return;
    }
    String reason = "measuring whether the tier is still slow";
    List<PoolWorker> warm = fleet.getWorkers(PoolState.WARM).stream().filter(inTier).toList();
    plan.addAction(
        PoolAction.Type.RESUME,
        warm.stream().filter(worker -> worker.state() == PoolState.WARM).limit(count).toList(),
        reason,
        tier.name());
    if (warm.isEmpty()
        && hasSpare
        && fleet.getCount(PoolState.STARTING) == 0
        && target.shrink() != PoolTarget.Shrink.NONE
        && fleet.getCount(PoolState.HOT) > target.minHotWorkers()
        && fleet.getCapacity(PoolState.HOT) >= REFILL_BELOW * target.getHotCapacity()) {
      plan.addAction(
          PoolAction.Type.SUSPEND,
          fleet.getWorkers(PoolState.HOT).subList(0, 1),
          reason,
          tier.name());
    }
  }

  private void planLaunches(PoolTarget target, Fleet fleet, PoolPlan plan) {
    // Within the tolerance a full reserve stays full, also when all of it is requested hot.
    if (fleet.getTotalCapacity() >= REFILL_BELOW * target.getTotalCapacity()
        && target.minHotWorkers() <= fleet.getTotalCount()) {
      return;
    }
    int hotCount =
        Math.max(
            countMissingWorkers(target.getHotCapacity(), fleet),
            target.minHotWorkers() - fleet.getTotalCount());
    int count = Math.max(hotCount, countMissingWorkers(target.getTotalCapacity(), fleet));
    int allowedCount = Math.max(0, maxWorkers - fleet.getTotalCount());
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

  /**
   * Terminates the most expensive warm workers first, and keeps the rest spread over the machines.
   */
  private static void planWarmSurplus(PoolTarget target, Fleet fleet, PoolPlan plan) {
    double surplusCapacity = fleet.getTotalCapacity() - target.getTotalCapacity() + Fleet.EPSILON;
    List<PoolWorker> candidates = new ArrayList<>();
    for (PoolWorker worker : fleet.getWorkers(PoolState.WARM)) {
      if (fleet.getRate(worker) <= surplusCapacity) {
        candidates.add(worker);
      }
    }
    candidates.sort(Comparator.comparingDouble(fleet::getRate));
    Comparator<PoolWorker> byDescendingPrice =
        Comparator.comparingDouble(worker -> -fleet.getTier(worker).price());
    // A zone's loss is covered by the hot and the warm workers together.
    MachineShares shares =
        fleet.hasZones()
            ? MachineShares.ofAllWorkers(fleet)
            : new MachineShares(fleet, PoolState.WARM);
    List<PoolWorker> workers = new ArrayList<>();
    for (PoolWorker worker : shares.sortForBalance(candidates, byDescendingPrice, -1)) {
      if (fleet.getRate(worker) <= surplusCapacity) {
        workers.add(worker);
        surplusCapacity -= fleet.getRate(worker);
      }
    }
    plan.addAction(
        PoolAction.Type.TERMINATE,
        workers,
        target.shrink() == PoolTarget.Shrink.RELEASE
            ? "no match is live"
            : "the reserve exceeds the ceiling",
        "");
  }

  private static int countMissingWorkers(double capacity, Fleet fleet) {
    return (int)
        Math.ceil((capacity - fleet.getTotalCapacity()) / fleet.getNewWorkerRate() - Fleet.EPSILON);
  }
}
