package dev.headstart.broker.control.controller;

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
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/**
 * Spreads workers evenly over machines, so that the loss of one costs as few as possible. An agent
 * with remote workers counts as one machine. It serves one decision. Not thread-safe.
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

  private final Map<String, Machine> machines = new TreeMap<>();

  LaunchPlacement(
      FleetView fleet, AgentTable agents, ToDoubleFunction<String> workerRate, long nowMs) {
    boolean severalRemoteAgents = FleetView.hasSeveralRemoteAgents(fleet.agents());
    for (AgentReport agent : fleet.agents()) {
      if (agent.drain().isDraining()) {
        continue;
      }
      Machine machine =
          machines.computeIfAbsent(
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
   * Returns the agents of up to {@code count} new workers. Machines with a recent worker failure
   * come last, or a faulty one would get every replacement.
   */
  List<String> selectAgents(int count) {
    return selectAgents(machines.values(), count);
  }

  private static List<String> selectAgents(Collection<Machine> eligible, int count) {
    Queue<Machine> candidates =
        new PriorityQueue<>(
            Comparator.<Machine>comparingLong(machine -> machine.failureRank)
                .thenComparingInt(machine -> machine.workerCount));
    candidates.addAll(eligible);
    List<String> agentIds = new ArrayList<>();
    while (agentIds.size() < count && !candidates.isEmpty()) {
      Machine machine = candidates.remove();
      if (!machine.freeSlots.isEmpty()) {
        agentIds.add(machine.freeSlots.remove());
        machine.workerCount++;
        candidates.add(machine);
      }
    }
    return agentIds;
  }

  /**
   * Returns the agents of up to {@code maxCount} workers that the emptier machines lack for an even
   * fleet of {@code targetCount}, as after their agents have started late, or none if that is not
   * worth the cold starts. The planner trims by capacity, so a fast machine that has its share of
   * that lacks nothing.
   */
  List<String> selectRebalancingAgents(int targetCount, int maxCount) {
    int level = 0;
    while (level < targetCount && sumWorkersAtLevel(level + 1) <= targetCount) {
      level++;
    }
    DoubleSummaryStatistics fleetRates = new DoubleSummaryStatistics();
    machines.values().forEach(machine -> fleetRates.combine(machine.workerRates));
    List<Machine> deficient = new ArrayList<>();
    int missingCount = 0;
    for (Machine machine : machines.values()) {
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
        ? selectAgents(deficient, Math.min(missingCount, maxCount))
        : List.of();
  }

  private int sumWorkersAtLevel(int level) {
    return machines.values().stream().mapToInt(machine -> machine.countWorkersAtLevel(level)).sum();
  }
}
