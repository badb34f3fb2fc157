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
        && (survivesMachineLoss(target, shares) || isAllWarmOnLargestMachine(fleet, shares))) {
      return selected;
    }
    double soonerCapacity = fleet.getCapacity(PoolState.HOT) + Fleet.EPSILON;
    List<PoolWorker> remaining = new ArrayList<>();
    for (PoolWorker worker : sortCandidates(fleet, shares, nowMs)) {
      if (worker.state() != PoolState.RESUMING) {
        boolean needed =
            soonerCapacity < target.levels().get(fleet.getWarmLevel(worker) - 1)
                || selected.size() < missingCount;
        (needed ? selected : remaining).add(worker);
      }
      soonerCapacity += fleet.getRate(worker);
    }
    selected.forEach(shares::addWorker);
    selected.addAll(selectSpares(remaining, target, shares));
    return selected;
  }

  /** Adds the workers that the loss of a machine needs to {@code shares}, and returns them. */
  private static List<PoolWorker> selectSpares(
      List<PoolWorker> candidates, PoolTarget target, MachineShares shares) {
    List<PoolWorker> spares = new ArrayList<>();
    PoolWorker deferred = null;
    for (PoolWorker worker : candidates) {
      if (survivesMachineLoss(target, shares)) {
        break;
      }
      if (shares.isOnLargestMachine(worker)) {
        // It helps only together with a worker of an equally large machine.
        if (deferred == null || deferred.machineId().equals(worker.machineId())) {
          deferred = deferred == null ? worker : deferred;
          continue;
        }
        spares.add(deferred);
        shares.addWorker(deferred);
        deferred = null;
      }
      spares.add(worker);
      shares.addWorker(worker);
    }
    return spares;
  }

  private static boolean isAllWarmOnLargestMachine(Fleet fleet, MachineShares shares) {
    List<PoolWorker> warm = fleet.getWorkers(PoolState.WARM);
    return warm.stream()
        .allMatch(
            worker ->
                shares.isOnLargestMachine(worker)
                    && worker.machineId().equals(warm.get(0).machineId()));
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
                    fleet.getTier(worker).kind() != WarmTier.Kind.FROZEN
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
          resumeMs + 1 + Math.abs(fleet.getTier(worker).suspend().toMillis() - elapsedMs);
      default -> resumeMs;
    };
  }
}
