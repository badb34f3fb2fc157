package dev.headstart.broker.control.controller;

import dev.headstart.autoscaler.Autoscaler;
import dev.headstart.autoscaler.AutoscalerState;
import dev.headstart.autoscaler.Decision;
import dev.headstart.autoscaler.Observation;
import dev.headstart.autoscaler.admission.AdmissionGate;
import dev.headstart.autoscaler.forecast.MatchForecast;
import dev.headstart.autoscaler.function.FunctionReading;
import dev.headstart.autoscaler.signal.TopicTable;
import dev.headstart.broker.control.state.ControlState;
import dev.headstart.broker.control.state.ControllerCheckpoint;
import dev.headstart.broker.dispatch.FunctionAllowance;
import dev.headstart.broker.dispatch.FunctionReport;
import dev.headstart.broker.shard.ShardStatistics;
import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.Tenants;
import dev.headstart.core.config.WarmTier;
import dev.headstart.core.control.AgentReport;
import dev.headstart.core.control.FleetStatus;
import dev.headstart.core.control.LoadStatus;
import dev.headstart.core.control.Refusal;
import dev.headstart.core.control.RisingTerm;
import dev.headstart.core.control.TierSettings;
import dev.headstart.core.message.MatchEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives the autoscaler: observe, decide, commit the intent, and only then command the agents.
 *
 * <p>Every replica of the control group runs one. On a follower it is a standby, which observes and
 * decides but has no effects, so that it has detector baselines, worker rates and the agents'
 * reports at the moment it is elected.
 *
 * <p>The class does no I/O and reads no clock. One thread makes all calls. Every timeout uses the
 * monotonic {@code nowMs}; the wall clock only labels decisions and evaluates schedules and pins.
 */
public final class Controller {
  private static final Logger LOG = LoggerFactory.getLogger(Controller.class);

  private final int brokerId;
  private final Supplier<String> clusterId;
  private final int shardCount;
  private final int maxWorkers;
  private long maxWaitMs;
  private final List<WarmTier> tiers;
  private final List<TierSettings> commandedTiers;
  private final ControllerOutput output;
  private final HeadstartConfig config;
  private final Tenants configuredTenants;
  private final CostMeter cost;
  private final FunctionCensus functions;
  private final AgentTable agents = new AgentTable();
  private final FleetTracker fleetTracker;
  private final DrainPlanner drains;
  private final WorkerHealth workerHealth = new WorkerHealth();
  private final LoadMeter load = new LoadMeter();
  private final TopicTable topics = new TopicTable();
  private final TenantRateMeter tenantRates = new TenantRateMeter();
  private final List<LoadReport> newReports = new ArrayList<>();
  private volatile List<MatchForecast> matches = List.of();
  private Autoscaler autoscaler;
  private EventCursor eventCursor;
  private AutoscalerConfig.Policy policy;
  private StatusCalculator status;
  private @Nullable String calibration;
  private ControlState state = ControlState.INITIAL;
  private @Nullable ControllerTerm term;
  private long lastDecisionMs;

  /** The Unix time of the total that {@code cost} has adopted since the last decision, or 0. */
  private long adoptedCostTimeMs;

  /** The start of the period in which this process has continuously received agent reports. */
  private long listeningSinceMs;

  public Controller(
      int brokerId,
      Supplier<String> clusterId,
      HeadstartConfig config,
      ControllerOutput output,
      long nowMs) {
    this.brokerId = brokerId;
    this.clusterId = clusterId;
    this.output = output;
    this.config = config;
    configuredTenants = Tenants.of(config.tenants());
    shardCount = config.cluster().shards();
    maxWorkers = config.autoscaler().maxWorkers();
    fleetTracker = new FleetTracker(agents, workerHealth, maxWorkers);
    autoscaler = new Autoscaler(config, AutoscalerState.INITIAL, topics);
    maxWaitMs = AdmissionGate.getMaxWaitMs(config.admission());
    tiers = config.listWarmTiers();
    drains =
        new DrainPlanner(agents, maxWorkers, tiers, workerId -> autoscaler.getWorkerRate(workerId));
    commandedTiers =
        config.warmPool().tiers().isEmpty()
            ? List.of()
            : tiers.stream().map(TierSettings::fromTier).toList();
    eventCursor = new EventCursor(config.autoscaler().signals());
    policy = config.autoscaler().policy();
    cost = new CostMeter(config.prices());
    functions = new FunctionCensus(config.functions());
    status = new StatusCalculator(config);
    lastDecisionMs = nowMs;
    listeningSinceMs = nowMs;
  }

