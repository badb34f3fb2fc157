package dev.headstart.autoscaler.plan;

import dev.headstart.autoscaler.forecast.Rise;
import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.config.HeadstartConfig;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.DoubleUnaryOperator;

/**
 * The receding-horizon planner: each decision holds the least capacity, in the cheapest tiers, from
 * which every burst that is still possible can be served. Not thread-safe.
 *
 * <p>A plan is an ascending array of levels in messages per second: the hot capacity, then that
 * plus each further warm tier. See journal/planner.md.
 */
public final class CapacityPlanner {
  private static final int MAX_CACHED_PLAN_COUNT = 4096;
  private static final long NO_ALERT = Long.MIN_VALUE;
  public static final long REACTION_MS = 1000;
  // The night on which tiers are compared.
  public static final double TYPICAL_LOAD_OF_CEILING = 1.0 / 15;
  private static final double TYPICAL_ALERT_SHARE = 0.25;

  private record PlanKey(PossibleBursts bursts, long dueOnsetMs) {}

  private final HeadstartConfig headstart;
  private final AutoscalerConfig config;
  private final List<Integer> unusedSourceIndexes = new ArrayList<>();
  private final Map<PlanKey, double[]> cachedPlans = new HashMap<>();

  /** Excludes the tiers whose speed is not worth their price. They hold only overflow. */
  public CapacityPlanner(HeadstartConfig headstart) {
    this.headstart = headstart;
    config = headstart.autoscaler();
    double load = TYPICAL_LOAD_OF_CEILING * headstart.admission().ceiling().perSecond();
    BurstLimits limits = BurstLimits.createExpected(headstart, load);
    Supply supply = Supply.createExpected(headstart);
    for (int index = 1; index < supply.getLevelCount(); index++) {
      Supply reduced = supply.disableSource(index);
      if (estimateCost(reduced, limits, 0) < estimateCost(supply, limits, 0)) {
        unusedSourceIndexes.add(index);
        supply = reduced;
      }
    }
  }

  /** Returns the levels that cover the bursts that have not begun. */
  public double[] planCover(Supply supply, BurstLimits limits, OptionalLong alertAgeMs) {
    if (cachedPlans.size() > MAX_CACHED_PLAN_COUNT) {
      cachedPlans.clear();
    }
    PossibleBursts bursts = new PossibleBursts(config, removeUnused(supply), limits.roundRates());
    double[] quiet =
        cachedPlans.computeIfAbsent(new PlanKey(bursts, NO_ALERT), unused -> bursts.planQuiet());
    double[] levels = quiet.clone();
    if (alertAgeMs.isPresent()) {
      double[] alert =
          cachedPlans.computeIfAbsent(
              new PlanKey(bursts, bursts.getDueOnsetMs(quiet, alertAgeMs.getAsLong())),
              key -> bursts.planAlert(quiet, key.dueOnsetMs()));
      for (int level = 0; level < levels.length; level++) {
        levels[level] +=
            config.alertHedge() * (alert[level] - quiet[level]) / (1 - supply.resumeFailureShare());
      }
    }
    // A level that only follows the load must not carry the load's rounding error.
    double roundedFloor = bursts.limits().getMinHotCapacity();
    for (int level = 0; level < levels.length && levels[level] <= roundedFloor; level++) {
      levels[level] = limits.getMinHotCapacity();
    }
    return levels;
  }

  /**
   * Returns the levels that cover {@code rise}: for each one, the highest rate that is possible
   * before the next tier could score.
   *
   * <p>The first seconds of a ramp do not reveal its peak: an accelerating ramp to the ceiling
   * starts more slowly than a small linear one. So the measured slope only ever adds capacity.
   */
  public double[] planRise(Supply supply, BurstLimits limits, Rise rise) {
    Supply used = removeUnused(supply);
    double[] quiet = planCover(supply, limits, OptionalLong.empty());
    double[] levels = new double[quiet.length];
    for (int level = 0; level < levels.length; level++) {
      // A slope says nothing about the rate one cold start ahead.
      int nextIndex = Math.min(used.findNextSource(level), levels.length - 1);
      long delayMs = used.sources().get(nextIndex).delayMs();
      // A further burst may begin on top of the trend, so the cover is held above it.
      double cover = quiet[Math.min(level, levels.length - 2)] - limits.getMinHotCapacity();
      levels[level] = rise.extrapolateRate(delayMs + REACTION_MS) + Math.max(0, cover);
      if (rise.onset() != Rise.Onset.NONE) {
        DesignBurst burst =
            rise.onset() == Rise.Onset.WARNED
                ? limits.createWarnedBurst(limits.rampMs())
                : limits.createUnwarnedBurst();
        // Capacity that lags the rate by the allowed wait keeps every wait within it. A faster tier
        // must leave that wait for the slower ones.
        long lagMs = nextIndex == levels.length - 1 ? used.safeWaitMs() : 0;
        long horizonMs = Math.max(0, delayMs - lagMs) + REACTION_MS;
        levels[level] =
            Math.max(levels[level], burst.getRate(horizonMs))
                * used.reserveCapacity()
                / limits.ceiling();
      }
      if (delayMs > config.minLead().toMillis()) {
        // Headroom from so slow a tier would arrive after the peak.
        levels[level] = Math.min(levels[level], limits.ceiling());
      }
    }
    return levels;
  }

  /**
   * Raises the last of {@code levels} towards {@code totalCapacity}, and holds what exceeds the
   * peak as a {@link SuspensionSpare}. Returns {@code levels}.
   */
  public double[] fillReserve(
      Supply supply,
      BurstLimits limits,
      double[] levels,
      double hotCapacity,
      double totalCapacity) {
    supply.fillWarmTiers(levels, hotCapacity, totalCapacity);
    SuspensionSpare.placeSpare(
        headstart, removeUnused(supply), levels, levels[levels.length - 1] - limits.peakRate());
    return levels;
  }

  private Supply removeUnused(Supply supply) {
    Supply used = supply;
    for (int index : unusedSourceIndexes) {
      used = used.disableSource(index);
    }
    return used;
  }

  /** Returns the pools' mean price on a typical night, if functions hold {@code otherCapacity}. */
  public double estimateCost(Supply fullSupply, BurstLimits limits, double otherCapacity) {
    Supply supply = removeUnused(fullSupply);
    PossibleBursts bursts = new PossibleBursts(config, supply, limits);
    double[] quiet = bursts.planQuiet();
    double[] alert = bursts.planAlert(quiet, bursts.getSteepestOnsetMs());
    int last = quiet.length - 1;
    // A reserve that no tier can hold counts as hot, so that dropping a tier never shrinks it.
    double missingCost = (supply.reserveCapacity() - quiet[last]) * supply.sources().get(0).price();
    DoubleUnaryOperator reduce = level -> Math.max(limits.load(), level - otherCapacity);
    return (1 - TYPICAL_ALERT_SHARE)
            * supply.computeCost(Arrays.stream(quiet).map(reduce).toArray())
        + TYPICAL_ALERT_SHARE * supply.computeCost(Arrays.stream(alert).map(reduce).toArray())
        + missingCost;
  }
}
