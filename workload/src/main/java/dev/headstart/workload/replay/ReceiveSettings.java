package dev.headstart.workload.replay;

import dev.headstart.client.Stripe;
import dev.headstart.core.config.ClusterConfig;

/**
 * How a replay reads its trace's output.
 *
 * @param stripeCount the connections for each shard
 * @param latencyStepMs latencies are rounded up to a multiple of this, which bounds the number of
 *     counts for each second of a trace with many matches
 */
record ReceiveSettings(int stripeCount, long latencyStepMs, long deadlineMs) {
  private static final double MAX_SINGLE_CONNECTION_RATE = 750_000;
  private static final double RATE_PER_STRIPE = 250_000;

  /** With lanes, a read takes round trips to the shard and to the slowest lane. */
  private static final double RATE_PER_STRIPE_WITH_LANES = 62_500;

  private static final int MATCHES_PER_LATENCY_STEP = 40;
  private static final long MAX_LATENCY_STEP_MS = 50;

  /** {@code peakRate} is in messages per second, all of which may be on one shard. */
  static ReceiveSettings choose(double peakRate, int matchCount, int brokerCount, long deadlineMs) {
    double stripeRate =
        brokerCount < ClusterConfig.MIN_BROKERS_FOR_LANES
            ? RATE_PER_STRIPE
            : RATE_PER_STRIPE_WITH_LANES;
    return new ReceiveSettings(
        peakRate <= MAX_SINGLE_CONNECTION_RATE
            ? 1
            : (int) Math.min(Stripe.MAX_COUNT, Math.ceil(peakRate / stripeRate)),
        Math.min(MAX_LATENCY_STEP_MS, 1 + matchCount / MATCHES_PER_LATENCY_STEP),
        deadlineMs);
  }

  /** Rounding never makes a message late. */
  long roundLatencyMs(long latencyUs) {
    long latencyMs = Math.max(0, (latencyUs + 999) / 1000);
    long roundedMs =
        latencyStepMs == 1
            ? latencyMs
            : (latencyMs + latencyStepMs - 1) / latencyStepMs * latencyStepMs;
    return latencyMs <= deadlineMs ? Math.min(roundedMs, deadlineMs) : roundedMs;
  }
}
