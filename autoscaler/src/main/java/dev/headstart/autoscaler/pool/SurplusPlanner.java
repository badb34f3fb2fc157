package dev.headstart.autoscaler.pool;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.WarmTier;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Moves surplus workers to the cheapest tier that the target allows. Not thread-safe. */
final class SurplusPlanner {
  /** A launched worker scores for this long before it is suspended, which compiles its hot path. */
  static final long WARM_UP_MS = 10_000;

  // A shorter suspension ends while an onset is being detected.
  private static final long NEGLIGIBLE_SUSPEND_MS = 1000;

  // The capacity that an alert has released is rarely needed again sooner.
  private static final long EXPECTED_SURPLUS_MS = 20_000;

  private final HeadstartConfig config;
  private final long maxMinAgeMs;
  private final Map<String, Long> holdEndMsByWorker = new HashMap<>();
  private final Map<String, Long> launchMsByWorker = new HashMap<>();
  private final Map<Integer, Long> surplusSinceMsByLevel = new HashMap<>();

  SurplusPlanner(HeadstartConfig config) {
    this.config = config;
    maxMinAgeMs =
        config.listWarmTiers().stream().mapToLong(tier -> tier.minAge().toMillis()).max().orElse(0);
  }

  /** Records the workers that warm up, and those that stay hot because they are billed anyway. */
  void observeFleet(Fleet fleet, long nowMs) {
    holdEndMsByWorker.values().removeIf(endMs -> endMs <= nowMs);
    launchMsByWorker.values().removeIf(launchMs -> launchMs + maxMinAgeMs <= nowMs);
    for (PoolWorker worker : fleet.getWorkers(PoolState.STARTING)) {
      holdEndMsByWorker.put(worker.id(), nowMs + WARM_UP_MS);
      launchMsByWorker.put(worker.id(), worker.stateSinceMs());
    }
    for (PoolWorker worker : fleet.getWorkers(PoolState.RESUMING)) {
      long endMs = worker.stateSinceMs() + fleet.getTier(worker).minBilling().toMillis();
      if (endMs > nowMs) {
        holdEndMsByWorker.put(worker.id(), endMs);
      }
    }
  }

  /** Suspends or terminates hot workers: from the fullest machine, and the slowest first. */
  void planHotSurplus(PoolTarget target, Fleet fleet, PoolPlan plan, long nowMs) {
    double[] surpluses =
        IntStream.rangeClosed(0, fleet.getLastLevel())
            .mapToDouble(
                level ->
                    fleet.getCapacity(PoolState.HOT)
                        + fleet.getWarmCapacity(level)
                        - target.levels().get(level)
                        + Fleet.EPSILON)
            .toArray();
    int maxCount = fleet.getCount(PoolState.HOT) - target.minHotWorkers();
    List<PoolWorker> candidates =
        fleet.getWorkers(PoolState.HOT).stream()
            .filter(worker -> fleet.getRate(worker) <= surpluses[0])
            .filter(worker -> !holdEndMsByWorker.containsKey(worker.id()))
            .sorted(Comparator.comparingDouble(fleet::getRate))
            .toList();
    if (maxCount <= 0 || candidates.isEmpty()) {
      return;
    }
    // Index 0 holds the workers to terminate.
    List<List<PoolWorker>> moves = new ArrayList<>();
    target.levels().forEach(unused -> moves.add(new ArrayList<>()));
    double suspendingCapacity = sumSlowSuspensions(fleet);
    MachineShares shares = new MachineShares(fleet, PoolState.HOT);
    for (PoolWorker worker :
        shares.sortForBalance(candidates, Comparator.comparingInt(unused -> 0), -1)) {
      double rate = fleet.getRate(worker);
      if (maxCount == 0 || rate > surpluses[0]) {
        continue;
      }
      int level = chooseLevel(worker, fleet, surpluses, moves, nowMs);
      boolean terminated =
          rate <= surpluses[fleet.getLastLevel()]
              && (target.shrink() == PoolTarget.Shrink.RELEASE
                  || (level == 0 && target.shrink() == PoolTarget.Shrink.TERMINATE));
      boolean slow = !terminated && level > 0 && isSlowToSuspend(fleet.getTier(level));
      if ((level == 0 && !terminated)
          || (slow && suspendingCapacity >= target.maxSuspendingCapacity())
          || !tryRemoveWorker(worker, shares, target)) {
        continue;
      }
      moves.get(terminated ? 0 : level).add(worker);
      maxCount--;
      suspendingCapacity += slow ? rate : 0;
      for (int index = 0; index < (terminated ? surpluses.length : level); index++) {
        surpluses[index] -= rate;
      }
    }
    String reason = "the hot pool exceeds its target (" + target.reason() + ")";
    for (int level = 1; level < moves.size(); level++) {
      plan.addAction(
          PoolAction.Type.SUSPEND, moves.get(level), reason, fleet.getTier(level).name());
    }
    plan.addAction(PoolAction.Type.TERMINATE, moves.get(0), reason, "");
  }

