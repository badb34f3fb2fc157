package dev.headstart.autoscaler.function;

import dev.headstart.autoscaler.plan.BurstLimits;
import dev.headstart.autoscaler.plan.CapacityPlanner;
import dev.headstart.autoscaler.plan.Supply;
import dev.headstart.core.config.FunctionsConfig;
import dev.headstart.core.config.HeadstartConfig;
import java.util.OptionalLong;

/**
 * The function tier at a steady load, from configured values. Capacities are in messages per
 * second.
 *
 * @param reliedCapacity the capacity for which no machine is held; 0 without the tier
 * @param baseCapacity the capacity that machines hold in any case, up to {@code max_workers}
 * @param quietInstances the ready instances without an alert
 * @param quietCores the instances' billed cores without an alert
 * @param alertCores the same during an alert
 * @param peakCores the same at the ceiling
 */
public record FunctionSizing(
    double reliedCapacity,
    double baseCapacity,
    int quietInstances,
    double quietCores,
    double alertCores,
    double peakCores) {
  private static final FunctionSizing NONE = new FunctionSizing(0, 0, 0, 0, 0, 0);

  /** Sizes the tier for {@code load}, and for a reserve of {@code reserveCapacity}. */
  public static FunctionSizing compute(
      HeadstartConfig config, double load, double reserveCapacity) {
    FunctionsConfig functions = config.functions();
    if (!functions.isEnabled()) {
      return NONE;
    }
    double instanceRate = getInstanceRate(config);
    double relied = functions.maxInstances() * instanceRate;
    long delayMs =
        FunctionPricing.computeDelayMs(
            functions,
            functions.start().toMillis(),
            (int) Math.min(functions.maxInstances(), reserveCapacity / instanceRate));
    if (!new FunctionPricing(config).areFunctionsCheaper(relied / reserveCapacity, delayMs, 0)) {
      return NONE;
    }
    double coresPerCapacity = functions.price() / instanceRate;
    double maxBase =
        FunctionPricing.computeRelativePrice(config) > 1
            ? config.autoscaler().maxWorkers() * config.autoscaler().workerRate().perSecond()
            : 0;
    if (functions.billing() == FunctionsConfig.Billing.REQUEST) {
      double base = Math.min(load, maxBase);
      double held = Math.max(0, Math.min(relied, reserveCapacity - base));
      double idleCores =
          coresPerCapacity
              * (held * InstancePool.HOLD_MS / functions.keepAlive().toMillis() + load - base);
      return new FunctionSizing(
          relied,
          base,
          (int) Math.ceil(held / instanceRate - 1e-6),
          idleCores,
          idleCores,
          coresPerCapacity * held / (1 + config.autoscaler().reserveHeadroom()));
    }
    HeadstartConfig elastic = FunctionPricing.replacePools(config, delayMs);
    CapacityPlanner planner = new CapacityPlanner(elastic);
    Supply supply = Supply.createExpected(elastic);
    BurstLimits limits = BurstLimits.createExpected(elastic, load);
    double quiet = planner.planCover(supply, limits, OptionalLong.empty())[0];
    double alert =
        planner
            .planCover(supply, limits, OptionalLong.of(config.autoscaler().maxLead().toMillis()))[
            0];
    double base = load > 0 ? Math.min(quiet, maxBase) : 0;
    double machines = Math.max(base, reserveCapacity - relied);
    return new FunctionSizing(
        relied,
        base,
        (int) Math.ceil(Math.max(0, quiet - machines) / instanceRate),
        coresPerCapacity * Math.max(0, quiet - machines),
        coresPerCapacity * Math.max(0, alert - machines),
        coresPerCapacity * Math.max(0, reserveCapacity - machines));
  }

  /** Returns the expected messages per second of one instance. */
  public static double getInstanceRate(HeadstartConfig config) {
    return config.autoscaler().workerRate().perSecond() / (1 + config.functions().overhead());
  }

  /** Returns what machines hold of a level of the pools' plan. */
  public double reduceLevel(double capacity) {
    return Math.max(baseCapacity, capacity - reliedCapacity);
  }
}
