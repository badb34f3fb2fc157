package dev.headstart.broker.cluster.simulation;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** A simulated Raft configuration. The two lists differ during joint consensus. */
record Voters(List<Integer> oldIds, List<Integer> newIds) {
  static final Voters NONE = of(List.of());
  static final Voters INITIAL = of(List.of(0, 1, 2));

  static Voters of(List<Integer> ids) {
    return new Voters(ids, ids);
  }

  boolean isJoint() {
    return !oldIds.equals(newIds);
  }

  List<Integer> getAllIds() {
    return isJoint() ? Stream.concat(oldIds.stream(), newIds.stream()).distinct().toList() : newIds;
  }

  boolean hasMajority(IntPredicate agrees) {
    return isMajority(oldIds, agrees) && isMajority(newIds, agrees);
  }

  private static boolean isMajority(List<Integer> ids, IntPredicate agrees) {
    int count = 0;
    for (int id : ids) {
      count += agrees.test(id) ? 1 : 0;
    }
    return count > ids.size() / 2;
  }
}
