package dev.headstart.broker.cluster.core;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.cluster.topology.InitialPlacement;
import dev.headstart.broker.cluster.topology.Site;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.core.config.ReplicationConfig;
import dev.headstart.core.membership.ClusterLayout;
import dev.headstart.core.membership.ClusterLayout.GroupView;
import dev.headstart.core.membership.MoveProgress;
import dev.headstart.core.membership.ZoneSpread;
import dev.headstart.core.net.Incarnation;
import dev.headstart.replication.GroupId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Zones, growth and five replicas, as the planners see them. */
class PlacementTest {
  private static final GroupId SHARD = GroupId.ofShard(0);

  private ViewBuilder cluster;

  @Property(seed = "31", tries = 300)
  void aNewClusterIsSpreadWheneverItCanBe(@ForAll long seed, @ForAll boolean hasFiveReplicas) {
    Random random = new Random(seed);
    int replicaCount = hasFiveReplicas ? 5 : 3;
    createCluster(drawZones(random, replicaCount + random.nextInt(8)), 1);
    ClusterLayout layout = describeLayout();
    Map<Integer, Site> sites = new TreeMap<>();
    layout
        .brokers()
        .forEach(broker -> sites.put(broker.id(), new Site(broker.machineId(), broker.zone())));

    for (Topology.Placement placement : InitialPlacement.placeGroups(sites, replicaCount, 3, 12)) {
      assertThat(placement.replicaIds()).hasSize(replicaCount);
      assertThat(layout.computeZoneExcess(placement.replicaIds()) == 0)
          .isEqualTo(ZoneSpread.canSpread(layout.brokers(), replicaCount));
    }
  }

  @Property(seed = "32", tries = 200)
  void movesSpreadEveryGroupAndKeepItSpreadThroughDrainsAndResizes(@ForAll long seed) {
    Random random = new Random(seed);
    createCluster(
        drawZones(random, 3) + "aabbcc" + drawZones(random, random.nextInt(4)),
        1 + random.nextInt(4));
    for (int replicaCount : List.of(3, 5, 3)) {
      cluster.brokers.forEach(broker -> broker.replicaCount = replicaCount);
      cluster.setMemberState(random.nextInt(3), Topology.MemberState.DRAINING);
      List<Move> forecast =
          new MoveForecast(cluster.buildView(0), ReplicationConfig.DEFAULTS).listMoves();

      assertThat(applyAllMoves()).isEqualTo(forecast);
      ClusterLayout layout = describeLayout();
      assertThat(layout.groups())
          .allSatisfy(
              group -> {
                assertThat(group.getReplicaIds())
                    .hasSize(replicaCount)
                    .noneMatch(id -> layout.findBroker(id).orElseThrow().draining());
                assertThat(layout.computeZoneExcess(group.getReplicaIds())).isZero();
              });
    }
  }

  @Test
  void aLostZonesReplicaMovesOnlyToAnotherZoneWithoutOne() {
    createCluster("abcabd-", 1);
    cluster.topology = cluster.topology.withZone(2, "c");
    cluster.brokers.get(2).silenceNs = ViewBuilder.HOUR_NS;
    assertThat(planMove(true)).map(Move::toId).contains(5);

    cluster.brokers.get(5).zone = "b";
    assertThat(planMove(true)).isEmpty();
  }

  @Test
  void aForcedMoveReplacesTheReplicaInTheTargetsZone() throws IOException {
    createCluster("abcabc", 1);
    MovePlanner planner = new MovePlanner(cluster.buildView(0), ReplicationConfig.DEFAULTS);

    assertThat(planner.planForcedMove(0, 4)).map(Move::fromId).contains(1);
    assertThat(planner.planForcedMove(0, 5)).map(Move::fromId).contains(2);
    assertThat(planner.planForcedMove(0, 3))
        .as("the leader is in that zone")
        .map(Move::kind)
        .contains(Move.Kind.LEADERSHIP);
  }

  @Test
  void twoZonesShareAGroupThatOneHeld() {
    createCluster("aaab", 1);
    applyAllMoves();
    assertThat(describeLayout().getGroupsOn(3)).hasSize(2);
  }

  @Test
  void aGroupIsResizedOnlyOnceAllBrokersAgreeAndOutsideBursts() {
    createCluster("abcab", 1);
    cluster.placeGroup(GroupId.CONTROL, 2, List.of(2, 3, 4));
    cluster.brokers.subList(0, 4).forEach(broker -> broker.replicaCount = 5);
    assertThat(planMove(false)).isEmpty();
    cluster.brokers.get(4).silenceNs = SECONDS.toNanos(5);
    assertThat(planMove(false)).as("while the last one restarts").isEmpty();

    cluster.brokers.get(4).silenceNs = 0;
    cluster.brokers.get(4).replicaCount = 5;
    assertThat(planMove(true)).isEmpty();
    assertThat(planMove(false)).map(Move::toIds).contains(List.of(0, 1));
  }

  @Test
  void fiveVotersReplaceTwoLostBrokersOrShrinkWithoutThem() {
    for (int brokerCount : List.of(7, 5)) {
      createCluster("-".repeat(brokerCount), 1);
      List.of(GroupId.CONTROL, SHARD)
          .forEach(group -> cluster.placeGroup(group, 0, List.of(0, 1, 2, 3, 4)));
      cluster.brokers.forEach(broker -> broker.replicaCount = brokerCount == 7 ? 5 : 3);
      cluster.brokers.subList(1, 3).forEach(broker -> broker.silenceNs = ViewBuilder.HOUR_NS);

      applyAllMoves();
      assertThat(cluster.buildView(0).getReplicaIds(SHARD))
          .isEqualTo(brokerCount == 7 ? List.of(0, 3, 4, 5, 6) : List.of(0, 3, 4));
    }
  }

