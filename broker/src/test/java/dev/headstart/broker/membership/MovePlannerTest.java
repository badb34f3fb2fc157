package dev.headstart.broker.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.ReplicationConfig;
import dev.headstart.core.membership.ClusterLayout;
import dev.headstart.core.membership.ClusterLayout.BrokerView;
import dev.headstart.core.membership.ClusterLayout.GroupView;
import dev.headstart.core.membership.ClusterLayout.ReplicaView;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class MovePlannerTest {
  private static final long HOUR_MS = 3_600_000;

  private final List<BrokerView> brokers = new ArrayList<>();
  private final List<GroupView> groups = new ArrayList<>();

  @Property(seed = "23", tries = 300)
  void movesEndWithDrainedBrokersEmptyAndMachinesDistinct(
      @ForAll long seed,
      @ForAll @IntRange(min = 4, max = 7) int brokerCount,
      @ForAll @IntRange(min = 1, max = 9) int shardCount) {
    Random random = new Random(seed);
    brokers.clear();
    groups.clear();
    for (int id = 0; id < brokerCount; id++) {
      brokers.add(new BrokerView(id, "host", 1, "machine-" + id % 5, id == 0, true, HOUR_MS, true));
    }
    for (int shard = 0; shard < shardCount; shard++) {
      groups.add(createGroup("shard-" + shard, random.nextInt(3), List.of(0, 1, 2)));
    }

    int moveCount = 0;
    for (Optional<Move> move = planMove(false); move.isPresent(); move = planMove(false)) {
      applyMove(move.get());
      assertThat(++moveCount).isLessThanOrEqualTo(8 * shardCount);
      assertThat(groups)
          .allSatisfy(
              group ->
                  assertThat(group.getReplicaIds().stream().map(id -> id % 5).distinct())
                      .hasSize(3));
    }
    assertThat(new ClusterLayout(brokers, groups).getGroupsOn(0)).isEmpty();
  }

  @Test
  void rebalancesLeadersOnlyOutsideBurstsAndNotOntoASlowBroker() {
    addBrokers(3);
    brokers.set(1, new BrokerView(1, "host", 1, "machine-1", false, true, HOUR_MS, false));
    groups.add(createGroup("shard-0", 0, List.of(0, 1, 2)));
    groups.add(createGroup("shard-1", 0, List.of(0, 1, 2)));

    assertThat(planMove(true)).isEmpty();
    assertThat(planMove(false))
        .contains(new Move("shard-0", Move.Kind.LEADERSHIP, 0, 2, "leaders are unbalanced"));

    brokers.set(2, new BrokerView(2, "host", 1, "machine-2", false, true, 1000, true));
    assertThat(planMove(false)).as("a broker that has just returned").isEmpty();
  }

  @Test
  void replacesALostReplicaOnlyAfterTheDelayButEvenInABurst() {
    addBrokers(4);
    brokers.set(2, new BrokerView(2, "host", 1, null, false, false, 90_000, false));
    groups.add(createGroup("shard-0", 0, List.of(0, 1, 2)));
    groups.add(createGroup("shard-1", 1, List.of(0, 1, 2)));
    assertThat(planMove(false)).isEmpty();

    brokers.set(2, new BrokerView(2, "host", 1, null, false, false, HOUR_MS, false));
    assertThat(planMove(true))
        .contains(new Move("shard-0", Move.Kind.REPLICA, 2, 3, "its broker is lost"));
  }

  private void addBrokers(int count) {
    for (int id = 0; id < count; id++) {
      brokers.add(new BrokerView(id, "host", 1, "machine-" + id, false, true, HOUR_MS, true));
    }
  }

  private Optional<Move> planMove(boolean burstExpected) {
    return new MovePlanner(new ClusterLayout(brokers, groups), ReplicationConfig.DEFAULTS)
        .planMove(burstExpected);
  }

  private void applyMove(Move move) {
    GroupView group = new ClusterLayout(brokers, groups).findGroup(move.groupName()).orElseThrow();
    boolean movesLeader = move.kind() == Move.Kind.LEADERSHIP;
    assertThat(group.isLedBy(move.fromId())).isEqualTo(movesLeader);
    groups.set(
        groups.indexOf(group),
        movesLeader
            ? createGroup(group.name(), move.toId(), group.getReplicaIds())
            : createGroup(
                group.name(),
                group.leaderId(),
                group.getReplicaIds().stream()
                    .map(id -> id == move.fromId() ? move.toId() : id)
                    .toList()));
  }

  private GroupView createGroup(String name, int leaderId, List<Integer> replicaIds) {
    return new GroupView(
        name,
        leaderId,
        1,
        HOUR_MS,
        null,
        replicaIds.stream()
            .map(id -> new ReplicaView(id, 0, brokers.get(id).reachable() ? null : "unreachable"))
            .toList());
  }
}
