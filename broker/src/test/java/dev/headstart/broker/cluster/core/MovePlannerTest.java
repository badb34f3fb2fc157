package dev.headstart.broker.cluster.core;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.core.config.ReplicationConfig;
import dev.headstart.replication.GroupId;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MovePlannerTest {
  private static final GroupId SHARD = GroupId.ofShard(0);

  private ViewBuilder cluster;

  @Property(seed = "23", tries = 300)
  void movesEndWithDrainedBrokersEmptyAndMachinesDistinct(
      @ForAll long seed,
      @ForAll @IntRange(min = 4, max = 7) int brokerCount,
      @ForAll @IntRange(min = 1, max = 9) int shardCount) {
    Random random = new Random(seed);
    cluster = new ViewBuilder(brokerCount, shardCount);
    cluster.placeGroup(GroupId.CONTROL, 1, List.of(1, 2, 3));
    cluster.setMemberState(0, Topology.MemberState.DRAINING);
    for (int id = 0; id < brokerCount; id++) {
      cluster.brokers.get(id).machineId = "machine-" + id % 5;
    }
    for (int shard = 0; shard < shardCount; shard++) {
      cluster.placeGroup(GroupId.ofShard(shard), random.nextInt(3), List.of(0, 1, 2));
    }

    int moveCount = 0;
    for (Optional<Move> move = planMove(false); move.isPresent(); move = planMove(false)) {
      cluster.applyMove(move.get());
      assertThat(++moveCount).isLessThanOrEqualTo(8 * shardCount);
      assertThat(cluster.topology.placements())
          .allSatisfy(
              placement ->
                  assertThat(placement.replicaIds().stream().map(id -> id % 5).distinct())
                      .hasSize(3));
    }
    assertThat(cluster.buildView(0).describeLayout().getGroupsOn(0)).isEmpty();
  }

  @Property(seed = "24", tries = 300)
  void handoversAndRebalancingEndWithFitLeaders(@ForAll long seed) {
    Random random = new Random(seed);
    cluster = new ViewBuilder(3, 6);
    int[] workerCounts = random.ints(3, 0, 8).toArray();
    setReachableCounts(GroupId.Kind.SHARD, workerCounts);

    for (int round = 0; !planHandovers().isEmpty() || planMove(false).isPresent(); round++) {
      assertThat(round).isLessThan(8);
      planHandovers().forEach(cluster::applyMove);
      planMove(false).ifPresent(cluster::applyMove);
    }
    for (int shard = 0; shard < 6; shard++) {
      int leaderId = cluster.buildView(0).findLeaderId(GroupId.ofShard(shard)).orElseThrow();
      assertThat(2 * workerCounts[leaderId])
          .isGreaterThanOrEqualTo(IntStream.of(workerCounts).max().orElseThrow());
    }
  }

  @Test
  void eachRoleIsHandedOverForItsOwnReason() {
    cluster = new ViewBuilder(3, 1);
    setReachableCounts(GroupId.Kind.SHARD, 0, 0, 9);
    setReachableCounts(GroupId.Kind.CONTROL, 1, 3, 1);
    MovePlanner planner = new MovePlanner(cluster.buildView(0), ReplicationConfig.DEFAULTS);
    assertThat(List.of(0, 1, 2))
        .filteredOn(id -> planner.isFitToLead(SHARD, id))
        .containsExactly(2);
    assertThat(planHandovers())
        .containsExactly(
            new Move(GroupId.CONTROL, 1, Move.Kind.LEADERSHIP, 0, 1, "it reaches 1 of 3 agents"),
            new Move(SHARD, 1, Move.Kind.LEADERSHIP, 0, 2, "it reaches 0 of 9 workers"));
  }

  @ParameterizedTest
  @CsvSource({"75, 60, 5, 2", "40, 10, 40, 1", "39, 0, 0,", "75, 30, 60,"})
  void aStarvedLeaderHandsOverItsShardOnlyToAFarFitterReplica(
      int own, int second, int third, Integer expectedId) {
    cluster = new ViewBuilder(3, 1);
    cluster.brokers.get(0).starvedPercent = own;
    cluster.brokers.get(1).starvedPercent = second;
    cluster.brokers.get(2).starvedPercent = third;

    assertThat(planHandovers()).map(Move::toId).isEqualTo(Stream.ofNullable(expectedId).toList());
  }

  @Test
  void nothingIsHandedOverWhileAllBrokersAreEquallyUnfit() {
    cluster = new ViewBuilder(3, 1);
    setReachableCounts(GroupId.Kind.SHARD, 0, 0, 0);
    assertThat(planHandovers()).isEmpty();
    cluster.brokers.forEach(broker -> broker.leadershipVeto = "veto");
    assertThat(planHandovers()).isEmpty();
    cluster.brokers.get(2).leadershipVeto = null;
    assertThat(planHandovers()).extracting(Move::toId).containsExactly(2, 2);
  }

  @Test
  void rebalancesLeadersOnlyOutsideBurstsAndNotOntoASlowBroker() {
    cluster = new ViewBuilder(3, 2);
    cluster.brokers.get(1).slow = true;

    assertThat(planMove(true)).isEmpty();
    assertThat(planMove(false))
        .contains(new Move(SHARD, 1, Move.Kind.LEADERSHIP, 0, 2, "leaders are unbalanced"));
    cluster.brokers.get(2).reachableForNs = SECONDS.toNanos(1);
    assertThat(planMove(false)).as("a broker that has just returned").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void replacesALostReplicaOnlyAfterTheDelayButEvenInABurst(boolean onlyDiskFails) {
    cluster = new ViewBuilder(4, 1);
    cluster.placeGroup(GroupId.CONTROL, 0, List.of(0, 1, 3));
    ViewBuilder.Broker lost = cluster.brokers.get(2);
    lost.disk = BrokerHealth.DiskState.FAILED;
    lost.diskStateAgeMs = 90_000;
    lost.silenceNs = onlyDiskFails ? 0 : SECONDS.toNanos(90);
    assertThat(planMove(false)).isEmpty();

    lost.diskStateAgeMs *= 40;
    lost.silenceNs *= 40;
    assertThat(planMove(true))
        .contains(new Move(SHARD, 1, Move.Kind.REPLICA, 2, 3, "its broker or disk is lost"));
    cluster.brokers.get(3).disk = BrokerHealth.DiskState.FULL;
    assertThat(planMove(true)).as("a spare with a full disk").isEmpty();
  }

  @Test
  void replacesANearlyFullDiskWithASpareThatReachesTheOtherReplicas() {
    cluster = new ViewBuilder(5, 1);
    cluster.brokers.get(2).disk = BrokerHealth.DiskState.FULL;
    cluster.brokers.get(2).diskStateAgeMs = 3_600_000;
    assertThat(planMove(true)).map(Move::toId).contains(3);
    cluster.brokers.get(3).reachesPeers = false;
    assertThat(planMove(true)).map(Move::toId).contains(4);
  }

  private void setReachableCounts(GroupId.Kind kind, int... counts) {
    for (int id = 0; id < counts.length; id++) {
      cluster.brokers.get(id).reachableCounts.put(kind, counts[id]);
    }
  }

  private MovePlanner createPlanner(int brokerId) {
    return new MovePlanner(cluster.buildView(brokerId), ReplicationConfig.DEFAULTS);
  }

  private Optional<Move> planMove(boolean burstExpected) {
    return createPlanner(0).planMove(burstExpected);
  }

  private List<Move> planHandovers() {
    return Stream.of(0, 1, 2)
        .flatMap(id -> createPlanner(id).planUnfitHandovers().stream())
        .toList();
  }
}
