package dev.headstart.autoscaler.plan;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.WarmTier;
import java.time.Duration;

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
    Duration available = config.autoscaler().minLead().minus(config.autoscaler().getShortestRise());
    double share = 0;
    for (WarmTier tier : config.listWarmTiers()) {
      if (tier.suspend().plus(tier.resume()).compareTo(available) > 0
          && tier.resume().compareTo(config.autoscaler().minLead()) < 0) {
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
}
