package dev.headstart.broker.cluster.core;

import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.core.config.ClusterConfig;
import dev.headstart.replication.replica.ReplicaReport;

/**
 * Decides which peers a tick polls. Polls grow with the square of the broker count, so in a cluster
 * of more than three, two brokers with nothing in progress poll each other only at every third
 * tick.
 *
 * <p>A peer is unreachable {@link PeerState#MAX_AGE_NS} after its last answered poll was sent, so
 * this delays the detection of no failure. See journal/idle-brokers.md.
 */
final class PollSchedule {
  static final int TICKS_PER_STEADY_POLL = 3;

  private int ticksUntilFullRound;

  void advanceTick() {
    ticksUntilFullRound = (ticksUntilFullRound + 1) % TICKS_PER_STEADY_POLL;
  }

  boolean isPollDue(ClusterView view, int brokerId) {
    PeerState peer = view.peers.get(brokerId);
    return ticksUntilFullRound == 0
        || view.brokers.size() <= ClusterConfig.REPLICA_COUNT
        || peer == null
        // Admission and readers follow the statistics of the shards' leaders.
        || !peer.response().sample().shards().isEmpty()
        || !isSteady(view, brokerId)
        || !isSteady(view, view.getSelfId());
  }

  private static boolean isSteady(ClusterView view, int brokerId) {
    PeerState state = view.peers.get(brokerId);
    Topology topology = view.topology;
    if (state == null || topology == null || !state.isReachable(view.nowNs)) {
      return false;
    }
    PollResponse response = state.response();
    return topology.equals(state.savedTopology())
        && response.incarnation().isClaimed()
        && response.moves().isEmpty()
        && response.recoverySteps().isEmpty()
        && response.sample().health().findIneligibilityReason().isEmpty()
        && response.sample().replicas().stream().allMatch(ReplicaReport::isCaughtUp);
  }
}