  @Test
  void addedBrokersGetNewLanesInsteadOfCopies() {
    createCluster("abcabc", 1);
    cluster.brokers.forEach(broker -> broker.laneCount = 6);
    cluster.brokers.get(5).reachableForNs = SECONDS.toNanos(10);

    assertThat(planMove(false)).isEmpty();
    MoveProgress progress = computeProgress();
    assertThat(progress.lanesToAdd()).isEqualTo(6);
    assertThat(progress.remainingMs()).as("broker 5 is stable in 20 s").isBetween(20_000L, 25_000L);
  }

  @Test
  void anEndlessAlertDelaysADrainOnlyForTheLimit() {
    createCluster("abcb", 1);
    cluster.brokers.forEach(broker -> broker.burstExpected = true);
    cluster.setMemberState(1, Topology.MemberState.DRAINING);
    List<ClusterAction> actions = new ArrayList<>();
    MoveCoordinator coordinator = new MoveCoordinator(ReplicationConfig.DEFAULTS, actions::add, 0);

    for (;
        actions.isEmpty() && cluster.nowNs < SECONDS.toNanos(600);
        cluster.nowNs += SECONDS.toNanos(1)) {
      ClusterView view = cluster.buildView(0);
      coordinator.advanceMoves(view, view.findSample(0).orElseThrow());
    }

    assertThat(cluster.nowNs).isEqualTo(SECONDS.toNanos(61));
    assertThat(coordinator.listMoves()).map(Move::toId).containsExactly(3);
  }

  @Test
  void leadersAreNotBalancedOntoABrokerThatWasSilentThroughAnElection() {
    createCluster("abc", 3);
    cluster.placeGroup(GroupId.ofShard(2), 1, List.of(0, 1, 2));
    assertThat(planMove(false)).map(Move::toId).contains(2);

    cluster.brokers.get(2).silenceNs = 400_000_000;
    cluster.brokers.get(1).leaderAgeMs = 100;
    cluster.placeGroup(GroupId.ofShard(2), 1, List.of(0, 1, 2));
    assertThat(planMove(false)).isEmpty();
  }

  @Test
  void progressCountsWhatADrainHasYetToCopy() {
    createCluster("abca", 1);
    cluster.placeGroup(GroupId.CONTROL, 1, List.of(1, 2, 3));
    assertThat(computeProgress().isComplete()).isTrue();

    cluster.setMemberState(0, Topology.MemberState.DRAINING);
    cluster.brokers.get(0).burstExpected = true;
    assertThat(computeProgress())
        .isEqualTo(new MoveProgress(1, 600_000_000, 1, 0, 0, 0, 7700, true));
  }

  @Test
  void fiveVotersExcludeAnUnreachableBrokerThatHasMissedAClaim() {
    createCluster("-----", 1);
    cluster.brokers.get(4).silenceNs = SECONDS.toNanos(5);
    cluster.brokers.get(4).reportedTopology = cluster.topology;
    cluster.topology = cluster.topology.withIncarnation(new Incarnation(1, 2, 0));
    assertThat(cluster.buildView(0).findUninformedIds()).as("three voters").isEmpty();

    cluster.placeGroup(SHARD, 0, List.of(0, 1, 2, 3, 4));
    assertThat(cluster.buildView(0).getMembership().uninformedIds()).containsExactly(4);
    cluster.brokers.get(4).reportedTopology = null;
    assertThat(cluster.buildView(0).findUninformedIds()).isEmpty();
  }

  /** Each letter is one broker's zone, and a hyphen is none. */
  private void createCluster(String zones, int shardCount) {
    cluster = new ViewBuilder(zones.length(), shardCount);
    for (int id = 0; id < zones.length(); id++) {
      cluster.brokers.get(id).zone = zones.charAt(id) == '-' ? null : zones.substring(id, id + 1);
    }
  }

  private static String drawZones(Random random, int count) {
    return random.ints(count, 'a', 'e').mapToObj(Character::toString).collect(Collectors.joining());
  }

  private ClusterLayout describeLayout() {
    return cluster.buildView(0).describeLayout();
  }

  private MoveProgress computeProgress() {
    return new MoveForecast(cluster.buildView(0), ReplicationConfig.DEFAULTS)
        .computeProgress((group, id) -> id == 3 ? 400_000_000 : 1_000_000_000);
  }

  private Optional<Move> planMove(boolean burstExpected) {
    return new MovePlanner(cluster.buildView(0), ReplicationConfig.DEFAULTS)
        .planMove(burstExpected);
  }

  private List<Move> applyAllMoves() {
    List<Move> moves = new ArrayList<>();
    for (Optional<Move> next = planMove(false); next.isPresent(); next = planMove(false)) {
      Move move = next.get();
      moves.add(move);
      assertThat(moves).hasSizeLessThan(60);
      ClusterLayout layout = describeLayout();
      GroupView group = layout.findGroup(move.group().toString()).orElseThrow();
      List<Integer> oldIds = group.getReplicaIds();
      List<Integer> newIds = move.changesVoters() ? move.applyTo(oldIds).orElseThrow() : oldIds;
      if (layout.computeZoneExcess(oldIds) == 0) {
        assertThat(layout.computeZoneExcess(newIds)).as("%s", move).isZero();
      }
      cluster.placeGroup(
          move.group(), move.changesVoters() ? group.leaderId() : move.toId(), newIds);
    }
    return moves;
  }
}
