package dev.headstart.broker.cluster.core;

import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.core.config.BrokerAddress;
import org.jspecify.annotations.Nullable;

/**
 * The request with which a broker asks another for its state, and offers its own topology.
 *
 * @param topology null until the sender has joined a cluster
 * @param rejoining whether a replica of the sender needs the receiver's evidence on old disks
 */
public record Poll(BrokerAddress sender, @Nullable Topology topology, boolean rejoining) {
  public Poll withTopology(@Nullable Topology newTopology) {
    return new Poll(sender, newTopology, rejoining);
  }
}
