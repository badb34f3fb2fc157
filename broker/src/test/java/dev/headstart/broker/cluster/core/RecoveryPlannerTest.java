package dev.headstart.broker.cluster.core;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.broker.cluster.topology.Recovery;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.ClusterConfig;
import dev.headstart.core.config.ReplicationConfig;
import dev.headstart.core.version.VersionRange;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.LogState;
import dev.headstart.replication.replica.ReplicaReport;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RecoveryPlannerTest {
  private static final GroupId SHARD = GroupId.ofShard(0);
  private static final List<Integer> VOTER_IDS = List.of(0, 1, 2);
  private static final List<Integer> FIVE_IDS = List.of(0, 1, 2, 3, 4);
  private static final LogState JOINT_LOG =
      new LogState(3, new EntryPosition(3, 50), FIVE_IDS, true, List.of(VOTER_IDS, FIVE_IDS));
  private static final LogState EMPTY_LOG = new LogState(0, EntryPosition.NONE, VOTER_IDS, false);
  private static final long RECOVERY_ID = 42;

  private final ViewBuilder cluster = new ViewBuilder(4, 1);
  private Set<String> emptyGroups = Set.of();
  private long wallClockMs;

  @Test
  void leavesAGroupWithALeaderAlone() throws IOException {
    stopBroker(2);
    assertThat(planRecovery()).isEmpty();
  }

  @Test
  void leavesAnElectionAmongIntactReplicasAlone() throws IOException {
    VOTER_IDS.forEach(id -> setWaitingLog(id, createLog(3, 50)));
    assertThat(planRecovery()).isEmpty();
  }

  @Test
  void continuesFromTheHighestTermAlthoughAnotherLogIsLonger() throws IOException {
    setWaitingLog(0, createLog(2, 90));
    setWaitingLog(1, createLog(3, 50));
    stopBroker(2);
    assertThat(planRecovery())
        .containsExactly(
            new RecoveryStep(
                SHARD,
                new Recovery(
                    RECOVERY_ID, 1_000_003, new EntryPosition(3, 50), Recovery.Origin.OPERATOR),
                Map.of(0, 100L, 1, 101L),
                List.of(2)));
  }

  @Test
  void emptyDisksTakePartAndTheTermExceedsAnEarlierRecovery() throws IOException {
    cluster.topology =
        cluster.topology.withRecovery(
            SHARD, new Recovery(1, 1_000_001, EntryPosition.NONE, Recovery.Origin.OPERATOR));
    setWaitingLog(0, createLog(1, 5));
    setWaitingLog(1, EMPTY_LOG);
    setWaitingLog(2, EMPTY_LOG);

    RecoveryStep step = planRecovery().get(0);
    assertThat(step.recovery().term()).isEqualTo(2_000_001);
    assertThat(step.runIds()).containsOnlyKeys(VOTER_IDS);
    assertThat(step.missingIds()).containsExactly(1, 2);
  }

  @Test
  void raisesOnlyTheControlTermAboveAnAgentsEpoch() throws IOException {
    cluster.brokers.get(3).highestEpoch = 700;
    assertThat(planRecovery())
        .containsExactly(
            new RecoveryStep(
                GroupId.CONTROL,
                new Recovery(RECOVERY_ID, 1_000_700, EntryPosition.NONE, Recovery.Origin.OPERATOR),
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
  void needsAllFourReplicasOfAnInterruptedMove() throws IOException {
    setWaitingLog(0, new LogState(3, new EntryPosition(3, 50), List.of(0, 1, 2, 3), true));
    stopBroker(3);
    assertThatThrownBy(this::planRecovery)
        .hasMessageContaining("brokers [0, 1, 2, 3], of which only [0, 1, 2] run");
    cluster.brokers.get(3).silenceNs = 0;
    setWaitingLog(3, EMPTY_LOG);
    assertThat(planRecovery().get(0).missingIds()).containsExactly(3);
  }

  @Test
  void needsAMajorityOfTheThreeVotersThatTheNewestLogNames() throws IOException {
    placeOnFiveBrokers();
    setWaitingLog(0, createLog(3, 50));
    List.of(3, 4)
        .forEach(
            id -> setWaitingLog(id, new LogState(3, new EntryPosition(3, 49), FIVE_IDS, true)));
    stopBroker(1);
    stopBroker(2);
    assertThatThrownBy(this::planRecovery)
        .hasMessageContaining("a majority of brokers [0, 1, 2], of which only [0] run");

    cluster.brokers.get(1).silenceNs = 0;
    setWaitingLog(1, EMPTY_LOG);
    assertThat(planRecovery().get(0).missingIds()).containsExactly(1, 2);
  }

  @Test
  void needsAMajorityOfBothVoterSetsOfAJointConfiguration() throws IOException {
    placeOnFiveBrokers();
    List.of(0, 3, 4).forEach(id -> setWaitingLog(id, JOINT_LOG));
    stopBroker(1);
    stopBroker(2);
    assertThatThrownBy(this::planRecovery)
        .hasMessageContaining("a majority of brokers [0, 1, 2], of which only [0] run");

    cluster.brokers.get(1).silenceNs = 0;
    setWaitingLog(1, EMPTY_LOG);
    assertThat(planRecovery().get(0).missingIds()).containsExactly(1, 2);
  }

  @Test
  void needsTheMajorityOfEachVoterSetOnDifferentMachines() {
    placeOnFiveBrokers();
    FIVE_IDS.forEach(id -> setWaitingLog(id, JOINT_LOG));
    stopBroker(2);
    cluster.brokers.get(1).machineId = cluster.brokers.get(0).machineId;

    assertThatThrownBy(this::planRecovery).hasMessageContaining("[0, 1], share one machine");
  }

  @Test
  void recoveryAbandonsExactlyTheLogsThatMayHaveOtherCommittedEntries() {
    Recovery recovery =
        new Recovery(RECOVERY_ID, 1_000_004, new EntryPosition(3, 50), Recovery.Origin.OPERATOR);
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
    RecoveryCommand command = createCommand();
    TopologyTracker topology =
        new TopologyTracker(
            ClusterConfig.DEFAULTS, VersionRange.getSupported(), cluster.topology, action -> {});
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

  @Test
  void waitsForAReachableBrokerWhoseLogIsNotOpen() {
    setWaitingLog(0, createLog(1, 5));
    setWaitingLog(1, EMPTY_LOG);
    for (boolean hasFailed : List.of(false, true)) {
      setClosedLog(2, 102, hasFailed);
      assertThatThrownBy(this::planRecovery)
          .isInstanceOf(IOException.class)
          .hasMessageContaining("broker 2 has not opened its log of shard-0");
    }
    cluster.brokers.get(2).replicas.remove(SHARD);
    assertThatThrownBy(this::planRecovery).hasMessageContaining("broker 2 has not opened");
  }

  @Test
  void emptiesAGroupOnlyIfTheOperatorNamesIt() throws IOException {
    for (int id : VOTER_IDS) {
      setWaitingLog(id, EMPTY_LOG);
      cluster.setReplica(id, GroupId.CONTROL, EMPTY_LOG, false, "waiting");
    }
    for (Set<String> names : List.of(Set.<String>of(), Set.of("control"), Set.of("shard-1"))) {
      emptyGroups = names;
      assertThatThrownBy(this::planRecovery)
          .isInstanceOf(InvalidInputException.class)
          .hasMessageContaining("--accept-empty-groups control,shard-0");
    }
    emptyGroups = Set.of("control", "shard-0");
    assertThat(planRecovery()).hasSize(2);
  }

  /** The second attempt runs on disks that have not stored the first attempt's term. */
  @Test
  void laterAttemptFromTheSameLogsHasAHigherTerm() throws IOException {
    setWaitingLog(0, createLog(3, 50));
    setWaitingLog(1, EMPTY_LOG);
    stopBroker(2);
    wallClockMs = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
    long firstTerm = planRecovery().get(0).recovery().term();
    wallClockMs += 1000;
    assertThat(planRecovery().get(0).recovery().term() - firstTerm)
        .isGreaterThan(Recovery.MAX_ELECTION_GAP);
  }

  @Test
  void emptiesAGroupOnlyIfAllItsReplicasRunWithoutData() throws IOException {
    emptyGroups = Set.of("shard-0");
    VOTER_IDS.forEach(id -> setWaitingLog(id, EMPTY_LOG));
    assertThat(planRecovery().get(0).missingIds()).isEqualTo(VOTER_IDS);

    stopBroker(2);
    assertThatThrownBy(this::planRecovery)
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("only brokers [2] can hold its data");
  }

  @Test
  void retryDoesNotGiveUpABrokerThatFailedAfterTheFirstAttempt() {
    setWaitingLog(0, createLog(1, 5));
    setWaitingLog(1, EMPTY_LOG);
    stopBroker(2);
    assertThatThrownBy(
            () ->
                RecoveryPlanner.planRecovery(
                    cluster.buildView(0), RECOVERY_ID, 0, new RecoveryScope(Set.of(3), Set.of())))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("broker 2 holds a replica of shard-0 and is unreachable");
  }

  @Test
  void commandWaitsForAReplicaThatReloadsItsLogForMinutes() throws IOException {
    setWaitingLog(0, createLog(1, 5));
    setWaitingLog(1, EMPTY_LOG);
    setWaitingLog(2, EMPTY_LOG);
    RecoveryCommand command = createCommand();
    TopologyTracker topology =
        new TopologyTracker(
            ClusterConfig.DEFAULTS, VersionRange.getSupported(), cluster.topology, action -> {});
    for (; cluster.nowNs < SECONDS.toNanos(300); cluster.nowNs += SECONDS.toNanos(1)) {
      assertThat(command.advanceCommand(cluster.buildView(0), topology)).isEmpty();
      if (!command.getSteps().isEmpty()) {
        VOTER_IDS.forEach(id -> setClosedLog(id, RECOVERY_ID, false));
      }
    }
    assertThat(command.getSteps()).hasSize(1);
  }

  private void placeOnFiveBrokers() {
    cluster.brokers.add(new ViewBuilder.Broker());
    cluster.brokers.get(4).machineId = "machine-4";
    cluster.setMemberState(4, Topology.MemberState.ACTIVE);
    cluster.placeGroup(SHARD, 0, FIVE_IDS);
    cluster.placeGroup(GroupId.CONTROL, 0, FIVE_IDS);
  }

  private static RecoveryCommand createCommand() {
    return new RecoveryCommand(
        new ClusterEvent.RecoveryRequested(
            new RecoveryScope(Set.of(), Set.of()), new CompletableFuture<>()),
        RECOVERY_ID,
        () -> 0,
        ReplicationConfig.DEFAULTS);
  }

  private void setClosedLog(int brokerId, long runId, boolean hasFailed) {
    cluster
        .brokers
        .get(brokerId)
        .replicas
        .put(SHARD, ReplicaReport.ofClosedLog(SHARD, runId, -1, hasFailed, "starting"));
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

  private List<RecoveryStep> planRecovery() throws IOException {
    ClusterView view = cluster.buildView(0);
    return RecoveryPlanner.planRecovery(
        view,
        RECOVERY_ID,
        wallClockMs,
        new RecoveryScope(Set.copyOf(view.describeLayout().listUnreachableIds()), emptyGroups));
  }
}
