package dev.headstart.broker.control.controller;

import dev.headstart.autoscaler.Decision;
import dev.headstart.autoscaler.forecast.Phase;
import dev.headstart.autoscaler.pool.PoolAction;
import dev.headstart.autoscaler.pool.PoolState;
import dev.headstart.autoscaler.pool.PoolWorker;
import dev.headstart.broker.control.state.FleetIntent;
import dev.headstart.core.config.WarmTier;
import dev.headstart.core.control.AgentReport;
import dev.headstart.core.control.DrainRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the workers of draining agents. They stay in the autoscaler's fleet, so a burst can use
 * them, until the other agents' workers meet both targets by themselves. Until then they do not
 * count against {@code max_workers}, nothing is terminated, and nothing is suspended unless a drain
 * is overdue. Not thread-safe.
 */
final class DrainPlanner {
  /** The autoscaler leaves a deficit of up to this share unfilled. */
  private static final double TOLERANCE = 0.025;

  private static final double EPSILON = 1e-6;

  /** A drain whose launches fail or hang has no end, and must not keep the whole fleet hot. */
  private static final int OVERDUE_COLD_START_COUNT = 2;

  /**
   * What the controller does instead of the decision's actions.
   *
   * @param refusalsByAgentId the strict drains to end
   */
  record Plan(
      List<PoolAction> actions, boolean isDraining, Map<String, String> refusalsByAgentId) {}

  private final AgentTable agents;
  private final int maxWorkers;
  private final List<WarmTier> tiers;
  private final ToDoubleFunction<String> workerRate;
  private final Map<String, Long> drainStartMsByAgentId = new HashMap<>();
  private @Nullable Long shortageSinceMs;

  DrainPlanner(
      AgentTable agents,
      int maxWorkers,
      List<WarmTier> tiers,
      ToDoubleFunction<String> workerRate) {
    this.agents = agents;
    this.maxWorkers = maxWorkers;
    this.tiers = tiers;
    this.workerRate = workerRate;
  }

  Plan planActions(Decision decision, FleetView fleet, FleetIntent intent, long nowMs) {
    List<AgentReport> draining =
        fleet.agents().stream().filter(agent -> agent.drain().isDraining()).toList();
    recordDrainStarts(draining, nowMs);
    Set<String> leavingIds = listWorkerIds(draining, intent, fleet);
    if (leavingIds.isEmpty()) {
      shortageSinceMs = null;
      return new Plan(decision.actions(), false, Map.of());
    }
    List<PoolAction> growth =
        decision.actions().stream()
            .filter(
                action ->
                    action.type() == PoolAction.Type.LAUNCH
                        || action.type() == PoolAction.Type.RESUME)
            .toList();
    if (!growth.isEmpty()) {
      return new Plan(growth, true, Map.of());
    }

    List<PoolWorker> staying =
        fleet.workers().stream().filter(worker -> !leavingIds.contains(worker.id())).toList();
    int missingCount = countMissingWorkers(decision, staying);
    // A worker that is stopping or has failed is about to free its slot.
    int freeCount =
        Math.max(
            0,
            fleet.agents().stream().mapToInt(AgentReport::getUsableSlots).sum() - staying.size());
    int launchCount = Math.min(missingCount, freeCount);
    boolean isShort = missingCount > freeCount;
    shortageSinceMs = isShort ? Objects.requireNonNullElse(shortageSinceMs, nowMs) : null;
    if (shortageSinceMs != null
        && nowMs - shortageSinceMs <= AgentTable.REPORT_TIMEOUT_MS
        && mayAgentReturn(nowMs)) {
      return new Plan(List.of(), true, Map.of());
    }
    // The earlier drains may fit without the latest one, which the next decision shows.
    Optional<String> refusedId =
        draining.stream()
            .filter(agent -> agent.drain().mode() == DrainRequest.Mode.STRICT)
            .filter(agent -> !agent.workers().isEmpty())
            .map(AgentReport::agentId)
            .max(Comparator.comparingLong(id -> drainStartMsByAgentId.getOrDefault(id, nowMs)));
    if (isShort && refusedId.isPresent()) {
      return new Plan(
          List.of(),
          true,
          Map.of(
              refusedId.get(),
              "the other agents would have to start %d more workers, and have %d free slots"
                  .formatted(missingCount, freeCount)));
    }

    String reason =
        "draining "
            + draining.stream()
                .map(AgentReport::agentId)
                .collect(Collectors.joining(", ", "agent ", ""));
    List<PoolAction> actions = new ArrayList<>();
    List<String> resumeIds = selectResumes(decision, staying);
    if (!resumeIds.isEmpty()) {
      actions.add(new PoolAction(PoolAction.Type.RESUME, resumeIds.size(), resumeIds, reason));
    }
    if (launchCount > 0) {
      actions.add(new PoolAction(PoolAction.Type.LAUNCH, launchCount, List.of(), reason));
    }
    boolean isActivating =
        staying.stream()
            .anyMatch(
                worker ->
                    worker.state() == PoolState.STARTING || worker.state() == PoolState.RESUMING);
    // Without another agent, a later moment would be no better.
    boolean mayLoseWorkers =
        decision.phase() == Phase.QUIET || draining.size() == fleet.agents().size();
    if (actions.isEmpty() && !isActivating && (!isShort || mayLoseWorkers)) {
      actions.add(
          new PoolAction(
              PoolAction.Type.TERMINATE, leavingIds.size(), List.copyOf(leavingIds), reason));
    } else if (resumeIds.isEmpty() && isOverdue(decision, nowMs)) {
      actions.addAll(selectSuspensions(decision, staying));
    }
    return new Plan(actions, true, Map.of());
  }

