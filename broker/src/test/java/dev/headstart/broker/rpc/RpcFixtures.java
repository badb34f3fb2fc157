package dev.headstart.broker.rpc;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.net.Incarnation;
import dev.headstart.core.version.ClusterVersion;
import dev.headstart.core.version.VersionRange;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** Creates {@link PeerRpc}s on loopback. */
public final class RpcFixtures {
  private RpcFixtures() {}

  /** Listens on free ports below those of the test clusters and the ephemeral range. */
  public static PeerRpc startRpc(HeadstartConfig config, int brokerId) {
    for (int attempt = 1; ; attempt++) {
      int port = ThreadLocalRandom.current().nextInt(17_000, 19_900);
      PeerRpc rpc = new PeerRpc(config, new BrokerAddress(brokerId, "127.0.0.1", port));
      try {
        rpc.listen();
        return rpc;
      } catch (InvalidInputException e) {
        rpc.close();
        if (attempt == 100) {
          throw e;
        }
      }
    }
  }

  /** Gives {@code rpc} a cluster id and the addresses of {@code brokers}. */
  public static void joinCluster(PeerRpc rpc, String clusterId, PeerRpc... brokers) {
    rpc.updateMembership(
        new PeerMembership(
            clusterId,
            Incarnation.createUnclaimed(rpc.getAddress().id()),
            List.of(),
            Stream.of(brokers).map(PeerRpc::getAddress).toList(),
            /* legacyMachineIds= */ false,
            ClusterVersion.of(VersionRange.getSupported().max()),
            Set.of()));
  }
}
