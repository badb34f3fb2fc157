package dev.headstart.autoscaler;

import dev.headstart.autoscaler.feedback.DelayEstimator;
import dev.headstart.autoscaler.feedback.LearnedValues;
import dev.headstart.autoscaler.feedback.LoadedRateLimit;
import dev.headstart.autoscaler.feedback.RampEstimator;
import dev.headstart.autoscaler.feedback.SignalStatistics;
import dev.headstart.autoscaler.feedback.TrafficHistory;
import dev.headstart.autoscaler.feedback.WorkerRateEstimator;
import dev.headstart.autoscaler.forecast.ClusterForecast;
import dev.headstart.autoscaler.forecast.Forecaster;
import dev.headstart.autoscaler.forecast.Phase;
import dev.headstart.autoscaler.function.FunctionDecision;
import dev.headstart.autoscaler.plan.CapacityPlanner;
import dev.headstart.autoscaler.pool.Fleet;
import dev.headstart.autoscaler.pool.PoolAction;
import dev.headstart.autoscaler.pool.PoolPlan;
import dev.headstart.autoscaler.pool.PoolPlanner;
import dev.headstart.autoscaler.pool.PoolState;
import dev.headstart.autoscaler.pool.PoolTarget;
import dev.headstart.autoscaler.pool.ReserveHolds;
import dev.headstart.autoscaler.pool.ZonePlanner;
import dev.headstart.autoscaler.signal.TopicTable;
import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.Tenants;
import dev.headstart.core.config.WarmTier;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The scaling policy that both the live controller and the simulator run.
 *
 * <p>Decisions are a deterministic function of the initial state and the sequence of observations
 * and times. The class does no I/O and reads no clock. Not thread-safe.
 */
public final class Autoscaler {

  /** A longer gap between decisions means that this process was paused. */
  public static final long MAX_DECISION_GAP_MS = 2000;

  private static final long ALERT_SAVE_INTERVAL_MS = 2000;
  private static final long QUIET_SAVE_INTERVAL_MS = 30_000;

  private static final long NO_DECISION = Long.MAX_VALUE;

  private final HeadstartConfig headstart;
  private final Tenants configuredTenants;
  private final List<WarmTier> tiers;
  private final AutoscalerState initialState;
  private final SignalStatistics statistics = new SignalStatistics();
  private final RampEstimator ramp;
  private final Forecaster forecaster;
  private final ReserveHolds holds;
  private final CapacityPolicy policy;
  private final PoolPlanner planner;
  private final ZonePlanner zones;
  private final @Nullable FunctionPolicy functions;
  private DelayEstimator delays;
  private TrafficHistory history = new TrafficHistory();
  private long wallClockMs;
  private long resetId;
  private WorkerRateEstimator workerRates;
  private LoadedRateLimit loadedRate;
  private boolean started;
  private long firstDecisionMs;
  private long lastDecisionMs;
  private long lastSaveMs;
  private int savedSignalCount;
  private boolean bursting;

  /** Continues from {@code state}, which is {@link AutoscalerState#INITIAL} in a new cluster. */
  public Autoscaler(HeadstartConfig headstart, AutoscalerState state) {
    this(headstart, state, new TopicTable());
  }

  /** Also keeps {@code topics} current, which may outlive this instance. */
  public Autoscaler(HeadstartConfig headstart, AutoscalerState state, TopicTable topics) {
    AutoscalerConfig config = headstart.autoscaler();
    this.headstart = headstart;
    configuredTenants = Tenants.of(headstart.tenants());
    tiers = headstart.listWarmTiers();
    initialState = state;
    ramp = new RampEstimator(config.minRamp().toMillis());
    workerRates = new WorkerRateEstimator(config.workerRate().perSecond());
    loadedRate = new LoadedRateLimit(config.workerRate().perSecond());
    delays = new DelayEstimator(headstart, LearnedValues.fromConfig(headstart));
    forecaster = new Forecaster(config, statistics, ramp, topics);
    holds = new ReserveHolds(config.idleTimeout().toMillis());
    policy = new CapacityPolicy(headstart, holds);
    planner = new PoolPlanner(headstart);
    zones = new ZonePlanner(config);
    functions = headstart.functions().isEnabled() ? new FunctionPolicy(headstart) : null;
  }

