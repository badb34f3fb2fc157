package dev.headstart.broker.cluster;

import static dev.headstart.broker.cluster.TimelineRoute.computeId;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.cluster.topology.Recovery;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupId;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TimelineRouteTest {
  private static final GroupId SHARD = GroupId.ofShard(0);
  private static final Topology TOPOLOGY = createTopology("first");

  @Test
  void differsForAnotherClusterAndForEachRecoveryOfAShard() {
    assertThat(
            Stream.of(
                    TOPOLOGY,
                    createTopology("second"),
                    TOPOLOGY.withRecovery(
                        SHARD, new Recovery(1, 5, EntryPosition.NONE, Recovery.Origin.OPERATOR)),
                    TOPOLOGY.withRecovery(
                        SHARD, new Recovery(2, 5, EntryPosition.NONE, Recovery.Origin.OPERATOR)))
                .map(TimelineRoute::computeId))
        .doesNotHaveDuplicates();
  }

  @Test
  void ignoresARecoveryOfTheControlGroup() {
    assertThat(
            computeId(
                TOPOLOGY.withRecovery(
                    GroupId.CONTROL,
                    new Recovery(1, 5, EntryPosition.NONE, Recovery.Origin.OPERATOR))))
        .isEqualTo(computeId(TOPOLOGY));
  }

  @Test
  void listsNoLossForARecoveryOfAnEarlierRelease() {
    Topology topology =
        TOPOLOGY
            .withRecovery(
                SHARD, new Recovery(1, 5, EntryPosition.NONE, Recovery.Origin.EARLIER_RELEASE))
            .withRecovery(SHARD, new Recovery(2, 9, EntryPosition.NONE, Recovery.Origin.OPERATOR));

    assertThat(Timelines.listLossIds(topology, 0)).containsExactly(2L);
  }

  private static Topology createTopology(String clusterId) {
    return new Topology(
        clusterId,
        List.of(),
        Stream.of(GroupId.CONTROL, SHARD)
            .map(
                group ->
                    new Topology.Placement(group, List.of(0, 1, 2), EntryPosition.NONE, List.of()))
            .toList(),
        List.of());
  }
}
