package dev.headstart.broker.cluster.core;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.broker.cluster.topology.Recovery;
import dev.headstart.core.config.ReplicationConfig;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.LogState;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RecoveryPlannerTest {
  private static final GroupId SHARD = GroupId.ofShard(0);
  private static final List<Integer> VOTER_IDS = List.of(0, 1, 2);
  private static final LogState EMPTY_LOG = new LogState(0, EntryPosition.NONE, VOTER_IDS, false);
  private static final long RECOVERY_ID = 42;

  private final ViewBuilder cluster = new ViewBuilder(4, 1);

  @Test
  void leavesAGroupWithALeaderAlone() {
    stopBroker(2);
    assertThat(planRecovery()).isEmpty();
  }

  @Test
  void leavesAnElectionAmongIntactReplicasAlone() {
    VOTER_IDS.forEach(id -> setWaitingLog(id, createLog(3, 50)));
    assertThat(planRecovery()).isEmpty();
  }

  @Test
  void continuesFromTheHighestTermAlthoughAnotherLogIsLonger() {
    setWaitingLog(0, createLog(2, 90));
    setWaitingLog(1, createLog(3, 50));
    stopBroker(2);
    assertThat(planRecovery())
        .containsExactly(
            new RecoveryStep(
                SHARD,
                new Recovery(RECOVERY_ID, 1_000_003, new EntryPosition(3, 50)),
                Map.of(0, 100L, 1, 101L),
                List.of(2)));
  }

  @Test
  void emptyDisksTakePartAndTheTermExceedsAnEarlierRecovery() {
    cluster.topology =
        cluster.topology.withRecovery(SHARD, new Recovery(1, 1_000_001, EntryPosition.NONE));
    setWaitingLog(0, createLog(1, 5));
    setWaitingLog(1, EMPTY_LOG);
    setWaitingLog(2, EMPTY_LOG);

    RecoveryStep step = planRecovery().get(0);
    assertThat(step.recovery().term()).isEqualTo(2_000_001);
    assertThat(step.runIds()).containsOnlyKeys(VOTER_IDS);
    assertThat(step.missingIds()).containsExactly(1, 2);
  }

  @Test
  void raisesOnlyTheControlTermAboveAnAgentsEpoch() {
    cluster.brokers.get(3).highestEpoch = 700;
    assertThat(planRecovery())
        .containsExactly(
            new RecoveryStep(
                GroupId.CONTROL,
                new Recovery(RECOVERY_ID, 1_000_700, EntryPosition.NONE),
                Map.of(0, 100L, 1, 101L, 2, 102L),
                List.of()));
  }

  @Test
  void refusesWithoutAMajorityOnTwoMachines() {
    stopBroker(2);
    cluster.brokers.get(1).machineId = cluster.brokers.get(0).machineId;
    assertThatThrownBy(this::planRecovery).hasMessageContaining("[0, 1], share one machine");
    stopBroker(1);
    assertThatThrownBy(this::planRecovery).hasMessageContaining("only [0] run");
  }

  @Test
  void needsAllFourReplicasOfAnInterruptedMove() {
    setWaitingLog(0, new LogState(3, new EntryPosition(3, 50), List.of(0, 1, 2, 3), true));
    assertThatThrownBy(this::planRecovery)
        .hasMessageContaining("brokers [0, 1, 2, 3], of which only [0, 1, 2] run");
    setWaitingLog(3, EMPTY_LOG);
    assertThat(planRecovery().get(0).missingIds()).containsExactly(3);
  }

  @Test
  void recoveryAbandonsExactlyTheLogsThatMayHaveOtherCommittedEntries() {
    Recovery recovery = new Recovery(RECOVERY_ID, 1_000_004, new EntryPosition(3, 50));
    LogState laggingParticipant =
        new LogState(recovery.term(), new EntryPosition(2, 40), VOTER_IDS, true);
    LogState followerOfLostLeader = new LogState(4, new EntryPosition(2, 40), VOTER_IDS, true);

    assertThat(
            List.of(
                EMPTY_LOG,
                createLog(3, 50),
                createLog(2, 90),
                createLog(1_000_005, 51),
                laggingParticipant))
        .noneMatch(recovery::abandons);
    assertThat(List.of(createLog(3, 51), createLog(4, 20), followerOfLostLeader))
        .allMatch(recovery::abandons);
  }

  @Test
  void commandFailsIfOneReplicaNeverStoresTheTerm() {
    cluster.brokers.get(3).highestEpoch = 700;
    RecoveryCommand command =
        new RecoveryCommand(new CompletableFuture<>(), RECOVERY_ID, ReplicationConfig.DEFAULTS);
    TopologyTracker topology = new TopologyTracker(1, false, cluster.topology, action -> {});
    assertThatThrownBy(
            () -> {
              for (; cluster.nowNs < SECONDS.toNanos(50); cluster.nowNs += SECONDS.toNanos(1)) {
                assertThat(command.advanceCommand(cluster.buildView(0), topology)).isEmpty();
                if (!command.getSteps().isEmpty()) {
                  cluster.setReplica(0, GroupId.CONTROL, createLog(1_000_700, 1), true, null);
                  cluster.setReplica(1, GroupId.CONTROL, createLog(1_000_700, 1), false, null);
                }
              }
            })
        .hasMessageContaining("control on broker 2 did not store term 1000700");
  }

  private static LogState createLog(long term, long lastIndex) {
    return new LogState(term, new EntryPosition(term, lastIndex), VOTER_IDS, true);
  }

  private void setWaitingLog(int brokerId, LogState log) {
    cluster.setReplica(brokerId, SHARD, log, false, "waiting");
  }

  private void stopBroker(int brokerId) {
    cluster.brokers.get(brokerId).silenceNs = ViewBuilder.HOUR_NS;
  }

  private List<RecoveryStep> planRecovery() {
    return RecoveryPlanner.planRecovery(cluster.buildView(0), RECOVERY_ID);
  }
}