  /**
   * Resumes workers that belong in a cheaper tier, to suspend them again. It waits until the price
   * difference is about to cost as much as the move.
   */
  void planDemotions(PoolTarget target, Fleet fleet, PoolPlan plan, long nowMs) {
    for (int level = 1; level < fleet.getLastLevel(); level++) {
      double surplus =
          target.getHotCapacity() + fleet.getWarmCapacity(level) - target.levels().get(level);
      int destination = level + 1;
      while (destination < fleet.getLastLevel()
          && target.levels().get(destination) <= target.levels().get(level)) {
        destination++;
      }
      WarmTier tier = fleet.getTier(level);
      WarmTier cheaperTier = fleet.getTier(destination);
      if (surplus < 2 * fleet.getNewWorkerRate()) {
        surplusSinceMsByLevel.remove(level);
        continue;
      }
      long waitedMs = nowMs - surplusSinceMsByLevel.computeIfAbsent(level, unused -> nowMs);
      long moveMs =
          Math.max(tier.resume().toMillis(), tier.minBilling().toMillis())
              + cheaperTier.suspend().toMillis();
      if (plan.actions().isEmpty()
          && target.shrink() != PoolTarget.Shrink.NONE
          && (tier.price() - cheaperTier.price()) * (EXPECTED_SURPLUS_MS + waitedMs)
              > config.prices().starting() * moveMs) {
        int freeCount = fleet.countFreeSlots(destination) - fleet.getCount(PoolState.RESUMING);
        List<PoolWorker> workers =
            fleet.getWorkers(PoolState.WARM).stream()
                .filter(worker -> worker.state() == PoolState.WARM)
                .filter(worker -> fleet.getTier(worker).equals(tier))
                .filter(worker -> isOldEnough(worker, cheaperTier, nowMs))
                .limit(
                    Math.max(
                        0, Math.min(freeCount, (int) (surplus / fleet.getNewWorkerRate()) - 1)))
                .toList();
        plan.addAction(
            PoolAction.Type.RESUME,
            workers,
            "moving to the cheaper tier " + cheaperTier.name(),
            tier.name());
        surplusSinceMsByLevel.remove(level);
      }
    }
  }

  /** Returns the cheapest warm level that has room and keeps the faster levels met, or 0. */
  private int chooseLevel(
      PoolWorker worker,
      Fleet fleet,
      double[] surpluses,
      List<List<PoolWorker>> moves,
      long nowMs) {
    int suspendedCount = moves.stream().skip(1).mapToInt(List::size).sum();
    if (fleet.getCount(PoolState.WARM) + suspendedCount >= config.autoscaler().maxWarmWorkers()) {
      return 0;
    }
    int chosenLevel = 0;
    for (int level = 1;
        level < surpluses.length && fleet.getRate(worker) <= surpluses[level - 1];
        level++) {
      WarmTier tier = fleet.getTier(level);
      if (moves.get(level).size() < fleet.countFreeSlots(level)
          && isOldEnough(worker, tier, nowMs)
          && (chosenLevel == 0 || tier.price() < fleet.getTier(chosenLevel).price())) {
        chosenLevel = level;
      }
    }
    return chosenLevel;
  }

  private boolean isOldEnough(PoolWorker worker, WarmTier tier, long nowMs) {
    Long launchMs = launchMsByWorker.get(worker.id());
    return launchMs == null || nowMs - launchMs >= tier.minAge().toMillis();
  }

  /** Removes {@code worker}, unless the loss of one machine would then leave too little. */
  private static boolean tryRemoveWorker(
      PoolWorker worker, MachineShares shares, PoolTarget target) {
    double requiredCapacity = Math.min(target.survivingCapacity(), shares.getSurvivingCapacity());
    shares.removeWorker(worker);
    if (shares.getSurvivingCapacity() + Fleet.EPSILON >= requiredCapacity) {
      return true;
    }
    shares.addWorker(worker);
    return false;
  }

  private static double sumSlowSuspensions(Fleet fleet) {
    return fleet.getWorkers(PoolState.WARM).stream()
        .filter(worker -> worker.state() == PoolState.SUSPENDING)
        .filter(worker -> isSlowToSuspend(fleet.getTier(worker)))
        .mapToDouble(fleet::getRate)
        .sum();
  }

  private static boolean isSlowToSuspend(WarmTier tier) {
    return tier.suspend().toMillis() > NEGLIGIBLE_SUSPEND_MS;
  }
}
