package dev.headstart.broker;

import dev.headstart.broker.rpc.PeerRpc;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.config.HeadstartConfig;
import io.micrometer.core.instrument.MeterRegistry;

/** What every subsystem of one broker shares. */
public record BrokerContext(HeadstartConfig config, PeerRpc rpc, MeterRegistry meters) {
  /** Returns this broker's own address. */
  public BrokerAddress address() {
    return rpc.getAddress();
  }
}
