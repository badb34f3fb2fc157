package dev.headstart.broker.cluster.core;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A maximum matching of groups to brokers that hold a replica, and so could lead them. Pure. */
final class LeaderMatching {
  private final Map<Integer, List<Integer>> replicaIdsByLeader = new HashMap<>();

  /** Each element of {@code groups} is one group's replicas. */
  LeaderMatching(List<List<Integer>> groups) {
    groups.forEach(this::addGroup);
  }

  boolean isLeader(int brokerId) {
    return replicaIdsByLeader.containsKey(brokerId);
  }

  /** Returns false if the group cannot have a leader of its own. */
  boolean addGroup(List<Integer> replicaIds) {
    return findAugmentingPath(replicaIds, new HashSet<>());
  }

  private boolean findAugmentingPath(List<Integer> replicaIds, Set<Integer> visitedIds) {
    for (int brokerId : replicaIds) {
      List<Integer> displaced = replicaIdsByLeader.get(brokerId);
      if (visitedIds.add(brokerId)
          && (displaced == null || findAugmentingPath(displaced, visitedIds))) {
        replicaIdsByLeader.put(brokerId, replicaIds);
        return true;
      }
    }
    return false;
  }
}
