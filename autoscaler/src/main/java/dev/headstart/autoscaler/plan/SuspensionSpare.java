package dev.headstart.autoscaler.plan;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.WarmTier;
import java.time.Duration;
import java.util.List;

/**
 * Sizes the reserve that replaces workers during a slow suspension, when they cannot be resumed in
 * time for a burst. Without it, only the reserve's headroom could be suspended at once.
 */
public final class SuspensionSpare {
  // The spare is enough to suspend the whole reserve in this time.
  private static final double FULL_SUSPENSION_MS = 120_000;
  // An alert raises about this share of the reserve.
  private static final double MAX_SHARE = 0.5;

  private SuspensionSpare() {}

  /**
   * Returns the spare as a share of the reserve. It is 0 if a worker that begins to suspend as a
   * warning is detected scores again before the steepest burst needs it.
   */
  public static double computeShare(HeadstartConfig config) {
    double share = 0;
    for (WarmTier tier : config.listWarmTiers()) {
      if (needsSpare(config, tier)) {
        share = Math.max(share, tier.suspend().toMillis() / FULL_SUSPENSION_MS);
      }
    }
    return Math.min(MAX_SHARE, share);
  }

  /** Returns {@code reserve} plus its spare, as far as {@code max_workers} allows. */
  public static double extendReserve(HeadstartConfig config, double workerRate, double reserve) {
    double maxCapacity = config.autoscaler().maxWorkers() * workerRate;
    return Math.max(reserve, Math.min(reserve * (1 + computeShare(config)), maxCapacity));
  }

  /**
   * Moves the spare from the last of {@code levels} into the first tier that needs one, as far as
   * that has room. A slower tier could not replace its suspending workers in time.
   */
  static void placeSpare(HeadstartConfig config, Supply supply, double[] levels, double spare) {
    List<WarmTier> tiers = config.listWarmTiers();
    int last = levels.length - 1;
    boolean isNeeded = false;
    for (int level = 1; level < last; level++) {
      isNeeded |=
          supply.sources().get(level).maxCapacity() > 0 && needsSpare(config, tiers.get(level - 1));
      if (isNeeded) {
        double limit = Math.min(levels[last], levels[0] + supply.getWarmLimit(0, level));
        levels[level] = Math.max(levels[level], Math.min(levels[level] + spare, limit));
      }
    }
  }

  private static boolean needsSpare(HeadstartConfig config, WarmTier tier) {
    Duration minLead = config.autoscaler().minLead();
    Duration available = minLead.minus(config.autoscaler().getShortestRise());
    return !tier.suspend().isZero()
        && tier.suspend().plus(tier.resume()).compareTo(available) > 0
        && tier.resume().compareTo(minLead) < 0;
  }
}
