package dev.headstart.broker;

import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.net.MessageHandlers;
import dev.headstart.core.net.Transport;
import dev.headstart.replication.peer.ClusterHandlers;
import dev.headstart.replication.peer.ClusterScope;
import io.micrometer.core.instrument.MeterRegistry;

/**
 * What every subsystem of one broker shares.
 *
 * @param address this broker's own address
 * @param handlers the handlers of this broker's internal port
 */
public record BrokerContext(
    HeadstartConfig config,
    BrokerAddress address,
    Transport transport,
    MessageHandlers handlers,
    ClusterScope cluster,
    MeterRegistry meters) {
  /** Returns the handlers of the internal port's messages from other brokers. */
  public ClusterHandlers getClusterHandlers() {
    return cluster.restrictHandlers(handlers);
  }
}