  /**
   * Makes one decision. Call it at least every {@link TrafficDigest#INTERVAL_MS}.
   *
   * @param nowMs a monotonic clock
   */
  public Decision decide(Observation received, long nowMs) {
    Observation observation = received.removeIgnoredEvents(headstart.autoscaler().signals());
    if (!started) {
      adoptState(initialState, List.of(), nowMs);
    }
    if (firstDecisionMs == NO_DECISION || nowMs - lastDecisionMs > MAX_DECISION_GAP_MS) {
      firstDecisionMs = nowMs;
    }
    boolean reset = observation.settings().resetId() != resetId;
    if (reset) {
      resetLearnedValues(observation.settings().resetId());
      if (functions != null) {
        functions.getTier().resetMeasurements(nowMs);
      }
    }
    ageLearnedValues(observation.wallClockMs());
    workerRates.addReports(observation.throughput(), observation.workers());
    loadedRate.addReports(
        observation.throughput(),
        workerRates.getMeanRate(),
        observation.settings().resolveCeiling(headstart.admission()),
        nowMs);
    delays.observeWorkers(observation.workers(), firstDecisionMs, nowMs);
    double ceiling = observation.settings().resolveCeiling(headstart.admission());
    forecaster.setTenants(observation.settings().resolveTenants(configuredTenants));
    forecaster.setExpectedPeaks(observation.settings().getExpectedPeaks(observation.wallClockMs()));
    forecaster.addInputs(observation.digests(), observation.events(), ceiling, nowMs);
    LearnedValues learned = getLearnedValues();
    ClusterForecast forecast =
        forecaster.updateForecast(ceiling, learned.resumeMs() + CapacityPlanner.REACTION_MS, nowMs);
    history.addRate(
        forecast.offeredRate(),
        forecast.complete() && !forecast.inWarnedBurst() && !policy.isRateDistorted(),
        ceiling,
        nowMs);

    Fleet fleet =
        new Fleet(
            observation.workers(),
            observation.coldSlotCount(),
            tiers,
            learned::getResumeMs,
            learned::isHanging,
            workerId -> getRateScale() * workerRates.getRate(workerId));
    double textSpeedup = workerRates.getShortTextSpeedup();
    PendingCapacity pending = PendingCapacity.estimate(fleet, learned, delays, textSpeedup, nowMs);
    double functionCapacity =
        functions == null
            ? 0
            : functions
                .getTier()
                .addReading(observation.functions(), learned.workerRate(), textSpeedup, nowMs);
    CapacityPolicy.Inputs policyInputs =
        new CapacityPolicy.Inputs(
            observation,
            forecast,
            learned,
            fleet,
            ceiling,
            functionCapacity,
            nowMs - lastDecisionMs);
    PoolTarget poolTarget = policy.chooseTarget(policyInputs, nowMs);
    FunctionDecision functionDecision =
        functions == null
            ? null
            : functions.decide(
                policyInputs, poolTarget, policy.getPeakRate(), holds.isReserveNeeded(), nowMs);
    PoolTarget target =
        zones.extendTarget(
            functionDecision == null ? poolTarget : functionDecision.machineTarget(),
            holds.isReserveNeeded()
                ? FleetSizing.getPeakCapacity(headstart.autoscaler(), policy.getPeakRate())
                : 0,
            observation.zones(),
            fleet,
            nowMs);
    PoolPlan plan =
        planner.planActions(target.raiseLevels(pending.overdueCapacity()), fleet, nowMs);
    zones.planMoves(target, fleet, plan, nowMs);
    for (WarmTier tier : delays.listTiersToProbe()) {
      // Each worker of a hanging tier must either score or time out and be replaced.
      int count = learned.isHanging(tier) ? Integer.MAX_VALUE : 1;
      PoolPlanner.planProbe(tier, count, learned.isAvoided(tier, tiers), target, fleet, plan);
    }
    plan.addAction(PoolAction.Type.TERMINATE, pending.failedWorkers(), "the resume timed out", "");
    lastDecisionMs = nowMs;

    List<String> limits = plan.limits();
    if (forecast.forecastRate() >= ceiling) {
      limits.add("ceiling");
    }
    if (holds.isReserveNeeded() && poolTarget.getTotalCapacity() < ceiling) {
      limits.add(policy.getPeakRate() < ceiling ? "max_peak" : "max_warm_workers");
    }
    if (target.shrink() == PoolTarget.Shrink.NONE) {
      limits.add("shrink_hold");
    }
    DecisionInputs inputs =
        new DecisionInputs(
            forecast.offeredRate(),
            forecast.forecastRate(),
            observation.backlog().messageCount(),
            fleet.getCapacity(PoolState.HOT) + functionCapacity,
            fleet.getCapacity(PoolState.STARTING) + fleet.getCapacity(PoolState.RESUMING),
            fleet.getCapacity(PoolState.WARM),
            target.getHotCapacity(),
            target.getTotalCapacity(),
            ceiling,
            policy.getPeakRate(),
            learned.workerRate(),
            learned.coldStartMs(),
            learned.resumeMs());
    return new Decision(
        plan.actions(),
        forecast.phase(),
        target.reason(),
        inputs,
        forecast.measuredRate(),
        target.minHotWorkers(),
        Math.max(
            target.minHotWorkers(),
            (int)
                Math.ceil(
                    Math.min(
                            policy.getCapacityWithoutAlerts(),
                            functions == null ? Double.MAX_VALUE : target.getHotCapacity())
                        / learned.workerRate())),
        limits,
        forecast.matches(),
        functionDecision == null
            ? pending.outlook()
            : pending.addFunctions(functionDecision, textSpeedup),
        learned,
        !holds.isReserveNeeded(),
        pollSaveDue(forecast, nowMs) || reset,
        functionDecision);
  }

