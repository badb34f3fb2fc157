package dev.headstart.broker.cluster.core;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.broker.cluster.topology.Topology.MemberState;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.config.ClusterConfig;
import dev.headstart.core.version.VersionRange;
import dev.headstart.replication.GroupId;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Brokers 0 to 2 hold every replica, and brokers 3 to 11 are drained. */
class MemberCommandTest {
  private final ViewBuilder cluster = new ViewBuilder(12, 1);

  @BeforeEach
  void drainAddedBrokers() {
    IntStream.range(3, 12).forEach(id -> cluster.setMemberState(id, MemberState.DRAINING));
  }

  @Test
  void removesADrainedBrokerAfterAllDrainedOnesHaveStopped() throws IOException {
    stopBrokers(3, 12);
    changeMember(0, 3, MemberState.REMOVED);
    assertThat(cluster.topology.findMember(3).orElseThrow().state()).isEqualTo(MemberState.REMOVED);
  }

  @Test
  void aMinorityNeedsEveryActiveBroker() {
    cluster.setMemberState(11, MemberState.ACTIVE);
    stopBrokers(3, 12);
    assertThatThrownBy(() -> changeMember(0, 3, MemberState.REMOVED))
        .hasMessageContaining("only [0, 1, 2] saved");
  }

  @Test
  void aMinorityNeedsEveryBrokerWithAReplica() {
    cluster.placeGroup(GroupId.ofShard(0), 0, List.of(0, 1, 11));
    stopBrokers(3, 12);
    assertThatThrownBy(() -> changeMember(0, 3, MemberState.REMOVED))
        .hasMessageContaining("only [0, 1, 2] saved");
  }

  @Test
  void aMajorityOfDrainedBrokersChangesNothing() {
    stopBrokers(0, 3);
    assertThatThrownBy(() -> changeMember(3, 4, MemberState.ACTIVE))
        .hasMessageContaining("only [3, 4, 5, 6, 7, 8, 9, 10, 11] saved");
  }

  private void stopBrokers(int fromId, int toId) {
    cluster.brokers.subList(fromId, toId).forEach(broker -> broker.silenceNs = ViewBuilder.HOUR_NS);
  }

  private void changeMember(int selfId, int brokerId, MemberState state) throws IOException {
    BrokerAddress address =
        state == MemberState.ACTIVE
            ? cluster.topology.findMember(brokerId).orElseThrow().address()
            : null;
    MemberCommand command =
        new MemberCommand(
            new ClusterEvent.MemberChangeRequested(
                brokerId, address, state, new CompletableFuture<>()));
    TopologyTracker tracker =
        new TopologyTracker(
            ClusterConfig.DEFAULTS, VersionRange.getSupported(), cluster.topology, action -> {});
    while (command.advanceCommand(cluster.buildView(selfId), tracker).isEmpty()) {
      cluster.topology = tracker.getCurrent();
      cluster.nowNs += SECONDS.toNanos(1);
    }
  }
}
