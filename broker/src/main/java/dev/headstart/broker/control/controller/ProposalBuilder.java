package dev.headstart.broker.control.controller;

import dev.headstart.autoscaler.Decision;
import dev.headstart.autoscaler.forecast.Phase;
import dev.headstart.autoscaler.pool.PoolAction;
import dev.headstart.autoscaler.pool.PoolState;
import dev.headstart.autoscaler.pool.PoolWorker;
import dev.headstart.broker.control.state.ControlEntry;
import dev.headstart.broker.control.state.ControllerCheckpoint;
import dev.headstart.broker.control.state.FleetChange;
import dev.headstart.core.Json;
import dev.headstart.core.control.AgentReport;
import dev.headstart.core.control.ScalingDecision;
import dev.headstart.core.control.WorkerIds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Turns one autoscaler decision and the failed workers into a fleet change with its reasons. */
final class ProposalBuilder {
  private static final int MAX_MATCHES_WITH_TERMS = 5;

  private final long epoch;
  private final Decision decision;
  private final boolean isDraining;
  private final Supplier<LaunchPlacement> placements;
  private final long wallClockMs;
  private final List<ScalingDecision> explanations = new ArrayList<>();
  private final FleetChange change;

  ProposalBuilder(
      String clusterId,
      long epoch,
      Decision decision,
      DrainPlanner.Plan plan,
      FleetView fleet,
      Supplier<LaunchPlacement> placements,
      long wallClockMs) {
    this.epoch = epoch;
    this.decision = decision;
    isDraining = plan.isDraining();
    this.placements = placements;
    this.wallClockMs = wallClockMs;

    change =
        new FleetChange(
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new LinkedHashMap<>(),
            WorkerIds.formatSuffix(clusterId, wallClockMs));
    plan.actions().forEach(action -> addAction(action, fleet));
  }

  void addFailures(List<String> workerIds, String reason) {
    change.failedIds().addAll(workerIds);
    addExplanation(new ScalingDecision.Actions(0, 0, 0, workerIds.size()), reason);
  }

  /**
   * Releases the workers of silent agents once the fleet is complete without them. Until then they
   * cost no slot and may be healthy, because the silence may be this controller's own network
   * failure. At most {@code maxWorkers} are kept.
   */
  void addExpiredWorkers(FleetView fleet, int maxWorkers) {

    List<String> expiredIds = fleet.expiredIds();
    addFailures(
        isFleetComplete(fleet, maxWorkers)
            ? expiredIds
            : expiredIds.subList(0, Math.max(0, expiredIds.size() - maxWorkers)),
        "the workers' agents have stopped reporting or applying commands");
  }

  /**
   * Releases unavailable workers once the fleet is complete without them. Silent ones may be
   * healthy, so until then only as many are released as their replacements need slots. A failing
   * call counts against a worker only if another one has become hot since.
   */
  void addLostWorkers(FleetView fleet, int maxWorkers) {
    boolean replaced = isFleetComplete(fleet, maxWorkers) && fleet.uncertainCount() == 0;
    long lastActivationMs =
        fleet.workers().stream()
            .filter(worker -> worker.state() == PoolState.HOT)
            .mapToLong(PoolWorker::stateSinceMs)
            .max()
            .orElse(Long.MIN_VALUE);
    addFailures(
        fleet.lostWorkers().stream()
            .filter(worker -> worker.silent() || (replaced && lastActivationMs > worker.sinceMs()))
            .limit(replaced ? Long.MAX_VALUE : countMissingSlots(fleet, maxWorkers))
            .map(FleetView.LostWorker::id)
            .toList(),
        "the workers are silent or cannot be resumed");
  }

  /** Returns how many slots of lost workers the target needs, beyond those already released. */
  private long countMissingSlots(FleetView fleet, int maxWorkers) {
    if (fleet.countFreeSlots() > 0 || !FleetView.isLaunchLimited(decision)) {
      return 0;
    }
    // The workers' rates differ, so the planner may need more than the mean rate suggests.
    int neededCount = Math.max(countTargetWorkers(), fleet.workers().size() + 1);
    int targetCount = Math.min(maxWorkers, Math.max(decision.minHotWorkers(), neededCount));
    long slotCount = fleet.agents().stream().mapToLong(AgentReport::slots).sum();
    long lostCount = fleet.lostWorkers().size();
    // Without a hot worker, the silence may be a network failure that ends before any cold start.
    long retainedCount =
        fleet.countWorkers(PoolState.HOT) == 0 ? Math.min(targetCount, slotCount) / 2 : 0;
    return Math.max(0, lostCount - Math.max(retainedCount, slotCount - targetCount));
  }

