package dev.headstart.autoscaler;

import dev.headstart.autoscaler.function.FunctionSizing;
import dev.headstart.autoscaler.plan.BurstLimits;
import dev.headstart.autoscaler.plan.CapacityPlanner;
import dev.headstart.autoscaler.plan.Supply;
import dev.headstart.autoscaler.plan.SuspensionSpare;
import dev.headstart.autoscaler.pool.ZoneLayout;
import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.Rate;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;

/**
 * The fleet that the autoscaler holds at a steady load while a match is live, from configured
 * values.
 *
 * @param hotWorkers hot workers without an alert
 * @param warmWorkers warm workers without an alert
 * @param warmWorkersByTier the same, in the order of {@link HeadstartConfig#listWarmTiers}
 * @param alertHotWorkers hot workers during an alert
 * @param peakWorkers workers that the ceiling needs, which may exceed {@code max_workers}
 * @param reachesCeiling whether {@code max_workers} workers can score the ceiling
 * @param quietCores billed cores without an alert, brokers included
 * @param alertCores billed cores during an alert, brokers included
 * @param peakCores billed cores at the ceiling, brokers included
 * @param functions the function tier, which the billed cores include
 */
public record FleetSizing(
    int hotWorkers,
    int warmWorkers,
    List<Integer> warmWorkersByTier,
    int alertHotWorkers,
    int peakWorkers,
    boolean reachesCeiling,
    double quietCores,
    double alertCores,
    double peakCores,
    FunctionSizing functions) {

  /** Sizes the fleet for {@code offeredRate} messages per second. */
  public static FleetSizing compute(HeadstartConfig headstart, double offeredRate) {
    AutoscalerConfig config = headstart.autoscaler();
    double ceiling = headstart.admission().ceiling().perSecond();
    Supply supply = Supply.createExpected(headstart);
    BurstLimits limits = BurstLimits.createExpected(headstart, offeredRate);
    CapacityPlanner planner = new CapacityPlanner(headstart);
    double reserve =
        SuspensionSpare.extendReserve(
            headstart, config.workerRate().perSecond(), supply.getPeakCapacity(limits));
    FunctionSizing functions =
        FunctionSizing.compute(headstart, offeredRate, supply.getPeakCapacity(limits));
    Function<OptionalLong, int[]> countPools =
        alertAgeMs -> {
          double[] levels = planner.planCover(supply, limits, alertAgeMs);
          planner.fillReserve(supply, limits, levels, levels[0], reserve);
          return distributeWorkers(headstart, levels, reserve, functions);
        };
    int[] quietCounts = countPools.apply(OptionalLong.empty());
    int[] alertCounts = countPools.apply(OptionalLong.of(config.maxLead().toMillis()));
    int peakCount = countWorkers(config, functions.reduceLevel(getPeakCapacity(config, ceiling)));
    double[] peakLevels = new double[quietCounts.length];
    Arrays.fill(peakLevels, getPeakCapacity(config, ceiling));
    return new FleetSizing(
        quietCounts[0],
        Arrays.stream(quietCounts).skip(1).sum(),
        Arrays.stream(quietCounts).skip(1).boxed().toList(),
        alertCounts[0],
        peakCount,
        config.maxWorkers() * config.workerRate().perSecond() + functions.reliedCapacity()
            >= ceiling,
        computeCores(headstart, quietCounts) + functions.quietCores(),
        computeCores(headstart, alertCounts) + functions.alertCores(),
        computeCores(headstart, distributeWorkers(headstart, peakLevels, reserve, functions))
            + functions.peakCores(),
        functions);
  }

  /** Returns the messages per second of hot plus warm capacity that {@code ceiling} needs. */
  public static double getPeakCapacity(AutoscalerConfig config, double ceiling) {
    return ceiling * (1 + config.reserveHeadroom());
  }

  /**
   * Returns the capacity that leaves {@code capacity} without one of {@code simulation.zone_count}
   * zones.
   */
  public static double addZoneCover(HeadstartConfig headstart, double capacity) {
    AutoscalerConfig config = headstart.autoscaler();
    int zoneCount = headstart.simulation().zoneCount();
    if (zoneCount == 1 || config.zoneCover() == AutoscalerConfig.ZoneCover.NONE) {
      return capacity;
    }
    ZoneLayout layout =
        ZoneLayout.compute(
            Collections.nCopies(zoneCount, config.maxWorkers()),
            countWorkers(config, capacity),
            config.maxWorkers());
    return Math.max(capacity, layout.totalCount() * config.workerRate().perSecond());
  }

  private static int countWorkers(AutoscalerConfig config, double capacity) {
    return Math.max(
        config.minWorkers(), (int) Math.ceil(capacity / config.workerRate().perSecond() - 1e-6));
  }

  /** Returns the hot count and each tier's count. What a tier cannot hold goes to a faster one. */
  private static int[] distributeWorkers(
      HeadstartConfig headstart,
      double[] poolLevels,
      double poolReserve,
      FunctionSizing functions) {
    double[] levels = Arrays.stream(poolLevels).map(functions::reduceLevel).toArray();
    double machineReserve = functions.reduceLevel(poolReserve);
    AutoscalerConfig config = headstart.autoscaler();
    double ceiling = headstart.admission().ceiling().perSecond();
    double peakCapacity =
        Math.min(
            machineReserve,
            getPeakCapacity(config, config.maxPeak().map(Rate::perSecond).orElse(ceiling)));
    double reserve = Math.max(machineReserve, addZoneCover(headstart, peakCapacity));
    if (config.zoneCover() == AutoscalerConfig.ZoneCover.HOT) {
      Arrays.setAll(
          levels,
          level ->
              Math.max(
                  levels[level], addZoneCover(headstart, Math.min(peakCapacity, levels[level]))));
    }
    int remainingCount =
        Math.min(config.maxWorkers(), countWorkers(config, Math.max(reserve, levels[0])));
    int[] counts = new int[levels.length];
    int assignedCount = 0;
    for (int level = 0; level < levels.length - 1; level++) {
      counts[level] =
          Math.max(
              0, Math.min(remainingCount, countWorkers(config, levels[level]) - assignedCount));
      assignedCount += counts[level];
      remainingCount -= counts[level];
    }
    int zoneCoverCount =
        Math.min(
            remainingCount, countWorkers(config, reserve) - countWorkers(config, machineReserve));
    int expectedCount = assignedCount + remainingCount;
    remainingCount = Math.min(remainingCount, config.maxWarmWorkers() - assignedCount + counts[0]);
    for (int level = levels.length - 1; level > 0; level--) {
      int freeCount = headstart.listWarmTiers().get(level - 1).maxWorkers() - counts[level];
      int addedCount = Math.max(-counts[level], Math.min(remainingCount, freeCount));
      counts[level] += addedCount;
      remainingCount -= addedCount;
    }
    // The cover for a zone stays hot if no tier has room for it.
    counts[0] += Math.max(0, Math.min(zoneCoverCount, expectedCount - Arrays.stream(counts).sum()));
    return counts;
  }

  private static double computeCores(HeadstartConfig headstart, int... counts) {
    double cores = headstart.prices().brokerCores() + counts[0] * headstart.prices().hot();
    for (int level = 1; level < counts.length; level++) {
      cores += counts[level] * headstart.listWarmTiers().get(level - 1).price();
    }
    return cores;
  }
}
