package dev.headstart.broker.control.controller;

import dev.headstart.autoscaler.Decision;
import dev.headstart.autoscaler.pool.PoolAction;
import dev.headstart.autoscaler.pool.PoolState;
import dev.headstart.autoscaler.pool.PoolWorker;
import dev.headstart.core.control.AgentReport;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The committed intent joined with the agents' reports, at one moment.
 *
 * @param workers the workers that the autoscaler may count on
 * @param agents the agents that are reachable and, under an acting controller, apply its commands
 * @param freeSlots the slots of those agents that are neither in use nor promised, by agent id
 * @param unscoredIds workers that may not be suspended, because they have not scored a task yet
 * @param intendedWorkers every worker of the intent, with its condition
 * @param uncertainCount intended workers that have only recently left {@code workers}, and may
 *     return
 * @param existingCount intended workers that one of {@code agents} runs or is launching, less up to
 *     {@code max_workers} of the lost ones
 */
record FleetView(
    List<PoolWorker> workers,
    List<AgentReport> agents,
    Map<String, Integer> freeSlots,
    Set<String> unscoredIds,
    List<IntendedWorker> intendedWorkers,
    int uncertainCount,
    int existingCount) {
  /** {@code unavailableSinceMs} is when its agent first reported it unavailable, or else now. */
  record IntendedWorker(String id, WorkerCondition condition, long unavailableSinceMs) {}

  /** Remote workers end with their agent, so it is a failure domain if another could replace it. */
  static boolean hasSeveralRemoteAgents(List<AgentReport> agents) {
    return agents.stream().filter(agent -> agent.machineId() == null).count() > 1;
  }

  /** Returns whether {@code decision} would launch more workers if it had the slots. */
  static boolean isLaunchLimited(Decision decision) {
    return decision.limits().contains("cold_slots") || decision.limits().contains("max_workers");
  }

  static int countTargetWorkers(Decision decision) {
    return (int)
        Math.ceil(decision.inputs().targetTotalCapacity() / decision.inputs().workerRate());
  }

  List<String> listWorkerIds(WorkerCondition condition) {
    return intendedWorkers.stream()
        .filter(worker -> worker.condition() == condition)
        .map(IntendedWorker::id)
        .toList();
  }

  boolean hasZones() {
    return agents.stream().anyMatch(agent -> agent.zone() != null);
  }

  int countFreeSlots() {
    return freeSlots.values().stream().mapToInt(Integer::intValue).sum();
  }

  /** Returns whether workers are starting, or {@code decision} or the next one will launch some. */
  boolean isGrowing(Decision decision) {
    return countWorkers(PoolState.STARTING) > 0
        || !listWorkerIds(WorkerCondition.EXITED).isEmpty()
        || decision.actions().stream().anyMatch(action -> action.type() == PoolAction.Type.LAUNCH);
  }

  long countWorkers(PoolState state) {
    return workers.stream().filter(worker -> worker.state() == state).count();
  }
}
