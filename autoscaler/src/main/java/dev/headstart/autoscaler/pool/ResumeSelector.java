package dev.headstart.autoscaler.pool;

import dev.headstart.core.config.WarmTier;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Chooses the warm workers to resume: those that score soonest, spread over the machines, and the
 * fastest first. A worker reaches a faster tier by being resumed and then suspended into it.
 */
final class ResumeSelector {
  // A cloud may still be stopping a machine for this long after its call has returned.
  private static final long RECENT_SUSPENSION_MS = 60_000;

  private ResumeSelector() {}

  static List<PoolWorker> selectWorkers(PoolTarget target, Fleet fleet, long nowMs) {
    List<PoolWorker> selected = new ArrayList<>();
    MachineShares shares = new MachineShares(fleet, PoolState.HOT, PoolState.RESUMING);
    int missingCount =
        target.minHotWorkers() - fleet.getCount(PoolState.HOT) - fleet.getCount(PoolState.RESUMING);
    if (missingCount <= 0
        && areLevelsMet(target, fleet)
        && (survivesMachineLoss(target, shares)
            || fleet.getWorkers(PoolState.WARM).stream().allMatch(shares::isOnLargestMachine))) {
      return selected;
    }
    double soonerCapacity = fleet.getCapacity(PoolState.HOT) + Fleet.EPSILON;
    for (PoolWorker worker : sortCandidates(fleet, shares, nowMs)) {
      if (worker.state() != PoolState.RESUMING
          && (soonerCapacity < target.levels().get(fleet.getWarmLevel(worker) - 1)
              || selected.size() < missingCount
              || !(survivesMachineLoss(target, shares) || shares.isOnLargestMachine(worker)))) {
        selected.add(worker);
        shares.addWorker(worker);
      }
      soonerCapacity += fleet.getRate(worker);
    }
    return selected;
  }

  private static boolean survivesMachineLoss(PoolTarget target, MachineShares shares) {
    return shares.getSurvivingCapacity() + Fleet.EPSILON >= target.survivingCapacity();
  }

  /** A sufficient test that needs no sorting: a resuming worker precedes its own tier. */
  private static boolean areLevelsMet(PoolTarget target, Fleet fleet) {
    for (int level = 0; level < fleet.getLastLevel(); level++) {
      double capacity = fleet.getCapacity(PoolState.HOT) + fleet.getWarmCapacity(level);
      for (PoolWorker worker : fleet.getWorkers(PoolState.RESUMING)) {
        capacity += fleet.getWarmLevel(worker) <= level + 1 ? fleet.getRate(worker) : 0;
      }
      if (capacity + Fleet.EPSILON < target.levels().get(level)) {
        return false;
      }
    }
    return true;
  }

  private static List<PoolWorker> sortCandidates(Fleet fleet, MachineShares shares, long nowMs) {
    Comparator<PoolWorker> soonestFirst =
        Comparator.comparingLong(worker -> estimateDelayMs(worker, fleet, nowMs));
    List<PoolWorker> warm = new ArrayList<>(fleet.getWorkers(PoolState.WARM));
    warm.sort(
        Comparator.comparingDouble(fleet::getRate)
            .reversed()
            .thenComparingLong(PoolWorker::stateSinceMs));
    List<PoolWorker> candidates = new ArrayList<>(fleet.getWorkers(PoolState.RESUMING));
    candidates.addAll(
        shares.sortForBalance(
            warm,
            Comparator.comparing(
                worker ->
                    fleet.getTier(fleet.getWarmLevel(worker)).kind() != WarmTier.Kind.FROZEN
                        && nowMs - worker.stateSinceMs() < RECENT_SUSPENSION_MS),
            1));
    candidates.sort(soonestFirst);
    return candidates;
  }

  private static long estimateDelayMs(PoolWorker worker, Fleet fleet, long nowMs) {
    long elapsedMs = nowMs - worker.stateSinceMs();
    long resumeMs = fleet.getResumeMs(worker);
    return switch (worker.state()) {
      case RESUMING -> resumeMs - elapsedMs;
      // An overdue suspension is expected to need as long again as it is overdue.
      case SUSPENDING ->
          resumeMs
              + 1
              + Math.abs(
                  fleet.getTier(fleet.getWarmLevel(worker)).suspend().toMillis() - elapsedMs);
      default -> resumeMs;
    };
  }
}
