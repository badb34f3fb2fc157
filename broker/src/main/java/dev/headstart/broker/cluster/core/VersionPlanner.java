package dev.headstart.broker.cluster.core;

import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.version.ClusterVersion;
import java.io.IOException;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the {@link ClusterVersion} in two steps. An operator's command makes a version required,
 * and any broker makes it active once every member has saved that. So a broker that is rolled back
 * at any moment either finds only formats that it knows, or refuses to start.
 */
final class VersionPlanner {
  private static final Logger LOG = LoggerFactory.getLogger(VersionPlanner.class);

  private VersionPlanner() {}

  /** Takes the first step, and returns the reply. */
  static ClusterAction requireVersion(
      ClusterEvent.VersionRequired request, TopologyTracker topology) {
    Topology current = topology.getCurrent();
    if (current == null) {
      return new ClusterAction.Reject(
          request.reply(), new IOException("this broker has not joined a cluster yet"));
    }
    try {
      topology.mergeTopology(current.withVersion(new ClusterVersion(0, request.version())));
      return new ClusterAction.Reply<>(request.reply(), true);
    } catch (InvalidInputException e) {
      return new ClusterAction.Reject(request.reply(), e);
    }
  }

  /** Returns the topology after the second step, if that is due. */
  static Optional<Topology> planActivation(ClusterView view) {
    Topology topology = view.topology;
    if (topology == null || topology.version().active() == topology.version().required()) {
      return Optional.empty();
    }
    int version = topology.version().required();
    for (Topology.Member member : topology.getCurrentMembers()) {
      PeerState peer = view.peers.get(member.address().id());
      if (peer == null
          || peer.savedTopology() == null
          || peer.savedTopology().version().required() < version) {
        return Optional.empty();
      }
    }
    LOG.info("Every broker has saved cluster version {}, which is now active", version);
    return Optional.of(topology.withVersion(ClusterVersion.of(version)));
  }
}