  private void recordDrainStarts(List<AgentReport> draining, long nowMs) {
    List<String> agentIds =
        draining.stream()
            .filter(agent -> !agent.workers().isEmpty())
            .map(AgentReport::agentId)
            .toList();
    drainStartMsByAgentId.keySet().retainAll(agentIds);
    agentIds.forEach(agentId -> drainStartMsByAgentId.putIfAbsent(agentId, nowMs));
  }

  private boolean isOverdue(Decision decision, long nowMs) {
    long timeoutMs = OVERDUE_COLD_START_COUNT * decision.inputs().coldStartMs();
    return drainStartMsByAgentId.values().stream().anyMatch(startMs -> nowMs - startMs > timeoutMs);
  }

  /** Returns the decision's suspensions, without those that {@link #selectResumes} would undo. */
  private List<PoolAction> selectSuspensions(Decision decision, List<PoolWorker> staying) {
    List<PoolWorker> hot = listHotWorkers(staying);
    List<PoolAction> suspensions = new ArrayList<>();
    for (PoolAction action : decision.actions()) {
      if (action.type() != PoolAction.Type.SUSPEND) {
        continue;
      }
      List<String> workerIds = new ArrayList<>();
      for (String workerId : action.workerIds()) {
        List<PoolWorker> remaining =
            hot.stream().filter(worker -> !worker.id().equals(workerId)).toList();
        if (remaining.size() == hot.size()
            || meetsHotTarget(decision, remaining.size(), sumRates(remaining))) {
          workerIds.add(workerId);
          hot = remaining;
        }
      }
      suspensions.add(
          new PoolAction(
              action.type(), workerIds.size(), workerIds, action.reason(), action.tier()));
    }
    return suspensions;
  }

  private static boolean meetsHotTarget(Decision decision, int hotCount, double hotCapacity) {
    return hotCount >= decision.minHotWorkers()
        && hotCapacity >= decision.inputs().targetHotCapacity() - EPSILON;
  }

  private static List<PoolWorker> listHotWorkers(List<PoolWorker> workers) {
    return workers.stream()
        .filter(worker -> worker.state() == PoolState.HOT || worker.state() == PoolState.RESUMING)
        .toList();
  }

  private static Set<String> listWorkerIds(
      List<AgentReport> owners, FleetIntent intent, FleetView fleet) {
    Set<String> workerIds = new TreeSet<>();
    if (!owners.isEmpty()) {
      Set<String> ownerIds = owners.stream().map(AgentReport::agentId).collect(Collectors.toSet());
      intent
          .workers()
          .forEach(
              (workerId, assignment) -> {
                if (ownerIds.contains(assignment.agentId())) {
                  workerIds.add(workerId);
                }
              });
      fleet.listWorkerIds(WorkerCondition.EXITED).forEach(workerIds::remove);
    }
    return workerIds;
  }

  /** An agent that is silent, or that has been drained, may be in the middle of its restart. */
  private boolean mayAgentReturn(long nowMs) {
    return agents.getEntries().stream()
        .anyMatch(
            agent ->
                agents.hasMissedReport(agent.report().agentId(), nowMs)
                    || (agent.report().drain().isDraining() && agent.workers().isEmpty()));
  }

  private int countMissingWorkers(Decision decision, List<PoolWorker> staying) {
    double capacity = sumRates(staying);
    double target = decision.inputs().targetTotalCapacity();
    int countByCapacity =
        capacity >= (1 - TOLERANCE) * target
            ? 0
            : (int) Math.ceil((target - capacity) / decision.inputs().workerRate() - EPSILON);
    int count = Math.max(countByCapacity, decision.minHotWorkers() - staying.size());
    return Math.max(0, Math.min(count, maxWorkers - staying.size()));
  }

  /** A stopping agent may not outlast a cold start, so workers that are starting do not count. */
  private List<String> selectResumes(Decision decision, List<PoolWorker> staying) {
    List<PoolWorker> hot = listHotWorkers(staying);
    double hotCapacity = sumRates(hot);
    List<String> workerIds = new ArrayList<>();
    for (PoolWorker worker :
        staying.stream()
            .filter(warm -> warm.state() == PoolState.WARM || warm.state() == PoolState.SUSPENDING)
            .sorted(Comparator.comparingInt(warm -> warm.findTierIndex(tiers)))
            .toList()) {
      if (!meetsHotTarget(decision, hot.size() + workerIds.size(), hotCapacity)) {
        workerIds.add(worker.id());
        hotCapacity += workerRate.applyAsDouble(worker.id());
      }
    }
    return workerIds;
  }

  private double sumRates(List<PoolWorker> workers) {
    return workers.stream().map(PoolWorker::id).mapToDouble(workerRate).sum();
  }
}
