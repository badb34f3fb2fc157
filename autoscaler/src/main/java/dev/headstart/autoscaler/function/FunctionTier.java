package dev.headstart.autoscaler.function;

import static java.util.Objects.requireNonNull;

import dev.headstart.autoscaler.feedback.LearnedValues;
import dev.headstart.autoscaler.pool.Fleet;
import dev.headstart.autoscaler.pool.PoolState;
import dev.headstart.autoscaler.pool.PoolTarget;
import dev.headstart.core.config.FunctionsConfig;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.FunctionStatus;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Takes capacity from the pools' plan, and holds it in function instances. Machines keep the base
 * load, and whatever the provider has failed to supply. Capacities are in messages per second. Not
 * thread-safe.
 *
 * <p>Billed per request, an idle instance costs only its keep-alive calls, so the whole reserve is
 * kept ready while a match is live. Billed per instance, only the planner's hot level is.
 */
public final class FunctionTier {
  /** The name of the warm tier in {@link #createElasticConfig}. */
  public static final String TIER_NAME = "functions";

  private static final long PROBE_INTERVAL_MS = 120_000;
  private static final long HANDOVER_MARGIN_MS = 30_000;
  private static final double SLOW_START_FACTOR = 1.5;
  private static final long SLOW_START_MARGIN_MS = 500;
  private static final double COMPLETE_SHARE = 0.975;

  /** Measured rates fluctuate, and an instance that is started again is billed for its start. */
  private static final double SHRINK_BELOW = 0.9;

  /**
   * The autoscaler's view at one decision.
   *
   * @param poolTarget what the pools would hold without functions
   * @param elasticTarget the same for {@link #createElasticConfig}; null if billed per request
   * @param load the smoothed offered rate, or NaN if a broker's report is missing
   * @param peakRate the highest expected total rate
   * @param reserveNeeded whether a match is live or about to start
   */
  public record Inputs(
      PoolTarget poolTarget,
      @Nullable PoolTarget elasticTarget,
      Fleet fleet,
      LearnedValues learned,
      double load,
      double ceiling,
      double peakRate,
      long alertedMatchCount,
      boolean reserveNeeded,
      long wallClockMs) {}

  private final HeadstartConfig config;
  private final FunctionsConfig functions;
  private final FunctionPricing pricing;
  private final BaseLoadEstimator baseLoad;
  private final SpendingBudget budget = new SpendingBudget();
  private ProviderMeasurements provider;
  private @Nullable InstancePool instances;
  private double instanceRate;
  private double cost;
  private int heldCount;
  private int reserveCount;
  private int probeCount;
  private long probeEndMs;
  private long nextProbeMs;
  private boolean reserveVerified;
  private long alertedMatchCount;

  public FunctionTier(HeadstartConfig config) {
    this.config = config;
    functions = config.functions();
    pricing = new FunctionPricing(config);
    baseLoad = new BaseLoadEstimator(FunctionPricing.computeRelativePrice(config));
    provider = new ProviderMeasurements(functions, FunctionTierState.INITIAL, 0);
  }

  /**
   * Returns the configuration whose hot level is the capacity to keep running, if instances are
   * billed while they exist.
   */
  public static Optional<HeadstartConfig> createElasticConfig(HeadstartConfig config) {
    FunctionsConfig functions = config.functions();
    return functions.isEnabled() && functions.billing() == FunctionsConfig.Billing.INSTANCE
        ? Optional.of(FunctionPricing.replacePools(config, functions.start().toMillis()))
        : Optional.empty();
  }

  public void resetMeasurements(long nowMs) {
    provider = new ProviderMeasurements(functions, FunctionTierState.INITIAL, nowMs);
    reserveVerified = false;
  }

  /** Continues from another controller. */
  public void adoptState(FunctionTierState saved, long nowMs) {
    provider = new ProviderMeasurements(functions, saved, nowMs);
    baseLoad.restoreCapacity(saved.baseCapacity());
    budget.restoreCosts(saved.costByMinute());
    instances = null;
    probeCount = 0;
    nextProbeMs = nowMs + PROBE_INTERVAL_MS;
    reserveVerified = saved.startMs() > 0;
  }

  public FunctionTierState getState() {
    return new FunctionTierState(
        provider.getMeasuredStartMs(),
        provider.getRelativeRate(),
        provider.getInstanceLimit(),
        baseLoad.getCapacity(),
        budget.saveCosts());
  }

