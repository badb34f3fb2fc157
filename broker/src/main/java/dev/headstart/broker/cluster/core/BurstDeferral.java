package dev.headstart.broker.cluster.core;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;

/**
 * Limits how long bursts delay the moves that an operator has requested. With many matches, one of
 * them is nearly always on alert, and a drain would never start.
 */
final class BurstDeferral {
  /** Between two moves of one request, none can be planned until the reports show the first. */
  private static final long MAX_GAP_NS = SECONDS.toNanos(10);

  private final long maxDelayNs;
  private boolean isPending;
  private long firstSeenNs;
  private long lastSeenNs;

  BurstDeferral(Duration maxDelay) {
    maxDelayNs = maxDelay.toNanos();
  }

  /** Runs at each tick during a burst, and returns whether the delay has ended. */
  boolean recordTick(boolean hasMove, long nowNs) {
    isPending &= nowNs - lastSeenNs <= MAX_GAP_NS;
    if (hasMove) {
      firstSeenNs = isPending ? firstSeenNs : nowNs;
      lastSeenNs = nowNs;
      isPending = true;
    }
    return isPending && nowNs - firstSeenNs >= maxDelayNs;
  }
}
