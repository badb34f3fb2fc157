package dev.headstart.replication.replica;

import dev.headstart.replication.GroupId;
import java.util.List;
import java.util.Map;

/** What a replica needs to know of the cluster. Thread-safe; no method blocks. */
public interface GroupDirectory {
  /** Returns the latest committed members that this broker has heard of. */
  List<Integer> getReplicaIds(GroupId group);

  /** Returns, by broker id, the other reachable replicas whose files this one may copy. */
  Map<Integer, ReplicaReport> getPeerReports(GroupId group);

  /** Returns false if another replica is fitter, so that the broker would hand over again. */
  boolean isFitToLead(GroupId group, int brokerId);

  /** True if this broker's disk is low, and the group has a majority without its replica. */
  boolean keepsDiskReserve(GroupId group);

  /** Returns the free space below which the replica of {@code group} takes no entries. */
  default long getDiskReserveBytes(GroupId group) {
    return keepsDiskReserve(group) ? DiskSpace.RESERVE_BYTES : DiskSpace.MIN_FREE_BYTES;
  }
}
