package dev.headstart.broker.control.controller;

import dev.headstart.autoscaler.pool.ZoneSlots;
import dev.headstart.core.control.AgentReport;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/**
 * Spreads workers evenly over zones, and over the machines of each, so that the loss of one costs
 * as few as possible. An agent with remote workers counts as one machine. It serves one decision.
 * Not thread-safe.
 */
final class LaunchPlacement {
  /**
   * Above the planner's tolerance for surplus, so that it trims the fullest machines afterwards.
   */
  private static final double MIN_REBALANCE_SHARE = 0.15;

  /** The fraction of a worker by which the noise of measured rates may understate a deficit. */
  private static final double RATE_TOLERANCE = 0.25;

  private static final class Machine {
    /** The agent of each free slot. */
    final Queue<String> freeSlots = new ArrayDeque<>();

    final DoubleSummaryStatistics workerRates = new DoubleSummaryStatistics();

    int workerCount;
    long failureRank;

    /** The planner could not trim the surplus that rebalancing leaves on this machine. */
    boolean exempt;

    int countWorkersAtLevel(int level) {
      return exempt || failureRank > 0
          ? workerCount
          : Math.min(level, workerCount + freeSlots.size());
    }
  }

  /** A fleet without zones is one zone. */
  private static final class Zone {
    final Map<String, Machine> machines = new TreeMap<>();
    int slotCount;
    boolean hasFailingCalls;

    int countWorkers() {
      return machines.values().stream().mapToInt(machine -> machine.workerCount).sum();
    }

    DoubleSummaryStatistics summarizeRates() {
      DoubleSummaryStatistics rates = new DoubleSummaryStatistics();
      machines.values().forEach(machine -> rates.combine(machine.workerRates));
      return rates;
    }
  }

  /** The machines of one zone that may get a worker, the next one first. */
  private static final class Candidates {
    final Queue<Machine> machines =
        new PriorityQueue<>(
            Comparator.<Machine>comparingLong(machine -> machine.failureRank)
                .thenComparingInt(machine -> machine.workerCount));
    final boolean hasFailingCalls;
    final double workerRate;
    int workerCount;

    Candidates(Zone zone, Collection<Machine> eligible, double defaultRate) {
      machines.addAll(eligible);
      hasFailingCalls = zone.hasFailingCalls;
      workerCount = zone.countWorkers();
      DoubleSummaryStatistics rates = zone.summarizeRates();
      workerRate = rates.getCount() == 0 ? defaultRate : rates.getAverage();
    }

    boolean hasFreeSlot() {
      while (!machines.isEmpty() && machines.element().freeSlots.isEmpty()) {
        machines.remove();
      }
      return !machines.isEmpty();
    }

    String takeSlot() {
      Machine machine = machines.remove();
      machine.workerCount++;
      workerCount++;
      machines.add(machine);
      return machine.freeSlots.remove();
    }
  }

  private static final Comparator<Candidates> ZONE_ORDER =
      Comparator.<Candidates, Boolean>comparing(zone -> zone.hasFailingCalls)
          .thenComparingLong(zone -> zone.machines.element().failureRank)
          .thenComparingDouble(zone -> zone.workerCount * zone.workerRate);

  private final Map<String, Zone> zones = new TreeMap<>();
  private final double defaultRate;

  LaunchPlacement(
      FleetView fleet, AgentTable agents, ToDoubleFunction<String> workerRate, long nowMs) {
    defaultRate = workerRate.applyAsDouble("");
    boolean severalRemoteAgents = FleetView.hasSeveralRemoteAgents(fleet.agents());
    for (AgentReport agent : fleet.agents()) {
      if (agent.drain().isDraining()) {
        continue;
      }
      Zone zone = zones.computeIfAbsent(agent.getZoneName(), name -> new Zone());
      zone.slotCount += agent.slots();
      zone.hasFailingCalls |= agent.launchFailures().count() > 0;
      Machine machine =
          zone.machines.computeIfAbsent(
              Objects.requireNonNullElse(agent.machineId(), agent.agentId()), id -> new Machine());
      int freeCount = fleet.freeSlots().getOrDefault(agent.agentId(), 0);
      machine.freeSlots.addAll(Collections.nCopies(freeCount, agent.agentId()));
      machine.workerCount += agent.slots() - freeCount;
      agent
          .workers()
          .forEach(
              worker -> machine.workerRates.accept(workerRate.applyAsDouble(worker.workerId())));
      machine.failureRank =
          Math.max(machine.failureRank, agents.getFailureRank(agent.agentId(), nowMs));
      machine.exempt = agent.machineId() == null && !severalRemoteAgents;
    }
  }

