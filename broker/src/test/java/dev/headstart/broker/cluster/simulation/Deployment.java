package dev.headstart.broker.cluster.simulation;

import java.util.List;

/**
 * The cluster that a {@link CoreSimulation} runs.
 *
 * @param hasZones whether broker {@code id} is in zone {@code id % 3}
 * @param replicaCount the first value of {@code cluster.replicas}
 */
record Deployment(
    int brokerCount, boolean hasLanes, boolean hasZones, int replicaCount, Change change) {
  static final int ZONE_COUNT = 3;

  /** What the operator changes during the faults. */
  enum Change {
    NONE,
    /** {@code cluster.replicas} alternates between 3 and 5. */
    RESIZE,
    /** The cluster forms with three brokers, grows to all of them, and shrinks to three. */
    GROWTH
  }

  static Deployment ofThreeReplicas(long seed, boolean hasLanes) {
    return new Deployment(3 + (int) (seed % 3), hasLanes, false, 3, Change.NONE);
  }

  String getZone(int brokerId) {
    return hasZones ? "zone-" + brokerId % ZONE_COUNT : null;
  }

  /** Returns how many brokers may be down, or may have lost data, at once. */
  int getFaultLimit() {
    return change == Change.RESIZE ? 1 : replicaCount / 2;
  }

  boolean hasMajorityInOneZone(List<Integer> voterIds) {
    return hasZones
        && voterIds.stream()
            .anyMatch(
                id ->
                    2
                            * voterIds.stream()
                                .filter(other -> getZone(other).equals(getZone(id)))
                                .count()
                        > voterIds.size());
  }
}
