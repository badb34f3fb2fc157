package dev.headstart.autoscaler.feedback;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.WarmTier;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The measurements that replace configured expectations.
 *
 * @param workerRate mean messages per second of one worker
 * @param resumeMs resume delay of the fastest tier
 * @param resumeMsByTier resume delays by tier name; null in the state that release 0.1 saved
 * @param resumeFailureShare fraction of resumes after which the worker never scored
 * @param rampMs shortest time from a burst's onset to the ceiling, or 0 if no burst was steeper
 *     than {@code min_ramp}
 * @param traffic null before any traffic is observed
 */
public record LearnedValues(
    double workerRate,
    long coldStartMs,
    long resumeMs,
    @Nullable Map<String, Long> resumeMsByTier,
    double resumeFailureShare,
    long rampMs,
    @Nullable TrafficProfile traffic) {
  /** Returns the values to use before anything is measured. */
  public static LearnedValues fromConfig(HeadstartConfig config) {
    return new LearnedValues(
        config.autoscaler().workerRate().perSecond(),
        config.autoscaler().coldStart().toMillis(),
        config.listWarmTiers().get(0).resume().toMillis(),
        Map.of(),
        0,
        0,
        null);
  }

  public TrafficProfile getTrafficOrEmpty() {
    return traffic == null ? TrafficProfile.EMPTY : traffic;
  }

  /** Returns the measured resume delay of {@code tier}, or else its configured one. */
  public long getResumeMs(WarmTier tier) {
    return (resumeMsByTier == null ? Map.of("warm", resumeMs) : resumeMsByTier)
        .getOrDefault(tier.name(), tier.resume().toMillis());
  }

  /** Returns the duration after which a resume that should take {@code resumeMs} may have hung. */
  public static long computeTimeoutMs(long resumeMs) {
    return 2 * resumeMs + 10_000;
  }

  /** Returns whether resumes from {@code tier} time out, and last longer than a cold start. */
  public boolean isHanging(WarmTier tier) {
    return getResumeMs(tier) > Math.max(coldStartMs, computeTimeoutMs(tier.resume().toMillis()));
  }

  /** Returns whether {@code tier} hangs, or is slower than a later one of {@code tiers}. */
  public boolean isAvoided(WarmTier tier, List<WarmTier> tiers) {
    return isHanging(tier)
        || tiers.subList(tiers.indexOf(tier), tiers.size()).stream()
            .anyMatch(later -> getResumeMs(later) < getResumeMs(tier));
  }
}