  /**
   * Returns the capacity of the ready instances. Must precede each {@link #decide}.
   *
   * @param workerRate the rate of a machine with which the planner plans
   * @param textSpeedup its rate on the current texts, divided by {@code workerRate}
   */
  public double addReading(
      FunctionReading reading, double workerRate, double textSpeedup, long nowMs) {
    if (instances == null) {
      instances = new InstancePool(functions, reading.aliveCount(), nowMs);
      heldCount = instances.getReadyCount();
    }
    provider.addCalls(reading.calls(), workerRate * textSpeedup, nowMs);
    instances
        .addReading(reading, nowMs)
        .ifPresent(share -> provider.addReclaimedShare(share, nowMs));
    provider.reviewTasks(reading.calls(), instances.getStartTimeoutMs(), nowMs);
    // Such instances could not be replaced between a warning and its burst.
    if (provider.getMeasuredStartMs() > instances.getStartTimeoutMs()
        || provider.getReclaimedShare() >= FunctionPricing.MAX_RECLAIMED_SHARE) {
      provider.recordDeficit(0, nowMs);
    } else if (instances.isOverdue(nowMs)) {
      provider.recordDeficit(instances.getReadyCount(), nowMs);
    }
    if (reading.calls().startCount() > 0) {
      nextProbeMs = nowMs + PROBE_INTERVAL_MS;
    }
    instanceRate = workerRate * provider.getRelativeRate();
    cost = reading.cost();
    return instances.getReadyCount() * instanceRate;
  }

  /** Returns the time from a decision until the whole reserve could score. */
  public long getDelayMs() {
    return FunctionPricing.computeDelayMs(functions, provider.getPlannedStartMs(), reserveCount);
  }

  public FunctionDecision decide(Inputs inputs, long nowMs) {
    InstancePool pool = requireNonNull(instances);
    PoolTarget elastic = inputs.elasticTarget();
    if (!Double.isNaN(inputs.load())) {
      baseLoad.addDemand(
          elastic != null && inputs.load() > 0 ? elastic.getHotCapacity() : inputs.load(), nowMs);
    }
    double reserve = inputs.ceiling() * (1 + config.autoscaler().reserveHeadroom());
    reserveCount = countInstances(reserve);
    budget.addCost(
        cost,
        functions
            .hourlyBudget()
            .orElse(3600 * config.prices().hot() * reserve / inputs.learned().workerRate()),
        reserveCount
            * functions.price()
            * (inputs.learned().coldStartMs() + HANDOVER_MARGIN_MS)
            / 1000,
        inputs.wallClockMs());
    double planned = budget.isLow() ? 0 : choosePlannedCapacity(reserve);
    Integer limit = provider.getInstanceLimit();
    double relied = limit == null ? planned : Math.min(planned, limit * instanceRate);
    double base =
        Math.min(
            getBaseCapacity(inputs.fleet()),
            config.autoscaler().maxWorkers() * inputs.learned().workerRate());
    PoolTarget machineTarget =
        relied > 0 ? inputs.poolTarget().subtractCapacity(relied, base) : inputs.poolTarget();

    // Pools may leave a part of the reserve to cold starts, but instances are cheap enough for all
    // of it.
    double total =
        Math.max(
            inputs.poolTarget().getTotalCapacity(), reserve * inputs.peakRate() / inputs.ceiling());
    double share = Math.min(planned, total - base);
    updateHeldCount(countInstances(findHeldCapacity(inputs, machineTarget, share, relied)), inputs);
    updateProbe(inputs.reserveNeeded(), countInstances(share), pool, nowMs);
    if (inputs.alertedMatchCount() > alertedMatchCount) {
      pool.requestCensus();
    }
    alertedMatchCount = inputs.alertedMatchCount();
    int targetCount = budget.isExhausted() ? 0 : Math.max(heldCount, probeCount);
    FunctionDirective directive = pool.planRound(targetCount, nowMs);
    return new FunctionDecision(
        directive,
        machineTarget,
        pool.isOverdue(nowMs)
            ? List.of()
            : pool.listArrivals(
                FunctionPricing.computeDelayMs(functions, provider.getPlannedStartMs(), 0),
                instanceRate,
                nowMs),
        new FunctionStatus(
            pool.getReadyCount(),
            pool.getStartingCount(),
            targetCount,
            pool.getReadyCount() * instanceRate,
            relied,
            provider.getMeasuredStartMs(),
            functions.price(),
            budget.getSpentShare(),
            findProblem(),
            provider.getLastError()),
        pool.hasAbout(Math.min(heldCount, countInstances(relied))));
  }

  /** Returns the capacity that functions should hold, by their price and their configured limit. */
  private double choosePlannedCapacity(double reserve) {
    double reclaimedShare = provider.getReclaimedShare();
    double maxCapacity = functions.maxInstances() * instanceRate * (1 - reclaimedShare);
    return pricing.areFunctionsCheaper(maxCapacity / reserve, getDelayMs(), reclaimedShare)
        ? maxCapacity
        : 0;
  }

