package dev.headstart.core.control;

import org.jspecify.annotations.Nullable;

/**
 * Cluster-wide load. Rates are messages per second over about the last second.
 *
 * @param capacity the rate that the hot workers can score
 * @param forecast the rate for which the policy is providing hot capacity
 * @param backlog messages that are acknowledged and not yet scored
 * @param p99Ms the worst shard's 99th percentile from admission to score; null with no traffic
 */
public record LoadStatus(
    double offeredRate,
    double admittedRate,
    double refusedRate,
    double scoredRate,
    double capacity,
    double forecast,
    long backlog,
    @Nullable Double p99Ms) {
  public static final LoadStatus EMPTY = new LoadStatus(0, 0, 0, 0, 0, 0, 0, null);
}
