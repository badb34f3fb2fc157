package dev.headstart.autoscaler.pool;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * The capacity that some of a fleet's workers have on each machine and in each zone. Not
 * thread-safe.
 */
final class MachineShares {
  private record Ranked(PoolWorker worker, long rank) {}

  private final Fleet fleet;
  private final Map<String, Double> capacityByMachine = new HashMap<>();
  private final Map<String, Double> capacityByZone = new HashMap<>();
  private double totalCapacity;
  private double largestCapacity;

  MachineShares(Fleet fleet, PoolState... states) {
    this.fleet = fleet;
    for (PoolState state : states) {
      fleet.getWorkers(state).forEach(this::addWorker);
    }
  }

  static MachineShares ofAllWorkers(Fleet fleet) {
    return new MachineShares(
        fleet, PoolState.STARTING, PoolState.HOT, PoolState.RESUMING, PoolState.WARM);
  }

  void addWorker(PoolWorker worker) {
    double rate = fleet.getRate(worker);
    totalCapacity += rate;
    addZoneCapacity(worker, rate);
    largestCapacity =
        Math.max(largestCapacity, capacityByMachine.merge(worker.machineId(), rate, Double::sum));
  }

  void removeWorker(PoolWorker worker) {
    double rate = fleet.getRate(worker);
    totalCapacity -= rate;
    addZoneCapacity(worker, -rate);
    capacityByMachine.merge(worker.machineId(), -rate, Double::sum);
    largestCapacity = capacityByMachine.values().stream().max(Double::compare).orElse(0.0);
  }

  /** Returns the capacity that remains without the machine that has the most. */
  double getSurvivingCapacity() {
    return totalCapacity - largestCapacity;
  }

  boolean isOnLargestMachine(PoolWorker worker) {
    return capacityByMachine.getOrDefault(worker.machineId(), 0.0)
        >= largestCapacity - Fleet.EPSILON;
  }

  /**
   * Sorts {@code workers} by {@code priority}, and then so that the shares stay level while they
   * are added ({@code sign} 1) or removed (-1) in that order: first those of the zones, and within
   * each zone those of its machines. Ties keep their order.
   */
  List<PoolWorker> sortForBalance(
      List<PoolWorker> workers, Comparator<PoolWorker> priority, int sign) {
    List<PoolWorker> sorted =
        sortByDomain(workers, priority, sign, capacityByMachine, PoolWorker::machineId);
    return fleet.hasZones()
        ? sortByDomain(sorted, priority, sign, capacityByZone, PoolWorker::zone)
        : sorted;
  }

  private void addZoneCapacity(PoolWorker worker, double rate) {
    if (fleet.hasZones()) {
      capacityByZone.merge(worker.zone(), rate, Double::sum);
    }
  }

  private List<PoolWorker> sortByDomain(
      List<PoolWorker> workers,
      Comparator<PoolWorker> priority,
      int sign,
      Map<String, Double> capacityByDomain,
      Function<PoolWorker, String> getDomain) {
    Map<String, Double> capacities = new HashMap<>(capacityByDomain);
    List<Ranked> ranked = new ArrayList<>();
    for (PoolWorker worker : workers) {
      double rate = fleet.getRate(worker);
      double othersCapacity =
          capacities.merge(getDomain.apply(worker), sign * rate, Double::sum)
              - Math.max(0, sign * rate);
      ranked.add(new Ranked(worker, sign * Math.round(othersCapacity / fleet.getNewWorkerRate())));
    }
    ranked.sort(Comparator.comparing(Ranked::worker, priority).thenComparingLong(Ranked::rank));
    return ranked.stream().map(Ranked::worker).toList();
  }
}