  private int countTargetWorkers() {
    return (int)
        Math.ceil(decision.inputs().targetTotalCapacity() / decision.inputs().workerRate());
  }

  private boolean isFleetComplete(FleetView fleet, int maxWorkers) {
    return !fleet.isGrowing(decision)
        && (fleet.countFreeSlots() > 0 || fleet.existingCount() >= maxWorkers);
  }

  /**
   * Restores {@code maxWorkers} after replaced workers have returned. The newest idle ones go
   * first.
   */
  void addExcessWorkers(FleetView fleet, int maxWorkers) {
    int count = fleet.workers().size() - maxWorkers;
    if (changesFleet() || isDraining || count <= 0) {
      return;
    }
    List<String> workerIds =
        fleet.workers().stream()
            .sorted(
                Comparator.comparing(
                    worker ->
                        worker.state() == PoolState.STARTING || worker.state() == PoolState.WARM))
            .map(PoolWorker::id)
            .toList();

    change.terminateIds().addAll(workerIds.subList(maxWorkers, workerIds.size()));
    addExplanation(new ScalingDecision.Actions(0, 0, 0, count), "the fleet exceeds max_workers");
  }

  /** In a quiet phase, launches extra workers on machines that have far less than their share. */
  void addRebalancingLaunches(FleetView fleet, int maxWorkers) {
    if (changesFleet()
        || isDraining
        || decision.phase() != Phase.QUIET
        || fleet.isGrowing(decision)
        || fleet.uncertainCount() > 0
        || fleet.countFreeSlots() == 0) {
      return;
    }
    LaunchPlacement placement = placements.get();
    int targetCount = Math.min(fleet.existingCount(), countTargetWorkers());
    change
        .launchAgentIds()
        .addAll(placement.selectRebalancingAgents(targetCount, maxWorkers - fleet.existingCount()));
    addExplanation(
        new ScalingDecision.Actions(change.launchAgentIds().size(), 0, 0, 0),
        "the fleet is on too few of the machines");
  }

  boolean changesFleet() {
    return !explanations.isEmpty();
  }

  ControlEntry.Proposal buildProposal(long baseVersion, ControllerCheckpoint checkpoint) {
    return new ControlEntry.Proposal(
        epoch, baseVersion, changesFleet() ? change : FleetChange.NONE, explanations, checkpoint);
  }

  private void addAction(PoolAction action, FleetView fleet) {
    ScalingDecision.Actions counts =
        switch (action.type()) {
          case LAUNCH -> {
            // The planner omits uncertain workers: that justifies resumes, but not yet cold starts.
            List<String> agentIds =
                placements.get().selectAgents(action.count() - fleet.uncertainCount());
            change.launchAgentIds().addAll(agentIds);
            yield new ScalingDecision.Actions(agentIds.size(), 0, 0, 0);
          }
          case RESUME -> {
            change.resumeIds().addAll(action.workerIds());
            yield new ScalingDecision.Actions(0, action.count(), 0, 0);
          }
          case SUSPEND -> {
            List<String> workerIds =
                action.workerIds().stream()
                    .filter(id -> !fleet.unscoredIds().contains(id))
                    .toList();
            change.suspendIds().addAll(workerIds);
            workerIds.forEach(workerId -> change.tiersById().put(workerId, action.tier()));
            yield new ScalingDecision.Actions(0, 0, workerIds.size(), 0);
          }
          case TERMINATE -> {
            change.terminateIds().addAll(action.workerIds());
            yield new ScalingDecision.Actions(0, 0, 0, action.count());
          }
        };
    addExplanation(counts, action.describeReason());
  }

  private void addExplanation(ScalingDecision.Actions actions, String reason) {
    if (actions.equals(ScalingDecision.Actions.NONE)) {
      return;
    }
    Map<String, Double> inputs = new LinkedHashMap<>();
    Json.MAPPER
        .valueToTree(decision.inputs())
        .forEachEntry((name, value) -> inputs.put(name, Math.rint(value.asDouble())));
    explanations.add(
        new ScalingDecision(
            epoch,
            0,
            wallClockMs,
            StatusCalculator.formatName(decision.phase()),
            actions,
            inputs,
            decision.limits(),
            reason,
            listAlertTerms()));
  }

  /** The matches that the reason names come first. */
  private Map<String, List<String>> listAlertTerms() {
    Map<String, List<String>> termsByMatch = new LinkedHashMap<>();
    decision.matches().stream()
        .filter(match -> !match.alertTerms().isEmpty())
        .sorted(Comparator.comparing(match -> match.phase() != decision.phase()))
        .limit(MAX_MATCHES_WITH_TERMS)
        .forEach(match -> termsByMatch.put(match.match(), match.alertTerms()));
    return termsByMatch;
  }
}
