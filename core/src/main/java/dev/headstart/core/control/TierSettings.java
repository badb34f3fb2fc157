package dev.headstart.core.control;

import dev.headstart.core.config.WarmTier;

/** What an agent needs of a {@link WarmTier}. Commands carry it, so agents configure no tiers. */
public record TierSettings(
    String name, WarmTier.Kind kind, long resumeMs, long suspendMs, long minAgeMs) {
  /** The tier of a cluster without {@code warm_pool.tiers}. */
  public static final TierSettings DEFAULT =
      new TierSettings("warm", WarmTier.Kind.HIBERNATED, 0, 0, 0);

  public static TierSettings fromTier(WarmTier tier) {
    return new TierSettings(
        tier.name(),
        tier.kind(),
        tier.resume().toMillis(),
        tier.suspend().toMillis(),
        tier.minAge().toMillis());
  }
}
