package dev.headstart.broker.cluster.core;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.headstart.broker.cluster.topology.Topology;
import org.jspecify.annotations.Nullable;

/**
 * The latest response of one broker.
 *
 * @param savedTopology the topology of that poll, if the broker had saved it
 * @param reachableSinceNs since when the broker has responded without a gap
 */
record PeerState(
    PollResponse response,
    @Nullable Topology savedTopology,
    long requestedAtNs,
    long reachableSinceNs) {
  /** The only failure detector between brokers: one with an older response is unreachable. */
  static final long MAX_AGE_NS = SECONDS.toNanos(1);

  boolean isReachable(long nowNs) {
    return nowNs - requestedAtNs <= MAX_AGE_NS;
  }
}
