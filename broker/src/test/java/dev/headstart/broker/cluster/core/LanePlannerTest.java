package dev.headstart.broker.cluster.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.cluster.topology.Lane;
import dev.headstart.broker.cluster.topology.Recovery;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.core.config.ClusterConfig;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.ReplicationConfig;
import dev.headstart.core.control.Readiness;
import dev.headstart.core.membership.LaneStatus;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LanePlannerTest {
  private static final Duration STABLE_TIME = Duration.ofSeconds(30);

  private ViewBuilder cluster = new ViewBuilder(6, 1);

  @Test
  void addsLanesOneAtATimeOnTheLeastLoadedBrokers() {
    assertThat(planChange(0, 2).orElseThrow().lanes())
        .containsExactly(new Lane(0, LaneStatus.PROPOSED, List.of(3, 4, 5)));
    assertThat(planChange(0, 2).orElseThrow().getPlacement(GroupId.ofLane(0)).replicaIds())
        .isEmpty();
    assertThat(planChange(1, 2)).as("only the first member plans").isEmpty();

    applyChanges(2);

    assertThat(cluster.topology.listLanes(LaneStatus.ACTIVE)).map(Lane::id).containsExactly(0, 1);
    assertThat(cluster.topology.getPlacement(GroupId.ofLane(1)).replicaIds())
        .containsExactly(3, 4, 5);
    assertThat(cluster.topology.getShardCount()).isEqualTo(1);
  }

  @Test
  void sealsTheLatestLanesAndNeverReusesAnId() {
    applyChanges(3);
    applyChanges(1);
    assertThat(cluster.topology.listLanes(LaneStatus.SEALED)).map(Lane::id).containsExactly(1, 2);

    Topology beforeRetirement = cluster.topology;
    cluster.topology = cluster.topology.withLane(new Lane(2, LaneStatus.RETIRED, List.of()));
    applyChanges(2);

    assertThat(beforeRetirement.merge(cluster.topology)).isEqualTo(cluster.topology);
    assertThat(cluster.topology.placements())
        .map(placement -> placement.group().toString())
        .containsExactly("control", "shard-0", "lane-0", "lane-1", "lane-3");
  }

  @Test
  void changesNothingWhileABrokerIsAwayNewOrDraining() {
    cluster.brokers.get(5).silenceNs = ViewBuilder.HOUR_NS;
    assertThat(planChange(0, 1)).isEmpty();
    cluster.brokers.get(5).silenceNs = 0;
    cluster.brokers.get(5).reachableForNs = 1;
    assertThat(planChange(0, 1)).isEmpty();
    cluster.brokers.get(5).reachableForNs = ViewBuilder.HOUR_NS;
    assertThat(planChange(0, 1)).isPresent();
    cluster.setMemberState(5, Topology.MemberState.DRAINING);
    assertThat(planChange(0, 1)).isEmpty();
  }

  @Test
  void addsLanesButSealsNoneDuringABurst() {
    cluster.brokers.get(5).burstExpected = true;
    applyChanges(2);

    assertThat(cluster.topology.listLanes(LaneStatus.ACTIVE)).hasSize(2);
    assertThat(planChange(0, 1)).isEmpty();
  }

  @Test
  void skipsAProposalThatNamesARemovedBroker() {
    cluster.topology = planChange(0, 1).orElseThrow();
    cluster.setMemberState(5, Topology.MemberState.REMOVED);

    applyChanges(1);

    assertThat(cluster.topology.lanes())
        .map(Lane::status)
        .containsExactly(LaneStatus.PROPOSED, LaneStatus.ACTIVE);
    assertThat(cluster.topology.getPlacement(GroupId.ofLane(1)).replicaIds()).doesNotContain(5);
  }

  @Test
  void keepsTheRecoveriesOfARetiredLane() {
    applyChanges(1);
    Recovery recovery =
        new Recovery(7, Recovery.TERM_MARGIN, EntryPosition.NONE, Recovery.Origin.OPERATOR);

    Topology retired =
        cluster
            .topology
            .withRecovery(GroupId.ofLane(0), recovery)
            .withLane(new Lane(0, LaneStatus.RETIRED, List.of()));

    assertThat(retired.streamRecoveries(GroupId.Kind.LANE)).containsExactly(recovery);
  }

  @Test
  void spreadsTheLeadersOfLanesApartFromTheShardsEvenInABurst() {
    applyChanges(3);
    for (int lane = 0; lane < 3; lane++) {
      cluster.placeGroup(GroupId.ofLane(lane), 1, List.of(0, 1, 2));
    }

    for (int lane = 0; lane < 2; lane++) {
      Move move =
          new MovePlanner(cluster.buildView(0), ReplicationConfig.DEFAULTS)
              .planMove(true)
              .orElseThrow();
      cluster.placeGroup(move.group(), move.toId(), List.of(0, 1, 2));
    }

    assertThat(
            IntStream.range(0, 3)
                .mapToObj(
                    lane -> cluster.buildView(0).findLeaderId(GroupId.ofLane(lane)).orElseThrow()))
        .containsExactlyInAnyOrder(0, 1, 2);
    assertThat(new MovePlanner(cluster.buildView(0), ReplicationConfig.DEFAULTS).planMove(true))
        .isEmpty();
  }

  @Test
  void passesALeadershipAlongAChainToABrokerWithoutOne() {
    applyChanges(4);
    cluster.placeGroup(GroupId.ofLane(0), 0, List.of(0, 1, 2));
    cluster.placeGroup(GroupId.ofLane(1), 0, List.of(0, 1, 2));
    cluster.placeGroup(GroupId.ofLane(2), 1, List.of(0, 1, 2));
    cluster.placeGroup(GroupId.ofLane(3), 2, List.of(2, 3, 4));

    applyMoves(/* burstExpected= */ true);

    assertThat(listLaneLeaderIds()).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({"6, 3", "7, 2", "9, 6", "12, 1", "12, 3", "12, 6", "12, 12"})
  void everyBrokerLeadsOneLaneAfterGrowth(int brokerCount, int shardCount) {
    for (boolean hasZones : List.of(false, true)) {
      cluster = new ViewBuilder(brokerCount, shardCount);
      for (int id = 0; id < brokerCount; id++) {
        cluster.brokers.get(id).zone = hasZones ? "zone-" + id % 3 : null;
      }
      applyChanges(brokerCount);
      Random random = new Random(shardCount);
      for (Lane lane : cluster.topology.lanes()) {
        List<Integer> replicaIds = lane.firstReplicaIds();
        cluster.placeGroup(lane.getGroup(), replicaIds.get(random.nextInt(3)), replicaIds);
      }

      applyMoves(/* burstExpected= */ false);

      assertThat(listLaneLeaderIds()).hasSize(brokerCount).doesNotHaveDuplicates();
    }
  }

  @Test
  void reportsTheLanesThatItCannotAddAfterTheLastId() {
    cluster.brokers.forEach(broker -> broker.laneCount = 3);
    cluster.topology =
        cluster.topology.withLane(
            new Lane(GroupId.LANE_ID_LIMIT - 2, LaneStatus.RETIRED, List.of()));
    assertThat(LanePlanner.listReasons(cluster.buildView(1))).isEmpty();

    applyChanges(3);

    assertThat(LanePlanner.listReasons(cluster.buildView(1)))
        .singleElement()
        .satisfies(
            reason -> {
              assertThat(reason.code()).isEqualTo(Readiness.Code.LANE_LIMIT);
              assertThat(reason.message()).contains("all 1024 lane ids", "1 of 3 lanes");
            });
    cluster.brokers.forEach(broker -> broker.laneCount = 1);
    assertThat(LanePlanner.listReasons(cluster.buildView(1))).isEmpty();
  }

  private List<Integer> listLaneLeaderIds() {
    ClusterView view = cluster.buildView(0);
    return cluster.topology.listLanes(LaneStatus.ACTIVE).stream()
        .map(lane -> view.findLeaderId(lane.getGroup()).orElseThrow())
        .toList();
  }

  private void applyMoves(boolean burstExpected) {
    for (int moveCount = 0; ; moveCount++) {
      assertThat(moveCount).isLessThan(200);
      Optional<Move> move =
          new MovePlanner(cluster.buildView(0), ReplicationConfig.DEFAULTS).planMove(burstExpected);
      if (move.isEmpty()) {
        return;
      }
      cluster.applyMove(move.get());
    }
  }

  private void applyChanges(int laneCount) {
    for (Optional<Topology> next = planChange(0, laneCount);
        next.isPresent();
        next = planChange(0, laneCount)) {
      cluster.topology = next.get();
    }
  }

  private Optional<Topology> planChange(int selfId, int laneCount) {
    ClusterConfig config =
        HeadstartConfig.DEFAULTS.with("cluster.lanes", Integer.toString(laneCount)).cluster();
    return LanePlanner.planChange(cluster.buildView(selfId), config, STABLE_TIME);
  }
}
