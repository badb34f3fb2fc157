package dev.headstart.broker.cluster.core;

import dev.headstart.broker.cluster.core.BrokerHealth.DiskState;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.replica.ReplicaReport;
import java.util.List;

/** Decides whether a replica stops short of filling its broker's disk. */
public final class DiskReserve {
  private DiskReserve() {}

  /**
   * True for a shard or lane on a broker below {@code storage.min_free_disk}, while all its other
   * replicas are caught up and above it. The reserve remains for the control group, for votes, and
   * for the case that one of them fails.
   */
  public static boolean appliesTo(ClusterView view, GroupId group) {
    List<Integer> peerIds =
        view.getReplicaIds(group).stream().filter(id -> id != view.getSelfId()).toList();
    return group.kind() != GroupId.Kind.CONTROL
        && hasDiskState(view, view.getSelfId(), DiskState.FULL)
        && peerIds.size() >= 2
        && peerIds.stream()
            .allMatch(
                id ->
                    hasDiskState(view, id, DiskState.WRITABLE)
                        && view.findReplica(id, group)
                            .filter(ReplicaReport::isCaughtUp)
                            .isPresent());
  }

  private static boolean hasDiskState(ClusterView view, int brokerId, DiskState state) {
    return view.findSample(brokerId).filter(sample -> sample.health().disk() == state).isPresent();
  }
}
