package dev.headstart.broker.control.controller;

import dev.headstart.autoscaler.pool.PoolState;
import dev.headstart.autoscaler.pool.PoolWorker;
import dev.headstart.broker.control.state.FleetIntent;
import dev.headstart.broker.control.state.WorkerAssignment;
import dev.headstart.core.control.AgentReport;
import dev.headstart.core.control.WorkerIntent;
import dev.headstart.core.control.WorkerReport;
import dev.headstart.core.control.WorkerState;
import dev.headstart.core.control.WorkerTarget;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/** Builds each {@link FleetView}, and remembers when each worker changed state. Not thread-safe. */
final class FleetTracker {
  /** How long a worker or its agent may be unavailable before a cold start replaces the worker. */
  static final long REPLACEMENT_DELAY_MS = 12_000;

  private final AgentTable agents;
  private final int maxWorkers;
  private Map<String, Long> previousUnusableSinceMs = Map.of();
  private Map<String, Long> previousUnavailableSinceMs = Map.of();
  private Map<String, PoolWorker> previousWorkers = Map.of();

  FleetTracker(AgentTable agents, int maxWorkers) {
    this.agents = agents;
    this.maxWorkers = maxWorkers;
  }

  /**
   * Joins {@code intent} with the reports of the reachable agents that {@code isUsable} accepts.
   */
  FleetView createView(FleetIntent intent, Predicate<AgentReport> isUsable, long nowMs) {
    List<AgentReport> usableAgents =
        agents.getReachableReports(nowMs).stream().filter(isUsable).toList();
    Map<String, Integer> freeSlots = countFreeSlots(usableAgents, intent);
    Map<String, PoolWorker> workers = new LinkedHashMap<>();
    Set<String> unscoredIds = new HashSet<>();
    List<String> exitedIds = new ArrayList<>();
    List<String> expiredIds = new ArrayList<>();
    Map<String, Long> unusableSinceMs = new HashMap<>();
    Map<String, Long> unavailableSinceMs = new HashMap<>();
    List<FleetView.LostWorker> lostWorkers = new ArrayList<>();
    boolean severalRemoteAgents = FleetView.hasSeveralRemoteAgents(usableAgents);
    int existingCount = 0;
    for (WorkerAssignment assignment : intent.workers().values()) {
      String workerId = assignment.intent().workerId();
      AgentTable.Entry agent = agents.getEntry(assignment.agentId());
      long unusableMs = nowMs - previousUnusableSinceMs.getOrDefault(workerId, nowMs);
      if (agent == null) {
        expiredIds.add(workerId);
      } else if (freeSlots.containsKey(assignment.agentId())) {
        WorkerReport report = agent.workers().get(workerId);
        boolean launchApplied =
            !assignment.intent().launchPosition().isAfter(agent.report().position());
        if (report == null ? launchApplied : report.state() == WorkerState.STOPPING) {
          exitedIds.add(workerId);
          continue;
        }
        existingCount++;
        if (report == null || !report.scored()) {
          unscoredIds.add(workerId);
        }
        if (report == null || !report.unavailable()) {
          WorkerState state = report == null ? WorkerState.STARTING : report.state();
          String machineId =
              Objects.requireNonNullElse(
                  agent.report().machineId(),
                  severalRemoteAgents ? assignment.agentId() : workerId);
          workers.put(
              workerId,
              createPoolWorker(
                  assignment.intent(), state, machineId, agent.report().getZoneName(), nowMs));
          continue;
        }
        long sinceMs = previousUnavailableSinceMs.getOrDefault(workerId, nowMs);
        unavailableSinceMs.put(workerId, sinceMs);
        if (nowMs - sinceMs >= REPLACEMENT_DELAY_MS) {
          boolean silent = report.state() == WorkerState.HOT || report.state() == WorkerState.WARM;
          lostWorkers.add(new FleetView.LostWorker(workerId, silent, sinceMs));
        }
      } else if (agent.isReachable(nowMs) && unusableMs > AgentTable.EXPIRY_MS) {
        expiredIds.add(workerId);
      }
      unusableSinceMs.put(workerId, previousUnusableSinceMs.getOrDefault(workerId, nowMs));
    }
    previousWorkers = workers;
    previousUnusableSinceMs = unusableSinceMs;
    previousUnavailableSinceMs = unavailableSinceMs;
    return new FleetView(
        List.copyOf(workers.values()),
        usableAgents,
        freeSlots,
        unscoredIds,
        exitedIds,
        expiredIds,
        lostWorkers,
        (int)
            unusableSinceMs.values().stream()
                .filter(sinceMs -> nowMs - sinceMs < REPLACEMENT_DELAY_MS)
                .count(),
        existingCount - Math.min(lostWorkers.size(), maxWorkers));
  }

  private PoolWorker createPoolWorker(
      WorkerIntent intent, WorkerState reported, String machineId, String zone, long nowMs) {
    String workerId = intent.workerId();
    PoolState state = getPoolState(intent.target(), reported);
    PoolWorker previous = previousWorkers.get(workerId);
    if (previous == null || previous.state() != state) {
      // An agent that lags applies a suspension and its cancellation late, which is no resume.
      boolean cancelsSuspension =
          previous != null && previous.state() == PoolState.HOT && state == PoolState.RESUMING;
      return new PoolWorker(
          workerId,
          state,
          nowMs,
          state == PoolState.HOT ? "" : intent.tier(),
          machineId,
          cancelsSuspension || previousUnusableSinceMs.containsKey(workerId),
          zone);
    }
    return previous.machineId().equals(machineId) && previous.zone().equals(zone)
        ? previous
        : new PoolWorker(
            workerId,
            state,
            previous.stateSinceMs(),
            previous.tier(),
            machineId,
            previous.reappeared(),
            zone);
  }

  /** The planner sees a committed action as begun, whether or not the agent has received it. */
  private static PoolState getPoolState(WorkerTarget target, WorkerState reported) {
    if (target == WorkerTarget.WARM) {
      return reported == WorkerState.WARM ? PoolState.WARM : PoolState.SUSPENDING;
    }
    return switch (reported) {
      case STARTING -> PoolState.STARTING;
      case HOT -> PoolState.HOT;
      default -> PoolState.RESUMING;
    };
  }

  private static Map<String, Integer> countFreeSlots(
      List<AgentReport> usableAgents, FleetIntent intent) {
    Map<String, Integer> freeSlots = new LinkedHashMap<>();
    for (AgentReport agent : usableAgents) {
      long releasedCount =
          agent.workers().stream()
              .filter(worker -> !intent.workers().containsKey(worker.workerId()))
              .count();
      freeSlots.put(agent.agentId(), (int) Math.max(0, agent.getUsableSlots() - releasedCount));
    }
    for (WorkerAssignment assignment : intent.workers().values()) {
      freeSlots.computeIfPresent(assignment.agentId(), (agentId, count) -> Math.max(0, count - 1));
    }
    return freeSlots;
  }
}
