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
 * @param exitedIds intended workers that their agent no longer runs
 * @param expiredIds intended workers whose agent has not reported, or has rejected commands, for
 *     {@link AgentTable#EXPIRY_MS}
 * @param lostWorkers intended workers that their agent has reported unavailable for {@link
 *     FleetTracker#REPLACEMENT_DELAY_MS}
 * @param uncertainCount intended workers that have only recently left {@code workers}, and may
 *     return
 * @param existingCount intended workers that one of {@code agents} runs or is launching, less up to
 *     {@code max_workers} of {@code lostWorkers}
 */
record FleetView(
    List<PoolWorker> workers,
    List<AgentReport> agents,
    Map<String, Integer> freeSlots,
    Set<String> unscoredIds,
    List<String> exitedIds,
    List<String> expiredIds,
    List<LostWorker> lostWorkers,
    int uncertainCount,
    int existingCount) {
  /** {@code silent} is false if it is a provisioner call that fails or hangs. */
  record LostWorker(String id, boolean silent, long sinceMs) {}

  /** Remote workers end with their agent, so it is a failure domain if another could replace it. */
  static boolean hasSeveralRemoteAgents(List<AgentReport> agents) {
    return agents.stream().filter(agent -> agent.machineId() == null).count() > 1;
  }

  /** Returns whether {@code decision} would launch more workers if it had the slots. */
  static boolean isLaunchLimited(Decision decision) {
    return decision.limits().contains("cold_slots") || decision.limits().contains("max_workers");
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
        || !exitedIds.isEmpty()
        || decision.actions().stream().anyMatch(action -> action.type() == PoolAction.Type.LAUNCH);
  }

  long countWorkers(PoolState state) {
    return workers.stream().filter(worker -> worker.state() == state).count();
  }
}