  /**
   * Accepts the local replica's latest state and role. Intermediate ones may be skipped.
   *
   * @param leaderTerm present while the replica leads and has applied every entry of earlier terms
   */
  public void acceptReplica(ControlState next, OptionalLong leaderTerm, long nowMs) {
    if (term != null && !leaderTerm.equals(OptionalLong.of(term.epoch))) {
      LOG.info("Broker {} is no longer the controller of epoch {}", brokerId, term.epoch);
      term = null;
    }
    acceptState(next, nowMs);
    if (term == null && leaderTerm.isPresent()) {
      gainLeadership(leaderTerm.getAsLong(), nowMs);
    }
  }

  private void gainLeadership(long epoch, long nowMs) {
    LOG.info(
        "Broker {} is the controller of epoch {}, adopting {} workers",
        brokerId,
        epoch,
        state.fleet().workers().size());
    term =
        new ControllerTerm(
            epoch, new AgentCommander(epoch, state, commandedTiers, agents, output, nowMs));
    autoscaler.adoptState(
        state.checkpoint().autoscaler(),
        eventCursor.resumeAfter(state.checkpoint().handledEventCount(), state),
        nowMs);
    listeningSinceMs = nowMs;
  }

  private void acceptState(ControlState next, long nowMs) {
    ControlState previous = state;
    state = next;
    if (next.version() == previous.version()) {
      return;
    }
    if (term == null) {
      if (!next.checkpoint().equals(previous.checkpoint())) {
        cost.setTotal(next.checkpoint().cost());
        adoptedCostTimeMs = next.checkpoint().timeMs();
      }
      return;
    }
    term.acceptCommit(next, nowMs);
    DecisionLogger.logDecisions(
        next.decisions()
            .getLastItems(next.decisions().totalCount() - previous.decisions().totalCount()));
  }

  public void acceptAgentReport(AgentReport report, long nowMs) {
    agents.acceptReport(report, nowMs);
    if (term != null) {
      term.commander.acceptReport(report, nowMs);
    }
  }

  public void acceptBrokerReport(LoadReport report, long nowMs) {
    newReports.add(report);
    load.acceptReport(report, nowMs);
    tenantRates.acceptReport(report, nowMs);
    if (report.dispatch() != null) {
      workerHealth.acceptReport(report.brokerId(), report.dispatch(), nowMs);
    }
  }

  public void acceptFunctionReport(FunctionReport report, long nowMs) {
    functions.acceptReport(report, nowMs);
  }

  /** Returns whether a match event awaits a decision, which should then be made at once. */
  public boolean hasUnhandledEvents() {
    return term != null && state.events().totalCount() > eventCursor.getHandledCount();
  }

  /** Returns every match of the latest decision, in the order of their names. Thread-safe. */
  public List<MatchForecast> getMatches() {
    return matches;
  }

  /** Returns the terms that have risen in {@code match}. Thread-safe. */
  public List<RisingTerm> getTopics(String match) {
    return topics.getTopics(match);
  }