  /** Returns the measured messages per second of a worker, or else those of a new one. */
  public double getWorkerRate(String workerId) {
    return workerRates.getRate(workerId);
  }

  /**
   * Continues from another controller's {@code state}. An instance that has run as a standby keeps
   * its detector baselines, its own text warnings and its measurements of each worker.
   *
   * @param handledEvents the latest events that {@code state} reflects, oldest first
   */
  public void adoptState(AutoscalerState state, List<PastEvent> handledEvents, long nowMs) {
    started = true;
    firstDecisionMs = NO_DECISION;
    lastDecisionMs = nowMs;
    lastSaveMs = nowMs;
    forecaster.clearEvents();
    for (PastEvent past : handledEvents) {
      if (!headstart.autoscaler().signals().isEventIgnored(past.event().event())) {
        // Like the saved warnings, the events do not age between the saving and now.
        forecaster.restoreEvent(
            past.event(),
            Math.max(0, state.wallClockMs() - past.wallClockMs()),
            state.warnings(),
            nowMs);
        policy.restoreEvent(past);
      }
    }
    forecaster.restoreWarnings(state.warnings(), nowMs);
    bursting = state.bursting();
    if (bursting) {
      forecaster.restoreBurst(nowMs);
    }
    holds.restoreHolds(state.idleMs(), state.coverHoldMs(), !state.warnings().isEmpty());
    if (state.resetId() != resetId) {
      resetLearnedValues(state.resetId());
    }
    if (functions != null) {
      functions.adoptState(
          state,
          handledEvents.stream()
              .filter(
                  past -> !headstart.autoscaler().signals().isEventIgnored(past.event().event()))
              .toList(),
          nowMs);
    }
    statistics.restoreOutcomes(state.signalOutcomes());
    wallClockMs = state.wallClockMs();
    LearnedValues learned = state.learned();
    if (learned != null) {
      ramp.restoreRamp(learned.rampMs());
      workerRates.restoreMeanRate(learned.workerRate());
      loadedRate.restoreRate(learned.workerRate());
      delays = new DelayEstimator(headstart, learned);
      history.restoreProfile(learned.getTrafficOrEmpty());
    }
  }

  /** Returns the state from which another instance can continue. */
  public AutoscalerState getState(long nowMs) {
    return !started
        ? initialState
        : new AutoscalerState(
            forecaster.saveWarnings(nowMs),
            bursting,
            holds.getIdleMs(),
            holds.getCoverHoldMs(),
            getLearnedValues(),
            statistics.getOutcomes(),
            wallClockMs,
            resetId,
            functions == null ? null : functions.getTier().getState());
  }

  private void resetLearnedValues(long newResetId) {
    resetId = newResetId;
    ramp.restoreRamp(0);
    statistics.clearDismissedHits();
    workerRates = new WorkerRateEstimator(headstart.autoscaler().workerRate().perSecond());
    loadedRate = new LoadedRateLimit(headstart.autoscaler().workerRate().perSecond());
    delays = new DelayEstimator(headstart, LearnedValues.fromConfig(headstart));
    history = new TrafficHistory();
  }

  /** Uses the wall clock, so that the time for which the cluster was stopped counts too. */
  private void ageLearnedValues(long nextWallClockMs) {
    long elapsedMs = wallClockMs == 0 ? 0 : Math.max(0, nextWallClockMs - wallClockMs);
    wallClockMs = nextWallClockMs;
    ramp.advanceTime(elapsedMs);
    delays.advanceTime(elapsedMs);
    history.advanceTime(elapsedMs);
  }

  private double getRateScale() {
    return loadedRate.getScale(workerRates.getMeanRate());
  }

  private LearnedValues getLearnedValues() {
    Map<String, Long> resumeMsByTier = delays.getResumeMsByTier();
    return new LearnedValues(
        getRateScale() * workerRates.getMeanRate(),
        delays.getColdStartMs(),
        resumeMsByTier.getOrDefault(tiers.get(0).name(), tiers.get(0).resume().toMillis()),
        resumeMsByTier,
        delays.getResumeFailureShare(),
        ramp.getObservedRampMs(),
        history.getProfile());
  }

  private boolean pollSaveDue(ClusterForecast forecast, long nowMs) {
    int signalCount =
        forecast.matches().stream().mapToInt(match -> match.alertSignals().size()).sum();
    long intervalMs = signalCount > 0 ? ALERT_SAVE_INTERVAL_MS : QUIET_SAVE_INTERVAL_MS;
    boolean wasBursting = bursting;
    bursting = forecast.phase() == Phase.BURST;
    if (bursting == wasBursting
        && signalCount == savedSignalCount
        && nowMs - lastSaveMs < intervalMs) {
      return false;
    }
    savedSignalCount = signalCount;
    lastSaveMs = nowMs;
    return true;
  }
}
