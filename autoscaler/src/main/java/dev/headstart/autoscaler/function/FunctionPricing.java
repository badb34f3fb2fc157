package dev.headstart.autoscaler.function;

import dev.headstart.autoscaler.plan.BurstLimits;
import dev.headstart.autoscaler.plan.CapacityPlanner;
import dev.headstart.autoscaler.plan.Supply;
import dev.headstart.core.config.FunctionsConfig;
import dev.headstart.core.config.HeadstartConfig;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Divides the reserve between functions and pools, by their cost on the night on which {@link
 * CapacityPlanner} compares tiers. Capacities are in messages per second. Not thread-safe.
 */
final class FunctionPricing {
  /** From an instance's first answer until the brokers send it tasks. */
  private static final long ADOPTION_DELAY_MS = 400;

  /** The mean rate that bursts add on the reference night, as a share of the ceiling. */
  private static final double TYPICAL_BURST_WORK_OF_CEILING = 0.04;

  /** A round cannot replace more, because the replacements would be reclaimed too. */
  static final double MAX_RECLAIMED_SHARE = 0.5;

  private static final int STEP_COUNT = 8;

  /** The inputs of a choice, rounded so that it is rarely repeated. */
  private record Conditions(long delayMs, double reclaimedShare, int maxStep) {}

  private final HeadstartConfig config;
  private final FunctionsConfig functions;
  private final BurstLimits limits;
  private final Supply pools;
  private final CapacityPlanner poolPlanner;
  private final Map<Conditions, Boolean> choices = new HashMap<>();

  FunctionPricing(HeadstartConfig config) {
    this.config = config;
    functions = config.functions();
    limits =
        BurstLimits.createExpected(
            config,
            CapacityPlanner.TYPICAL_LOAD_OF_CEILING * config.admission().ceiling().perSecond());
    pools = Supply.createExpected(config);
    poolPlanner = new CapacityPlanner(config);
  }

  /** Returns {@code config} with one warm tier that stands for the instances not yet started. */
  static HeadstartConfig replacePools(HeadstartConfig config, long delayMs) {
    return config
        .with("autoscaler.max_warm_workers", "1000000000")
        .with(
            "warm_pool.tiers",
            "[{name: %s, kind: stopped, resume: %sms, price: 0, max_workers: 1000000000}]"
                .formatted(FunctionTier.TIER_NAME, Math.min(delayMs, 100_000)));
  }

  /** Returns the time from a decision until {@code instanceCount} new instances score. */
  static long computeDelayMs(FunctionsConfig functions, long startMs, int instanceCount) {
    int queuedCount = Math.max(0, instanceCount - functions.startBurst());
    return startMs
        + ADOPTION_DELAY_MS
        + Math.round(1000 * queuedCount / functions.startRate().perSecond());
  }

  /** Returns a function's price of scoring a message, divided by a machine's. */
  static double computeRelativePrice(HeadstartConfig config) {
    return config.functions().price() * (1 + config.functions().overhead()) / config.prices().hot();
  }

  /**
   * Returns whether functions hold {@code maxShare} of the reserve more cheaply than the pools,
   * which hold the rest in either case.
   */
  boolean areFunctionsCheaper(double maxShare, long delayMs, double reclaimedShare) {
    if (reclaimedShare >= MAX_RECLAIMED_SHARE) {
      return false;
    }
    if (config.autoscaler().maxWorkers() * config.autoscaler().workerRate().perSecond()
        < limits.ceiling()) {
      return true; // The pools cannot hold the reserve at any price.
    }
    return choices.computeIfAbsent(
        new Conditions(
            Math.min(120_000, Math.round(delayMs / 1000.0) * 1000),
            Math.rint(50 * reclaimedShare) / 50,
            (int) Math.ceil(Math.min(1, maxShare) * STEP_COUNT)),
        conditions -> {
          double share = (double) conditions.maxStep() / STEP_COUNT;
          double capacity = share * (pools.reserveCapacity() - limits.load());
          return poolPlanner.estimateCost(pools, limits, capacity)
                  + share * estimateFunctionCost(conditions)
              < poolPlanner.estimateCost(pools, limits, 0);
        });
  }

  /** Returns what functions cost beyond the base load, if they hold the whole reserve. */
  private double estimateFunctionCost(Conditions conditions) {
    double hotPrice = config.prices().hot();
    double price = computeRelativePrice(config) * hotPrice;
    double burstCost = TYPICAL_BURST_WORK_OF_CEILING * limits.ceiling() * (price - hotPrice);
    if (functions.billing() == FunctionsConfig.Billing.REQUEST) {
      double billedShare =
          (InstancePool.HOLD_MS + conditions.reclaimedShare() * conditions.delayMs())
              / functions.keepAlive().toMillis();
      return burstCost
          + (pools.reserveCapacity() - limits.load())
              / (1 - conditions.reclaimedShare())
              * billedShare
              * price;
    }
    HeadstartConfig elastic = replacePools(config, conditions.delayMs());
    Supply supply = Supply.createExpected(elastic);
    CapacityPlanner planner = new CapacityPlanner(elastic);
    // Machines hold the level without an alert, and instances the hedge above it.
    double quietCost = hotPrice * planner.planCover(supply, limits, OptionalLong.empty())[0];
    double hedgeCost = planner.estimateCost(supply, limits, 0) - quietCost;
    return burstCost + quietCost - hotPrice * limits.load() + hedgeCost * price / hotPrice;
  }
}
