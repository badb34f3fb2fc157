package dev.headstart.broker.cluster.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.cluster.disk.DiskRecord;
import dev.headstart.broker.cluster.disk.PromiseTable;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.config.ClusterConfig;
import dev.headstart.core.config.ReplicationConfig;
import dev.headstart.core.net.Incarnation;
import dev.headstart.core.version.VersionRange;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ClusterCoreTest {
  private final Topology topology = new ViewBuilder(3, 1).topology;
  private final List<BrokerAddress> addresses =
      topology.members().stream().map(Topology.Member::address).toList();
  private final ClusterCore core =
      new ClusterCore(
          new ClusterConfig(addresses, Optional.of(1), Optional.empty(), 3, false, false),
          ReplicationConfig.DEFAULTS,
          addresses.get(0),
          VersionRange.getSupported(),
          topology,
          DiskRecord.NONE,
          PromiseTable.Inheritance.NONE,
          new Random(1),
          0);

  @Test
  void supersededProcessClaimsItsIdAgainOnlyOnceAMajorityPollsIt() {
    assertThat(receivePoll(1, topology).isClaimed()).isTrue();
    Topology superseding = topology.withIncarnation(new Incarnation(0, 5, 0));
    for (int index = 0; index < 10; index++) {
      assertThat(receivePoll(1, superseding).isClaimed()).isFalse();
    }
    assertThat(receivePoll(2, superseding).generation()).isEqualTo(6);
  }

  private Incarnation receivePoll(int senderId, Topology known) {
    core.handleEvent(
        new ClusterEvent.PollReceived(
            new Poll(addresses.get(senderId), known, false), new CompletableFuture<>()),
        0);
    return core.getView().incarnation;
  }
}
