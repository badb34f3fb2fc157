package dev.headstart.simulator.policy;

import dev.headstart.simulator.cluster.ClusterMetrics;
import dev.headstart.simulator.traffic.Interval;

/** The algorithm of a baseline: how many workers should be hot or becoming hot. */
interface ReplicaRule {
  /** The share of a replica's capacity that a reactive rule aims to use. */
  Parameter TARGET_UTILIZATION =
      Parameter.ofValues("target_utilization", 0.1, 0.12, 0.15, 0.2, 0.3, 0.4, 0.55, 0.7, 0.85);

  /**
   * The replicas at one instant.
   *
   * @param requestedCount the previous answer, within the minimum and maximum
   * @param readyCount the replicas that are scoring
   */
  record Replicas(int requestedCount, int readyCount) {}

  /** Returns the replicas that the rule settles on at the opening rate; the caller rounds up. */
  double getOpeningReplicas();

  /** Receives the traffic of each match, before {@link #chooseReplicas}. */
  default void observeInterval(Interval interval) {}

  /** Returns the replicas to run; called after every control interval. The caller rounds up. */
  double chooseReplicas(ClusterMetrics metrics, Replicas replicas, long nowMs);
}