  /**
   * Returns the agents of up to {@code count} new workers. Zones whose launches are failing and
   * machines with a recent worker failure come last, or a faulty one would get every replacement.
   */
  List<String> selectAgents(int count) {
    return selectAgents(
        zones.values().stream()
            .map(zone -> new Candidates(zone, zone.machines.values(), defaultRate))
            .toList(),
        count);
  }

  /** Returns an empty list if no agent has a zone. */
  List<ZoneSlots> listZones() {
    if (zones.keySet().stream().allMatch(String::isEmpty)) {
      return List.of();
    }
    List<ZoneSlots> slots = new ArrayList<>();
    zones.forEach(
        (name, zone) ->
            slots.add(
                new ZoneSlots(
                    name,
                    zone.slotCount,
                    !zone.hasFailingCalls
                        && zone.machines.values().stream()
                            .anyMatch(
                                machine ->
                                    machine.failureRank == 0 && !machine.freeSlots.isEmpty()))));
    return slots;
  }

  private static List<String> selectAgents(List<Candidates> eligible, int count) {
    List<String> agentIds = new ArrayList<>();
    while (agentIds.size() < count) {
      Optional<Candidates> zone = eligible.stream().filter(Candidates::hasFreeSlot).min(ZONE_ORDER);
      if (zone.isEmpty()) {
        break;
      }
      agentIds.add(zone.get().takeSlot());
    }
    return agentIds;
  }

  /**
   * Returns the agents of up to {@code maxCount} workers that the emptier machines lack for an even
   * fleet of {@code targetCount}, as after their agents have started late, or none if that is not
   * worth the cold starts. The planner trims by capacity, so a fast machine that has its share of
   * that lacks nothing. Each zone is levelled by itself, because the planner levels the zones.
   */
  List<String> selectRebalancingAgents(int targetCount, int maxCount) {
    List<String> agentIds = new ArrayList<>();
    for (Zone zone : zones.values()) {
      int zoneTargetCount =
          zones.size() == 1
              ? targetCount
              : Math.min(zone.countWorkers(), targetCount / zones.size());
      agentIds.addAll(selectRebalancingAgents(zone, zoneTargetCount, maxCount - agentIds.size()));
    }
    return agentIds;
  }

  private List<String> selectRebalancingAgents(Zone zone, int targetCount, int maxCount) {
    int level = 0;
    while (level < targetCount && sumWorkersAtLevel(zone, level + 1) <= targetCount) {
      level++;
    }
    DoubleSummaryStatistics fleetRates = zone.summarizeRates();
    List<Machine> deficient = new ArrayList<>();
    int missingCount = 0;
    for (Machine machine : zone.machines.values()) {
      double relativeSpeed =
          machine.workerRates.getCount() == 0
              ? 1
              : machine.workerRates.getAverage() / fleetRates.getAverage();
      int fairCount =
          Math.min(
              machine.countWorkersAtLevel(level), (int) (level / relativeSpeed + RATE_TOLERANCE));
      if (fairCount > machine.workerCount) {
        deficient.add(machine);
        missingCount += fairCount - machine.workerCount;
      }
    }
    return missingCount > MIN_REBALANCE_SHARE * targetCount
        ? selectAgents(
            List.of(new Candidates(zone, deficient, defaultRate)), Math.min(missingCount, maxCount))
        : List.of();
  }

  private static int sumWorkersAtLevel(Zone zone, int level) {
    return zone.machines.values().stream()
        .mapToInt(machine -> machine.countWorkersAtLevel(level))
        .sum();
  }
}
