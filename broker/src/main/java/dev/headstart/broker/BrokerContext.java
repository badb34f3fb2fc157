package dev.headstart.broker;

import dev.headstart.broker.rpc.PeerRpc;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.Tenants;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.atomic.AtomicReference;

/**
 * What every subsystem of one broker shares.
 *
 * @param tenants those in force; only the control plane sets them
 */
public record BrokerContext(
    HeadstartConfig config, PeerRpc rpc, MeterRegistry meters, AtomicReference<Tenants> tenants) {
  public BrokerContext(HeadstartConfig config, PeerRpc rpc, MeterRegistry meters) {
    this(config, rpc, meters, new AtomicReference<>(Tenants.of(config.tenants())));
  }

  /** Returns the cluster version whose formats this broker may write and send. Thread-safe. */
  public int getClusterVersion() {
    return rpc.getMembership().version().getWrittenVersion();
  }

  /** Returns this broker's own address. */
  public BrokerAddress address() {
    return rpc.getAddress();
  }
}
