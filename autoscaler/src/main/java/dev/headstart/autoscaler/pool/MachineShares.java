package dev.headstart.autoscaler.pool;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The capacity that some of a fleet's workers have on each machine. Not thread-safe. */
final class MachineShares {
  private record Ranked(PoolWorker worker, long rank) {}

  private final Fleet fleet;
  private final Map<String, Double> capacityByMachine = new HashMap<>();
  private double totalCapacity;
  private double largestCapacity;

  MachineShares(Fleet fleet, PoolState... states) {
    this.fleet = fleet;
    for (PoolState state : states) {
      fleet.getWorkers(state).forEach(this::addWorker);
    }
  }

  void addWorker(PoolWorker worker) {
    double rate = fleet.getRate(worker);
    totalCapacity += rate;
    largestCapacity =
        Math.max(largestCapacity, capacityByMachine.merge(worker.machineId(), rate, Double::sum));
  }

  void removeWorker(PoolWorker worker) {
    double rate = fleet.getRate(worker);
    totalCapacity -= rate;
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
   * are added ({@code sign} 1) or removed (-1) in that order. Ties keep their order.
   */
  List<PoolWorker> sortForBalance(
      List<PoolWorker> workers, Comparator<PoolWorker> priority, int sign) {
    Map<String, Double> capacities = new HashMap<>(capacityByMachine);
    List<Ranked> ranked = new ArrayList<>();
    for (PoolWorker worker : workers) {
      double rate = fleet.getRate(worker);
      double othersCapacity =
          capacities.merge(worker.machineId(), sign * rate, Double::sum) - Math.max(0, sign * rate);
      ranked.add(new Ranked(worker, sign * Math.round(othersCapacity / fleet.getNewWorkerRate())));
    }
    ranked.sort(Comparator.comparing(Ranked::worker, priority).thenComparingLong(Ranked::rank));
    return ranked.stream().map(Ranked::worker).toList();
  }
}
