package dev.headstart.broker.cluster.topology;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.core.Json;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.io.DurableFiles;
import dev.headstart.core.net.Incarnation;
import dev.headstart.core.version.ClusterVersion;
import dev.headstart.core.version.VersionRange;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.GroupMembers;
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

    assertThat(TestSites.placeGroups(machineIds, shardCount, 0))
        .hasSize(shardCount + 1)
        .allSatisfy(
            placement ->
                assertThat(placement.replicaIds().stream().map(machineIds::get).distinct())
                    .hasSize(3));
  }

  @Test
  void refusesToFormOnTwoMachines() {
    assertThatThrownBy(() -> TestSites.placeGroups(Map.of(0, "a", 1, "a", 2, "b"), 3, 0))
        .hasMessageContaining("at least 3 machines");
  }

  @Test
  void refusesTheTopologyOfAnotherCluster() {
    Topology own = createCopy(new Random(1));
    assertThatThrownBy(
            () ->
                own.checkCompatible(
                    new Topology("other", own.members(), own.placements(), List.of())))
        .hasMessageContaining("different clusters");
  }

  @Test
  void refusesASecondRecoveryFromTheSameBackup() {
    Topology first =
        recoverAndContinue(
            new Recovery(1, 1_000_003, EntryPosition.NONE, Recovery.Origin.OPERATOR));
    Topology second =
        recoverAndContinue(
            new Recovery(2, 1_000_003, EntryPosition.NONE, Recovery.Origin.OPERATOR));
    assertThatThrownBy(() -> first.checkCompatible(second))
        .hasMessageContaining("different recoveries of control");
  }

  @Test
  void acceptsAnEarlierRecoveryThatNeverTookEffect() {
    Recovery interrupted = new Recovery(1, 1_000_003, EntryPosition.NONE, Recovery.Origin.OPERATOR);
    Recovery repeated = new Recovery(2, 2_000_003, EntryPosition.NONE, Recovery.Origin.OPERATOR);
    Topology crashed = createInitial().withRecovery(GroupId.CONTROL, interrupted);
    Topology running = recoverAndContinue(repeated);

    running.checkCompatible(crashed);
    assertThat(running.merge(crashed).getPlacement(GroupId.CONTROL).recoveries())
        .containsExactly(interrupted, repeated);
  }

  @Test
  void readsVersion2AndKeepsOnlyTheRecoveriesThatTookEffect(@TempDir Path directory)
      throws IOException {
    String json =
        """
        {"cluster_id":"c","members":[{"address":{"id":0,"host":"h","port":1},"state":"draining","version":2}],
         "placements":[
          {"group":{"kind":"control","index":0},"replica_ids":[0,1,2],"version":{"term":3,"index":7},
           "recovery":{"term":0,"last_entry":{"term":0,"index":-1},"survivor_ids":[]}},
          {"group":{"kind":"shard","index":0},"replica_ids":[0,1,3],"version":{"term":1000003,"index":6},
           "recovery":{"term":2000003,"last_entry":{"term":1000003,"index":9},"survivor_ids":[1],
            "previous":{"term":1000002,"last_entry":{"term":1,"index":5},"survivor_ids":[2]}}}],
         "incarnations":[{"broker_id":0,"generation":4,"nonce":-5}]}
        """;
    Path file = directory.resolve("topology");
    DurableFiles.write(file, 2, json.getBytes(UTF_8));
    Topology expected =
        new Topology(
            "c",
            List.of(
                new Topology.Member(
                    new BrokerAddress(0, "h", 1), Topology.MemberState.DRAINING, 2)),
            List.of(
                new Topology.Placement(
                    GroupId.CONTROL, List.of(0, 1, 2), new EntryPosition(3, 7), List.of()),
                new Topology.Placement(
                    GroupId.ofShard(0),
                    List.of(0, 1, 3),
                    new EntryPosition(1_000_003, 6),
                    List.of(
                        new Recovery(
                            0,
                            1_000_002,
                            new EntryPosition(1, 5),
                            Recovery.Origin.EARLIER_RELEASE)))),
            List.of(new Incarnation(0, 4, -5)),
            List.of(),
            RestoreState.NONE,
            true,
            ClusterVersion.of(VersionRange.MIGRATED_DATA_VERSION));

    assertThat(TopologyFile.readTopology(file)).contains(expected);
    TopologyFile.writeTopology(file, expected);
    assertThat(TopologyFile.readTopology(file)).contains(expected);
  }

  private static Topology createInitial() {
    return new Topology(
        "cluster",
        List.of(),
        TestSites.placeGroups(Map.of(0, "a", 1, "b", 2, "c"), 1, 0),
        List.of());
  }

  private static Topology recoverAndContinue(Recovery recovery) {
    GroupMembers voters =
        new GroupMembers(new EntryPosition(recovery.term() + 1, 0), List.of(0, 1, 2), List.of());
    return createInitial()
        .withRecovery(GroupId.CONTROL, recovery)
        .withVoters(GroupId.CONTROL, voters);
  }

  /** A placement's members follow from its version, as they follow from one committed entry. */
  private static Topology createCopy(Random random) {
    Topology topology = createInitial();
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
              .withVoters(
                  group,
                  new GroupMembers(
                      new EntryPosition(1, index), List.of(0, 1, 2 + index), List.of()))
              .withRecovery(
                  group,
                  new Recovery(
                      random.nextInt(2),
                      random.nextInt(3),
                      new EntryPosition(1, random.nextInt(2)),
                      Recovery.Origin.OPERATOR));
    }
    return topology;
  }
}
