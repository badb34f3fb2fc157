package dev.headstart.simulator.policy;

import dev.headstart.core.config.WarmTier;
import java.util.List;

/**
 * How a baseline divides its reserve among the warm tiers. Each tier but the slowest holds a tuned
 * share of the peak fleet. The slowest takes the rest, and what exceeds its limit goes to faster
 * tiers.
 */
final class ReserveLayout {
  private final List<WarmTier> tiers;
  private final int maxWarmCount;
  private final int[] preferredCounts;

  ReserveLayout(PolicyContext context) {
    tiers = context.config().listWarmTiers();
    maxWarmCount = context.config().autoscaler().maxWarmWorkers();
    preferredCounts =
        listParameters(context).stream()
            .mapToDouble(share -> context.getValue(share, 1) * context.countPeakWorkers())
            .mapToInt(count -> (int) Math.round(count))
            .toArray();
  }

  /** Returns {@code NAME_tier_share} for each tier but the slowest. Each is 1 by default. */
  static List<Parameter> listParameters(PolicyContext context) {
    List<WarmTier> tiers = context.config().listWarmTiers();
    return tiers.subList(0, tiers.size() - 1).stream()
        .map(tier -> Parameter.ofRange(tier.name() + "_tier_share", 0, 1, 0.05))
        .toList();
  }

  /** Returns the workers of each tier. The sum is below {@code count} if the limits require it. */
  int[] distributeWorkers(int count) {
    int remainingCount = Math.max(0, Math.min(maxWarmCount, count));
    int[] counts = new int[tiers.size()];
    for (int index = 0; index < preferredCounts.length; index++) {
      counts[index] =
          Math.min(remainingCount, Math.min(preferredCounts[index], tiers.get(index).maxWorkers()));
      remainingCount -= counts[index];
    }
    for (int index = counts.length - 1; index >= 0; index--) {
      int addedCount = Math.min(remainingCount, tiers.get(index).maxWorkers() - counts[index]);
      counts[index] += addedCount;
      remainingCount -= addedCount;
    }
    return counts;
  }
}
