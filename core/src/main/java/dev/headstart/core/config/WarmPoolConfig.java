package dev.headstart.core.config;

import java.util.List;

/** The {@code warm_pool} section. Read the tiers with {@link HeadstartConfig#listWarmTiers}. */
public record WarmPoolConfig(List<WarmTier> tiers) {
  public static final WarmPoolConfig DEFAULTS = new WarmPoolConfig(List.of());

  private static final int MAX_TIER_COUNT = 8;

  public WarmPoolConfig {
    tiers = List.copyOf(tiers);
    ConfigChecks.require(
        tiers.size() <= MAX_TIER_COUNT,
        "tiers",
        "must have at most " + MAX_TIER_COUNT + " entries");
    ConfigChecks.require(
        tiers.stream().map(WarmTier::name).distinct().count() == tiers.size(),
        "tiers",
        "must have unique names");
  }
}