  /** Makes one decision. Call it at least every {@link TrafficDigest#INTERVAL_MS}. */
  public void makeDecision(List<ShardStatistics> shards, long wallClockMs, long nowMs) {
    long elapsedMs = nowMs - lastDecisionMs;
    lastDecisionMs = nowMs;
    if (elapsedMs > Autoscaler.MAX_DECISION_GAP_MS) {
      listeningSinceMs = nowMs;
    }
    applyCalibration(state.settings().calibration(), nowMs);
    agents.removeExpired(nowMs);
    ControllerTerm acting = term;
    FleetView fleet =
        fleetTracker.createView(state.fleet(), agent -> isUsable(agent, nowMs), nowMs);
    PoolCounts pools =
        new PoolCounts(
            agents.getEntries().stream().filter(agent -> mayHaveWorkers(agent, nowMs)).toList(),
            state.fleet(),
            tiers);
    billInterval(pools, elapsedMs, wallClockMs, nowMs);
    FunctionReading reading =
        functions.takeReading(Math.min(elapsedMs, Autoscaler.MAX_DECISION_GAP_MS), nowMs);
    cost.addFunctionCost(reading.cost());
    Decision decision =
        autoscaler.decide(createObservation(fleet, shards, reading, wallClockMs, nowMs), nowMs);
    matches = decision.matches();
    Map<Integer, FunctionAllowance> allowances =
        decision.functions() == null
            ? Map.of()
            : functions.divideDirective(decision.functions().directive(), brokerId);
    recordFailures(fleet, WorkerCondition.EXITED, nowMs);
    recordFailures(fleet, WorkerCondition.UNHEALTHY, nowMs);
    LoadStatus loadStatus = load.measureLoad(decision, shards, nowMs);
    FleetStatus fleetStatus =
        status.describeFleet(
            state.fleet(), fleet, pools, decision, autoscaler::getWorkerRate, nowMs);
    if (acting == null) {
      return;
    }
    if (decision.stateChanged()) {
      acting.requestCheckpoint();
    }
    // Dropped actions are not lost: the planner derives them again from the unchanged fleet.
    if (acting.canPropose(nowMs)) {
      DrainPlanner.Plan plan = drains.planActions(decision, fleet, state.fleet(), nowMs);
      plan.refusalsByAgentId().forEach(output::refuseDrain);
      proposeChange(
          acting,
          new ProposalBuilder(
              clusterId.get(),
              acting.epoch,
              decision,
              plan,
              fleet,
              () -> new LaunchPlacement(fleet, agents, autoscaler::getWorkerRate, nowMs),
              wallClockMs),
          fleet,
          decision,
          wallClockMs,
          nowMs);
    }
    acting.commander.pollAgents(nowMs);
    output.publishUpdate(
        new ControllerUpdate(
            acting.commander.getStatus(brokerId),
            policy,
            decision.phase(),
            decision.inputs().ceiling(),
            decision.outlook(),
            pools.getTotals(),
            loadStatus,
            fleetStatus,
            cost.getTotal(),
            StatusCalculator.describeMatches(decision.matches(), StatusCalculator.MAX_MATCHES),
            StatusCalculator.describeEvents(state),
            StatusCalculator.describeSignals(state),
            state.settings().tenants(),
            allowances,
            TenantOverview.create(
                state.settings().resolveTenants(configuredTenants),
                decision,
                state,
                tenantRates,
                nowMs)));
  }

  /** A restart or a pause of this broker leaves a gap, unless another one has billed that time. */
  private void billInterval(PoolCounts pools, long elapsedMs, long wallClockMs, long nowMs) {
    long durationMs = Math.min(elapsedMs, Autoscaler.MAX_DECISION_GAP_MS);
    long unbilledMs = adoptedCostTimeMs > 0 ? wallClockMs - adoptedCostTimeMs : elapsedMs;
    adoptedCostTimeMs = 0;
    // Simulated workers outlast every shutdown.
    boolean isShutdown = config.cluster().shadow() && unbilledMs > AgentTable.EXPIRY_MS;
    if (unbilledMs > Autoscaler.MAX_DECISION_GAP_MS && !isShutdown) {
      cost.addGap(state.fleet(), nowMs - unbilledMs, nowMs - durationMs);
    }
    cost.addInterval(pools, durationMs, nowMs);
  }

