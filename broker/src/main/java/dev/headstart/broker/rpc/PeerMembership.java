package dev.headstart.broker.rpc;

import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.net.Incarnation;
import dev.headstart.core.version.ClusterVersion;
import java.util.List;
import java.util.Set;

/**
 * This broker's identity, and the brokers that it connects to.
 *
 * @param clusterId empty until this broker has joined a cluster
 * @param latestIncarnations at most one for each broker id
 * @param brokers may include this broker
 * @param legacyMachineIds whether a detected machine id includes the host name
 * @param uninformedIds the brokers with which no Raft message passes, until they know {@code
 *     latestIncarnations}
 */
public record PeerMembership(
    String clusterId,
    Incarnation ownIncarnation,
    List<Incarnation> latestIncarnations,
    List<BrokerAddress> brokers,
    boolean legacyMachineIds,
    ClusterVersion version,
    Set<Integer> uninformedIds) {

  public PeerMembership(
      String clusterId,
      Incarnation ownIncarnation,
      List<Incarnation> latestIncarnations,
      List<BrokerAddress> brokers) {
    this(
        clusterId,
        ownIncarnation,
        latestIncarnations,
        brokers,
        false,
        ClusterVersion.UNKNOWN,
        Set.of());
  }

  boolean isLatest(Incarnation incarnation) {
    for (Incarnation latest : latestIncarnations) {
      if (latest.brokerId() == incarnation.brokerId()) {
        return latest.equals(incarnation);
      }
    }
    return !incarnation.isClaimed();
  }
}
