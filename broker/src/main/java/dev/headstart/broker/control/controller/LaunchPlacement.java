package dev.headstart.broker.control.controller;

import dev.headstart.core.control.AgentReport;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;

/**
 * Spreads workers evenly over machines, so that the loss of one costs as few as possible. An agent
 * with remote workers counts as one machine. It serves one decision. Not thread-safe.
 */
final class LaunchPlacement {
  /**
   * Above the planner's tolerance for surplus, so that it trims the fullest machines afterwards.
   */
  private static final double MIN_REBALANCE_SHARE = 0.15;

  private static final class Machine {
    /** The agent of each free slot. */
    final Queue<String> freeSlots = new ArrayDeque<>();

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

  LaunchPlacement(FleetView fleet, AgentTable agents, long nowMs) {
    boolean severalRemoteAgents = FleetView.hasSeveralRemoteAgents(fleet.agents());
    for (AgentReport agent : fleet.agents()) {
      Machine machine =
          machines.computeIfAbsent(
              Objects.requireNonNullElse(agent.machineId(), agent.agentId()), id -> new Machine());
      int freeCount = fleet.freeSlots().getOrDefault(agent.agentId(), 0);
      machine.freeSlots.addAll(Collections.nCopies(freeCount, agent.agentId()));
      machine.workerCount += agent.slots() - freeCount;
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
    Queue<Machine> candidates =
        new PriorityQueue<>(
            Comparator.<Machine>comparingLong(machine -> machine.failureRank)
                .thenComparingInt(machine -> machine.workerCount));
    candidates.addAll(machines.values());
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
   * Returns how many workers the emptier machines lack for an even fleet of {@code targetCount}, as
   * after their agents have started late, or 0 if that is not worth the cold starts.
   */
  int countRebalancingLaunches(int targetCount) {
    int level = 0;
    while (level < targetCount && sumWorkersAtLevel(level + 1) <= targetCount) {
      level++;
    }
    int missingCount = 0;
    for (Machine machine : machines.values()) {
      missingCount += Math.max(0, machine.countWorkersAtLevel(level) - machine.workerCount);
    }
    return missingCount > MIN_REBALANCE_SHARE * targetCount ? missingCount : 0;
  }

  private int sumWorkersAtLevel(int level) {
    return machines.values().stream().mapToInt(machine -> machine.countWorkersAtLevel(level)).sum();
  }
}
