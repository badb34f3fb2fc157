package dev.headstart.broker.control.controller;

import dev.headstart.autoscaler.Decision;
import dev.headstart.autoscaler.forecast.Phase;
import dev.headstart.autoscaler.pool.PoolAction;
import dev.headstart.broker.control.state.ControlEntry;
import dev.headstart.broker.control.state.ControllerCheckpoint;
import dev.headstart.broker.control.state.FleetChange;
import dev.headstart.core.Json;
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

  /**
   * Releases the failed and the surplus workers. Excess ones wait for a decision without others.
   */
  void addReleases(ReleasePlanner releases) {
    for (WorkerCondition condition : WorkerCondition.values()) {
      List<String> workerIds = releases.selectReleases(condition);
      change.failedIds().addAll(workerIds);
      addExplanation(
          new ScalingDecision.Actions(0, 0, 0, workerIds.size()), condition.describeWorkers());
    }
    if (!changesFleet() && !isDraining) {
      List<String> workerIds = releases.selectExcess();
      change.terminateIds().addAll(workerIds);
      addExplanation(
          new ScalingDecision.Actions(0, 0, 0, workerIds.size()), "the fleet exceeds max_workers");
    }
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
    int targetCount = Math.min(fleet.existingCount(), FleetView.countTargetWorkers(decision));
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
