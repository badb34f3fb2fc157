package dev.headstart.simulator.policy;

import dev.headstart.simulator.cluster.ClusterMetrics;

/** The algorithm of a baseline: how many workers should be hot or becoming hot. */
interface ReplicaRule {
  /**
   * The replicas at one instant.
   *
   * @param requestedCount the previous answer, within the minimum and maximum
   * @param readyCount the replicas that are scoring
   */
  record Replicas(int requestedCount, int readyCount) {}

  /** Returns the replicas that the rule settles on at the opening rate; the caller rounds up. */
  double getOpeningReplicas();

  /** Returns the replicas to run; called after every control interval. The caller rounds up. */
  double chooseReplicas(ClusterMetrics metrics, Replicas replicas, long nowMs);
}
