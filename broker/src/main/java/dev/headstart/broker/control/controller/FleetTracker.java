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
import org.jspecify.annotations.Nullable;

/** Builds each {@link FleetView}, and remembers when each worker changed state. Not thread-safe. */
final class FleetTracker {
  /** How long a worker or its agent may be unavailable before a cold start replaces the worker. */
  static final long REPLACEMENT_DELAY_MS = 12_000;

  private final AgentTable agents;
  private final WorkerHealth health;
  private final int maxWorkers;
  private Map<String, Long> previousUnusableSinceMs = Map.of();
  private Map<String, Long> previousUnavailableSinceMs = Map.of();
  private Map<String, PoolWorker> previousWorkers = Map.of();

  FleetTracker(AgentTable agents, WorkerHealth health, int maxWorkers) {
    this.agents = agents;
    this.health = health;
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
    List<FleetView.IntendedWorker> intended = new ArrayList<>();
    Map<String, Long> unusableSinceMs = new HashMap<>();
    Map<String, Long> unavailableSinceMs = new HashMap<>();
    boolean severalRemoteAgents = FleetView.hasSeveralRemoteAgents(usableAgents);
    int existingCount = 0;
    for (WorkerAssignment assignment : intent.workers().values()) {
      String workerId = assignment.intent().workerId();
      AgentTable.Entry agent = agents.getEntry(assignment.agentId());
      long sinceMs = previousUnavailableSinceMs.getOrDefault(workerId, nowMs);
      WorkerCondition condition;
      if (agent == null || !freeSlots.containsKey(assignment.agentId())) {
        condition = deriveConditionWithoutAgent(workerId, agent, nowMs);
      } else {
        condition = deriveReportedCondition(assignment.intent(), agent, nowMs - sinceMs);
        WorkerReport report = agent.workers().get(workerId);
        if (condition != WorkerCondition.EXITED) {
          existingCount++;
          if (report == null || !report.scored()) {
            unscoredIds.add(workerId);
          }
          if (condition == WorkerCondition.AVAILABLE) {
            String machineId =
                Objects.requireNonNullElse(
                    agent.report().machineId(),
                    severalRemoteAgents ? assignment.agentId() : workerId);
            WorkerState state = report == null ? WorkerState.STARTING : report.state();
            workers.put(
                workerId,
                createPoolWorker(
                    assignment.intent(), state, machineId, agent.report().getZoneName(), nowMs));
          } else {
            unavailableSinceMs.put(workerId, sinceMs);
          }
        }
      }
      if (condition != WorkerCondition.AVAILABLE && condition != WorkerCondition.EXITED) {
        unusableSinceMs.put(workerId, previousUnusableSinceMs.getOrDefault(workerId, nowMs));
      }
      intended.add(new FleetView.IntendedWorker(workerId, condition, sinceMs));
    }
    previousWorkers = workers;
    previousUnusableSinceMs = unusableSinceMs;
    previousUnavailableSinceMs = unavailableSinceMs;
    List<PoolWorker> poolWorkers = List.copyOf(workers.values());
    Set<String> unhealthyIds = Set.copyOf(health.selectReplacements(poolWorkers, nowMs));
    intended.replaceAll(
        worker ->
            unhealthyIds.contains(worker.id())
                ? new FleetView.IntendedWorker(worker.id(), WorkerCondition.UNHEALTHY, nowMs)
                : worker);
    long lostCount = intended.stream().filter(worker -> worker.condition().isLost()).count();
    return new FleetView(
        poolWorkers,
        usableAgents,
        freeSlots,
        unscoredIds,
        intended,
        (int)
            unusableSinceMs.values().stream()
                .filter(sinceMs -> nowMs - sinceMs < REPLACEMENT_DELAY_MS)
                .count(),
        existingCount - (int) Math.min(lostCount, maxWorkers));
  }

  /** {@code agent} is unusable, or null if it has expired. */
  private WorkerCondition deriveConditionWithoutAgent(
      String workerId, AgentTable.@Nullable Entry agent, long nowMs) {
    long unusableMs = nowMs - previousUnusableSinceMs.getOrDefault(workerId, nowMs);
    return agent == null || (agent.isReachable(nowMs) && unusableMs > AgentTable.EXPIRY_MS)
        ? WorkerCondition.AGENT_EXPIRED
        : WorkerCondition.UNAVAILABLE;
  }

  private static WorkerCondition deriveReportedCondition(
      WorkerIntent intent, AgentTable.Entry agent, long unavailableMs) {
    WorkerReport report = agent.workers().get(intent.workerId());
    if (report == null) {
      boolean isLaunchPending = intent.launchPosition().isAfter(agent.report().position());
      return isLaunchPending ? WorkerCondition.AVAILABLE : WorkerCondition.EXITED;
    } else if (report.state() == WorkerState.STOPPING) {
      return WorkerCondition.EXITED;
    } else if (!report.unavailable()) {
      return WorkerCondition.AVAILABLE;
    } else if (unavailableMs < REPLACEMENT_DELAY_MS) {
      return WorkerCondition.UNAVAILABLE;
    }
    return report.state() == WorkerState.HOT || report.state() == WorkerState.WARM
        ? WorkerCondition.SILENT
        : WorkerCondition.CALL_FAILING;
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
