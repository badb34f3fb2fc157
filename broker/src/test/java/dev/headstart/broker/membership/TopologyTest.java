package dev.headstart.broker.membership;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.core.Json;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.net.Incarnation;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.replica.Recovery;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TopologyTest {
  @Property(seed = "17", tries = 300)
  void copiesConvergeInAnyMergeOrder(@ForAll long seed) {
    Random random = new Random(seed);
    Topology first = createCopy(random);
    Topology second = createCopy(random);
    Topology third = createCopy(random);

    assertThat(first.merge(second)).isEqualTo(second.merge(first));
    assertThat(first.merge(second).merge(third)).isEqualTo(first.merge(second.merge(third)));
    assertThat(first.merge(Json.decode(Json.encode(first), Topology.class))).isEqualTo(first);
  }

  @Property(seed = "18", tries = 200)
  void initialReplicasNeverShareAMachine(
      @ForAll @IntRange(min = 3, max = 6) int machineCount,
      @ForAll @IntRange(max = 4) int extraBrokerCount,
      @ForAll @IntRange(min = 1, max = 12) int shardCount) {
    Map<Integer, String> machineIds =
        IntStream.range(0, machineCount + extraBrokerCount)
            .boxed()
            .collect(Collectors.toMap(id -> id, id -> "machine-" + id % machineCount));

    assertThat(InitialPlacement.placeGroups(machineIds, shardCount))
        .hasSize(shardCount + 1)
        .allSatisfy(
            placement ->
                assertThat(placement.replicaIds().stream().map(machineIds::get).distinct())
                    .hasSize(3));
  }

  @Test
  void refusesToFormOnTwoMachines() {
    assertThatThrownBy(() -> InitialPlacement.placeGroups(Map.of(0, "a", 1, "a", 2, "b"), 3))
        .hasMessageContaining("at least 3 machines");
  }

  @Test
  void refusesTheTopologyOfAnotherCluster(@TempDir Path directory) throws IOException {
    Topology own = createCopy(new Random(1));
    TopologyStore store = new TopologyStore(directory.resolve("topology"), 1);
    store.merge(own);

    assertThatThrownBy(
            () -> store.merge(new Topology("other", own.members(), own.placements(), List.of())))
        .hasMessageContaining("different clusters");
    assertThat(store.get()).contains(own);
  }

  @Test
  void readsARecoveryThatWasStoredWithoutItsPredecessor() {
    String json = "{\"term\":9,\"last_entry\":{\"term\":1,\"index\":5},\"survivor_ids\":[2]}";
    assertThat(Json.decode(json.getBytes(UTF_8), Recovery.class))
        .isEqualTo(new Recovery(9, new EntryPosition(1, 5), List.of(2), null));
  }

  /** A placement's members follow from its version, as they follow from one committed entry. */
  private static Topology createCopy(Random random) {
    Topology topology =
        new Topology(
            "cluster",
            List.of(),
            InitialPlacement.placeGroups(Map.of(0, "a", 1, "b", 2, "c"), 1),
            List.of());
    for (int change = 0; change < 6; change++) {
      int index = random.nextInt(5);
      GroupId group = random.nextBoolean() ? GroupId.CONTROL : GroupId.ofShard(0);
      topology =
          topology
              .withIncarnation(
                  new Incarnation(random.nextInt(3), 1 + random.nextInt(2), random.nextInt(2)))
              .withMember(
                  new BrokerAddress(random.nextInt(3), "host", 1 + random.nextInt(2)),
                  List.of(Topology.MemberState.values()).get(random.nextInt(3)))
              .withPlacement(
                  new Topology.Placement(
                      group, List.of(0, 1, 2 + index), new EntryPosition(1, index), Recovery.NONE))
              .withRecovery(
                  group,
                  new Recovery(
                      random.nextInt(3),
                      new EntryPosition(1, random.nextInt(2)),
                      List.of(random.nextInt(2)),
                      null));
    }
    return topology;
  }
}