  /** The new autoscaler continues like a new controller: with the alerts and learned values. */
  private void applyCalibration(@Nullable String next, long nowMs) {
    if (Objects.equals(next, calibration)) {
      return;
    }
    calibration = next;
    HeadstartConfig calibrated = CalibrationFormat.applyCalibration(next, config);
    policy = calibrated.autoscaler().policy();
    AutoscalerState saved = autoscaler.getState(nowMs);
    autoscaler = new Autoscaler(calibrated, saved, topics);
    long handledCount = eventCursor.getHandledCount();
    eventCursor = new EventCursor(calibrated.autoscaler().signals());
    autoscaler.adoptState(saved, eventCursor.resumeAfter(handledCount, state), nowMs);
    status = new StatusCalculator(calibrated);
  }

  /**
   * A silent agent's workers are counted until it expires, unless the dispatchers have lost them.
   */
  private boolean mayHaveWorkers(AgentTable.Entry agent, long nowMs) {
    return agent.isReachable(nowMs) || !workerHealth.areHotWorkersLost(agent.report());
  }

  private boolean isUsable(AgentReport agent, long nowMs) {
    // Two independent signs of a dead machine need not wait for the report timeout.
    if (agents.hasMissedReport(agent.agentId(), nowMs) && workerHealth.areHotWorkersLost(agent)) {
      return false;
    }
    return term == null
        || !term.commander.isReconciled(nowMs)
        || term.commander.isApplyingCommands(agent, nowMs);
  }

  private void recordFailures(FleetView fleet, WorkerCondition condition, long nowMs) {
    for (String workerId : fleet.listWorkerIds(condition)) {
      agents.recordWorkerFailure(
          Objects.requireNonNull(state.fleet().workers().get(workerId)).agentId(), nowMs);
    }
  }

  private Observation createObservation(
      FleetView fleet,
      List<ShardStatistics> shards,
      FunctionReading reading,
      long wallClockMs,
      long nowMs) {
    List<MatchEvent> events = hasUnhandledEvents() ? eventCursor.pollEvents(state) : List.of();
    int allowedLaunchCount = Math.max(0, maxWorkers - fleet.existingCount());
    maxWaitMs =
        newReports.stream()
            .mapToLong(report -> report.admission().maxWaitMs())
            .min()
            .orElse(maxWaitMs);
    Observation observation =
        new Observation(
            newReports.stream().map(LoadReport::digest).filter(Objects::nonNull).toList(),
            events,
            fleet.workers(),
            Math.min(fleet.countFreeSlots(), allowedLaunchCount),
            newReports.stream()
                .map(LoadReport::dispatch)
                .filter(Objects::nonNull)
                .flatMap(dispatch -> dispatch.workers().stream())
                .toList(),
            load.readBacklog(shards, shardCount, nowMs),
            newReports.stream()
                .mapToDouble(report -> report.admission().getRefusedCount(Refusal.Reason.CAPACITY))
                .sum(),
            maxWaitMs,
            state.settings(),
            wallClockMs,
            reading,
            fleet.hasZones()
                ? new LaunchPlacement(fleet, agents, autoscaler::getWorkerRate, nowMs).listZones()
                : List.of());
    newReports.clear();
    return observation;
  }

  private void proposeChange(
      ControllerTerm acting,
      ProposalBuilder proposal,
      FleetView fleet,
      Decision decision,
      long wallClockMs,
      long nowMs) {
    boolean hasObservedExpiryPeriod = nowMs - listeningSinceMs > AgentTable.EXPIRY_MS;
    if (hasObservedExpiryPeriod) {
      recordFailures(fleet, WorkerCondition.AGENT_EXPIRED, nowMs);
    }
    proposal.addReleases(new ReleasePlanner(decision, fleet, maxWorkers, hasObservedExpiryPeriod));
    proposal.addRebalancingLaunches(fleet, maxWorkers);
    if (proposal.changesFleet()
        || acting.isCheckpointDue(nowMs)
        || eventCursor.getHandledCount() > state.checkpoint().handledEventCount()) {
      acting.recordProposal(nowMs);
      output.appendProposal(
          proposal.buildProposal(
              state.version(),
              new ControllerCheckpoint(
                  autoscaler.getState(nowMs),
                  cost.getTotal(),
                  eventCursor.getHandledCount(),
                  wallClockMs)));
    }
  }
}
