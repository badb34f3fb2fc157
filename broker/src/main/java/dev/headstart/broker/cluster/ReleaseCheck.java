package dev.headstart.broker.cluster;

import dev.headstart.broker.cluster.topology.TopologyFile;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.net.Transport;
import dev.headstart.core.net.VersionProbe;
import dev.headstart.core.version.VersionRange;
import java.io.IOException;

/** Refuses a broker whose release is too old or too new, before it changes any file. */
public final class ReleaseCheck {
  private ReleaseCheck() {}

  /** Checks the data directory, and then asks the other brokers. Blocks. */
  public static void requireSupportedCluster(HeadstartConfig config, int brokerId)
      throws IOException {
    TopologyFile.readTopology(ShardCountAdoption.getTopologyFile(config))
        .ifPresent(
            saved -> saved.version().requireSupport("this broker", VersionRange.getSupported()));
    VersionProbe.requireAcceptance(
        Transport.createForBroker(config.security(), 1),
        config.cluster().brokers().stream().filter(broker -> broker.id() != brokerId).toList());
  }
}
