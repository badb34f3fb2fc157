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
 * @param expiredIds intended workers whose agent has not reported for {@link AgentTable#EXPIRY_MS}
 * @param uncertainCount intended workers that have only recently left {@code workers}, and may
 *     return
 * @param existingCount intended workers that one of {@code agents} runs or is launching
 */
record FleetView(
    List<PoolWorker> workers,
    List<AgentReport> agents,
    Map<String, Integer> freeSlots,
    Set<String> unscoredIds,
    List<String> exitedIds,
    List<String> expiredIds,
    int uncertainCount,
    int existingCount) {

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
