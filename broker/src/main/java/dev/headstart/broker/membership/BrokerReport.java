package dev.headstart.broker.membership;

import dev.headstart.broker.replication.GroupId;
import dev.headstart.broker.replication.replica.ReplicaReport;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a broker tells the others about itself. It is created for each request, never cached.
 *
 * @param topology null until the broker has joined a cluster
 * @param acceptsLeadership false while the broker shuts down, and after it was found slow
 * @param highestEpoch the highest controller epoch that the broker or its agents have seen
 */
record BrokerReport(
    int brokerId,
    String machineId,
    @Nullable Topology topology,
    boolean acceptsLeadership,
    long highestEpoch,
    List<ReplicaReport> replicas) {
  Optional<ReplicaReport> findReplica(GroupId group) {
    for (ReplicaReport replica : replicas) {
      if (replica.group().equals(group)) {
        return Optional.of(replica);
      }
    }
    return Optional.empty();
  }
}
