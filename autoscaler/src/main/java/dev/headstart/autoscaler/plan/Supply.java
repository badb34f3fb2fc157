package dev.headstart.autoscaler.plan;

import dev.headstart.autoscaler.admission.AdmissionGate;
import dev.headstart.autoscaler.feedback.LearnedValues;
import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.WarmTier;
import java.util.ArrayList;
import java.util.List;

/**
 * Where capacity can be held. Capacities are in messages per second.
 *
 * @param sources the hot pool, the warm tiers from fastest to slowest, and cold starts
 * @param maxWarmCapacity upper bound of all warm tiers together
 * @param reserveCapacity the capacity that the ceiling needs, with its headroom
 * @param maxWaitMs the wait for a worker at which admission refuses
 * @param safeWaitMs the longest wait that leaves room for a failover
 */
public record Supply(
    List<Source> sources,
    double maxWarmCapacity,
    double reserveCapacity,
    double resumeFailureShare,
    long maxWaitMs,
    long safeWaitMs) {

  /**
   * One pool.
   *
   * @param delayMs time from a decision until its workers score
   * @param cycleMs time billed in full for taking a worker out and returning it at once
   */
  public record Source(long delayMs, double price, double maxCapacity, long cycleMs) {}

  /** Returns the configured supply, before anything is measured. */
  public static Supply createExpected(HeadstartConfig config) {
    double ceiling = config.admission().ceiling().perSecond();
    long maxWaitMs = AdmissionGate.getMaxWaitMs(config.admission());
    return create(config, LearnedValues.fromConfig(config), ceiling, maxWaitMs);
  }

  public static Supply create(
      HeadstartConfig config, LearnedValues learned, double ceiling, long maxWaitMs) {
    AutoscalerConfig autoscaler = config.autoscaler();
    double reserve =
        ceiling * (1 + autoscaler.reserveHeadroom()) / (1 - learned.resumeFailureShare());
    List<Source> sources = new ArrayList<>();
    sources.add(new Source(0, config.prices().hot(), reserve, 0));
    List<WarmTier> tiers = config.listWarmTiers();
    for (WarmTier tier : tiers) {
      long delayMs = roundToStep(learned.getResumeMs(tier));

      double limit =
          Math.min(tier.maxWorkers(), autoscaler.maxWarmWorkers()) * learned.workerRate();
      // The plan assumes that the tiers are in order of speed.
      double capacity = learned.isAvoided(tier, tiers) ? 0 : Math.min(2 * reserve, limit);
      long cycleMs = Math.max(delayMs, tier.minBilling().toMillis()) + tier.suspend().toMillis();
      sources.add(new Source(delayMs, tier.price(), capacity, cycleMs));
    }
    // Producers send what they held back during the stall at once, which adds half as much again.
    long failoverMs = autoscaler.failoverStall().toMillis() * 3 / 2;
    long coldStartMs = roundToStep(learned.coldStartMs());
    sources.add(new Source(coldStartMs, 0, reserve, coldStartMs));
    return new Supply(
        sources,
        Math.min(2 * reserve, autoscaler.maxWarmWorkers() * learned.workerRate()),
        reserve,
        learned.resumeFailureShare(),
        roundToStep(maxWaitMs),
        roundToStep(Math.max(0, maxWaitMs - failoverMs)));
  }

  /**
   * Returns this supply with room for two stalls of {@code stallMs}. Overlapping bursts keep the
   * load at its peak, where the first stall's backlog has not drained when a second one comes.
   */
  public Supply allowTwoFailovers(long stallMs) {
    long waitMs = Math.min(safeWaitMs, roundToStep(Math.max(0, maxWaitMs - 2 * stallMs)));
    return new Supply(
        sources, maxWarmCapacity, reserveCapacity, resumeFailureShare, maxWaitMs, waitMs);
  }

  /** Raises the last of {@code levels} towards {@code totalCapacity}, as far as the tiers allow. */
  public double[] fillWarmTiers(double[] levels, double hotCapacity, double totalCapacity) {
    int last = levels.length - 1;
    levels[last] =
        Math.max(levels[last], Math.min(totalCapacity, hotCapacity + getWarmLimit(0, last)));
    return levels;
  }

  /** Returns the capacity that the highest expected peak needs, with the reserve's headroom. */
  public double getPeakCapacity(BurstLimits limits) {
    return reserveCapacity * limits.peakRate() / limits.ceiling();
  }

  public long getSlowestResumeMs() {
    return sources.get(getLevelCount() - 1).delayMs();
  }

  /** Returns the number of levels in a plan: one for each source but cold starts. */
  int getLevelCount() {
    return sources.size() - 1;
  }

  /** Returns how much the warm tiers after {@code level}, up to {@code lastLevel}, can hold. */
  double getWarmLimit(int level, int lastLevel) {
    double capacity = 0;
    for (int index = level + 1; index <= lastLevel; index++) {
      capacity += sources.get(index).maxCapacity();
    }
    return Math.min(capacity, maxWarmCapacity);
  }

  /** Returns the index of the first source after {@code level} that can hold workers. */
  int findNextSource(int level) {
    int index = level + 1;
    while (index < getLevelCount() && sources.get(index).maxCapacity() <= 0) {
      index++;
    }
    return index;
  }

  Supply disableSource(int index) {
    List<Source> changed = new ArrayList<>(sources);
    Source source = sources.get(index);
    changed.set(index, new Source(source.delayMs(), source.price(), 0, source.cycleMs()));
    return new Supply(
        changed, maxWarmCapacity, reserveCapacity, resumeFailureShare, maxWaitMs, safeWaitMs);
  }

  /** Returns the sum of each source's price times its capacity in {@code levels}. */
  double computeCost(double[] levels) {
    double cost = 0;
    for (int level = 0; level < levels.length; level++) {
      cost += levels[level] * (sources.get(level).price() - sources.get(level + 1).price());
    }
    return cost;
  }

  private static long roundToStep(long durationMs) {
    return Math.round((double) durationMs / LevelSolver.STEP_MS) * LevelSolver.STEP_MS;
  }
}