  /** Until the base load is estimated, the running machines stay. */
  private double getBaseCapacity(Fleet fleet) {
    Double estimate = baseLoad.getCapacity();
    return estimate != null
        ? estimate
        : fleet.getTotalCapacity() - fleet.getCapacity(PoolState.WARM);
  }

  /** Functions also replace the machines that are missing, as while those start in a fallback. */
  private static double findHeldCapacity(
      Inputs inputs, PoolTarget machineTarget, double share, double relied) {
    PoolTarget target = inputs.poolTarget();
    Fleet fleet = inputs.fleet();
    double hot = fleet.getCapacity(PoolState.HOT);
    if (!inputs.reserveNeeded()) {
      return target.getHotCapacity() - hot;
    }
    double started = fleet.getTotalCapacity() - fleet.getCapacity(PoolState.STARTING);
    boolean machinesSuffice = started >= COMPLETE_SHARE * target.getTotalCapacity();
    PoolTarget elastic = inputs.elasticTarget();
    if (elastic == null) {
      return Math.max(share, machinesSuffice ? 0 : target.getTotalCapacity() - started);
    }
    if (relied <= 0 && machinesSuffice) {
      return 0;
    }
    // A plan with suspended machines counts the functions' share as hot.
    boolean usesWarmPool = machineTarget.getTotalCapacity() > machineTarget.getHotCapacity();
    return Math.max(
        elastic.getHotCapacity() - hot,
        usesWarmPool ? Math.min(relied, target.getHotCapacity() - hot) : 0);
  }

  private void updateHeldCount(int count, Inputs inputs) {
    PoolTarget elastic = inputs.elasticTarget();
    boolean mayShrink =
        elastic != null
            ? elastic.shrink() != PoolTarget.Shrink.NONE
            : inputs.poolTarget().shrink() != PoolTarget.Shrink.NONE
                && count < SHRINK_BELOW * heldCount;
    heldCount = mayShrink ? count : Math.max(heldCount, count);
  }

  /**
   * Starts the functions' whole share before a kickoff and after a deficit, which tests the
   * provider's limit, and otherwise one instance whenever no start has been measured for a while.
   */
  private void updateProbe(boolean reserveNeeded, int shareCount, InstancePool pool, long nowMs) {
    if (provider.isLimitExpired(nowMs) && pool.hasAbout(shareCount) && reserveNeeded) {
      provider.clearLimit();
    }
    if (!reserveNeeded) {
      reserveVerified = false;
      probeCount = 0;
    } else if (probeCount > 0) {
      probeCount = pool.getReadyCount() >= probeCount || nowMs > probeEndMs ? 0 : probeCount;
    } else if (!reserveVerified || provider.isLimitExpired(nowMs) || nowMs >= nextProbeMs) {
      boolean testsLimit = !reserveVerified || provider.isLimitExpired(nowMs);
      probeCount =
          Math.min(functions.maxInstances(), Math.max(heldCount + 1, testsLimit ? shareCount : 0));
      reserveVerified = true;
      probeEndMs =
          nowMs
              + functions.keepAlive().toMillis()
              + FunctionPricing.computeDelayMs(functions, pool.getStartTimeoutMs(), probeCount);
      nextProbeMs = nowMs + PROBE_INTERVAL_MS;
    }
  }

  private FunctionStatus.@Nullable Problem findProblem() {
    if (budget.isLow()) {
      return FunctionStatus.Problem.BUDGET;
    }
    // While calls fail, the start time and the reclaimed share are not measured again.
    if (provider.getInstanceLimit() != null && provider.areStartsFailing()) {
      return FunctionStatus.Problem.UNAVAILABLE;
    }
    if (provider.areTasksFailing()) {
      return FunctionStatus.Problem.FAILING_TASKS;
    }
    if (provider.getMeasuredStartMs()
        > SLOW_START_FACTOR * functions.start().toMillis() + SLOW_START_MARGIN_MS) {
      return FunctionStatus.Problem.SLOW_STARTS;
    }
    if (provider.getReclaimedShare() > config.autoscaler().reserveHeadroom()) {
      return FunctionStatus.Problem.RECLAIMS;
    }
    return provider.getInstanceLimit() != null || provider.areStartsFailing()
        ? FunctionStatus.Problem.UNAVAILABLE
        : null;
  }

  /** Returns the instances of which enough survive until the next census for {@code capacity}. */
  private int countInstances(double capacity) {
    double survivingShare =
        1 - Math.min(FunctionPricing.MAX_RECLAIMED_SHARE, provider.getReclaimedShare());
    double count = Math.ceil(capacity / instanceRate / survivingShare - 1e-6);
    return (int) Math.max(0, Math.min(functions.maxInstances(), count));
  }
}
