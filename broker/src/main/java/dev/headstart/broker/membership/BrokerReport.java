package dev.headstart.broker.membership;

import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.net.Incarnation;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.replica.ReplicaReport;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a broker tells the others about itself. It is created for each request, never cached.
 *
 * @param topology null until the broker has joined a cluster
 * @param acceptsLeadership false while the broker shuts down, and after it was found slow
 * @param highestEpoch the highest controller epoch that the broker or its agents have seen
 * @param acceptedAddresses the one address that the broker accepts for each peer that has polled it
 * @param incarnation that of the reporting process
 * @param savedIncarnations those in the topology on the broker's disk
 */
record BrokerReport(
    int brokerId,
    String machineId,
    @Nullable Topology topology,
    boolean acceptsLeadership,
    long highestEpoch,
    List<ReplicaReport> replicas,
    List<BrokerAddress> acceptedAddresses,
    Incarnation incarnation,
    List<Incarnation> savedIncarnations) {
  /** Returns the other address, if any, that this broker accepts for the id of {@code peer}. */
  Optional<BrokerAddress> findConflictingAddress(BrokerAddress peer) {
    return acceptedAddresses.stream()
        .filter(address -> address.id() == peer.id() && !address.equals(peer))
        .findFirst();
  }

  Optional<ReplicaReport> findReplica(GroupId group) {
    for (ReplicaReport replica : replicas) {
      if (replica.group().equals(group)) {
        return Optional.of(replica);
      }
    }
    return Optional.empty();
  }
}
