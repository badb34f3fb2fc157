package dev.headstart.broker.cluster.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.cluster.disk.DiskRecord;
import dev.headstart.broker.cluster.disk.PromiseTable;
import dev.headstart.broker.cluster.topology.Recovery;
import dev.headstart.core.config.ReplicationConfig;
import dev.headstart.core.net.Incarnation;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.LogState;
import dev.headstart.replication.replica.ReplicaCommand;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The replica runs on a broker that the leader's log names, but the placement does not. */
class ReplicaLifecycleTest {
  private static final GroupId GROUP = GroupId.CONTROL;
  private static final int SELF_ID = 3;
  private static final long RUN_ID = 100L + SELF_ID;
  private static final long TERM = 5;
  private static final List<Integer> OTHER_IDS = List.of(0, 1, 2);
  private static final List<Integer> JOINT_IDS = List.of(0, 1, 2, SELF_ID);
  private static final ClusterAction START = new ClusterAction.StartReplica(GROUP, RUN_ID, false);

  private final ViewBuilder cluster = new ViewBuilder(4, 1);
  private final List<ClusterAction> actions = new ArrayList<>();
  private final ReplicaLifecycle lifecycle =
      new ReplicaLifecycle(
          SELF_ID,
          GROUP,
          ReplicationConfig.DEFAULTS,
          new DiskTracker(SELF_ID, DiskRecord.NONE, PromiseTable.Inheritance.NONE, action -> {}, 0),
          () -> RUN_ID,
          actions::add,
          0);

  @BeforeEach
  void startReplica() {
    for (int id : JOINT_IDS) {
      cluster.topology = cluster.topology.withIncarnation(new Incarnation(id, 1, 0));
    }
    assertThat(reconcileReplica(0, 0)).as("no report since the broker started").isEmpty();
    cluster.setReplica(0, GROUP, createLog(TERM, JOINT_IDS), true, null);
    assertThat(reconcileReplica(1, 1)).containsExactly(START);
    cluster.setReplica(0, GROUP, createLog(TERM, OTHER_IDS), true, null);
  }

  @Test
  void keepsAReplicaThatWasAddedAgainAfterTheLatestReport() {
    stopReplica();
    assertThat(reconcileReplica(10, 40)).isEmpty();

    cluster.setReplica(0, GROUP, createLog(TERM, JOINT_IDS), true, null);
    assertThat(reconcileReplica(50, 60)).containsExactly(START);
  }

  @Test
  void deletesOnlyOnAReportRequestedAfterTheLatestStop() {
    stopReplica();
    assertThat(reconcileReplica(25, 40)).as("a report requested while stopping").isEmpty();
    assertThat(reconcileReplica(40, 50)).containsExactly(new ClusterAction.DeleteReplica(GROUP));
  }

  @Test
  void neitherAFollowerNorADeposedLeaderStopsAReplica() {
    cluster.setReplica(0, GROUP, createLog(TERM, OTHER_IDS), false, null);
    assertThat(reconcileReplica(10, 20)).isEmpty();

    long deposedTerm = cluster.topology.getPlacement(GROUP).getHighestTerm() - 1;
    cluster.setReplica(1, GROUP, createLog(deposedTerm, OTHER_IDS), true, null);
    assertThat(reconcileReplica(30, 40)).isEmpty();
  }

  /** Broker 2 missed this broker's removal, and still counts it as a voter. */
  @Test
  void wipedFormerMemberRejoinsOnlyAtItsFloor() {
    LogState current = createLog(TERM, OTHER_IDS);
    LogState stale = createLog(TERM - 1, JOINT_IDS);
    cluster.setReplica(0, GROUP, current, false, null);
    cluster.setReplica(1, GROUP, current, false, null);
    cluster.setReplica(2, GROUP, stale, false, null);

    for (long ownTerm : List.of(0L, TERM)) {
      ReplicaRun run = reportOwnLog(new LogState(ownTerm, EntryPosition.NONE, List.of(), true));
      assertThat(run.hasRejoined()).isFalse();
      assertThat(run.acceptsLeader(TERM)).isTrue();
      assertThat(run.acceptsLeader(stale.term())).isFalse();
      assertThat(run.acceptsCandidate(TERM, current.lastEntry())).isFalse();
      assertThat(run.acceptsCandidate(TERM + 1, stale.lastEntry())).isFalse();
    }
    assertThat(reportOwnLog(current).hasRejoined()).isTrue();
  }

  /** As an uninitialized voter, it would stop the group together with one wiped disk. */
  @Test
  void incomingReplicaFollowsNoLeaderBeforeItIsInitialized() {
    cluster.setReplica(0, GROUP, createLog(TERM, OTHER_IDS), false, null);
    cluster.setReplica(1, GROUP, createLog(TERM, OTHER_IDS), false, null);

    assertThat(
            reportOwnLog(new LogState(0, EntryPosition.NONE, List.of(), false)).acceptsLeader(TERM))
        .isFalse();
    assertThat(actions)
        .containsExactly(
            new ClusterAction.CommandReplica(GROUP, new ReplicaCommand.MarkInitialized()));
    assertThat(
            reportOwnLog(new LogState(0, EntryPosition.NONE, List.of(), true)).acceptsLeader(TERM))
        .isTrue();
  }

  /** The log may hold entries that the leader of term 7 committed, and the recovery gave up. */
  @Test
  void abandonsALogWhoseTermRoseBeforeTheRecoveryWasKnown() {
    cluster.setReplica(0, GROUP, createLog(TERM, JOINT_IDS), true, null);
    EntryPosition lastEntry = new EntryPosition(TERM, 95);
    Recovery recovery =
        new Recovery(1, 1_000_006, new EntryPosition(6, 90), Recovery.Origin.OPERATOR);
    reportOwnLog(new LogState(7, lastEntry, JOINT_IDS, true));
    reportOwnLog(new LogState(recovery.term(), lastEntry, JOINT_IDS, true));
    cluster.topology = cluster.topology.withRecovery(GROUP, recovery);
    reconcileReplica(cluster.nowNs + 1, cluster.nowNs + 1);

    lifecycle.acceptSample(cluster.buildView(SELF_ID).findSample(SELF_ID).orElseThrow(), 0);
    assertThat(actions).contains(new ClusterAction.StartReplica(GROUP, RUN_ID, true));
  }

  private ReplicaRun reportOwnLog(LogState log) {
    cluster.setReplica(SELF_ID, GROUP, log, false, null);
    lifecycle.acceptSample(
        cluster.buildView(SELF_ID).findSample(SELF_ID).orElseThrow(), cluster.nowNs);
    reconcileReplica(cluster.nowNs + 1, cluster.nowNs + 1);
    return lifecycle.getRun();
  }

  private void stopReplica() {
    assertThat(reconcileReplica(10, 20)).containsExactly(new ClusterAction.StopReplica(GROUP));
    lifecycle.completeStop(30);
  }

  private List<ClusterAction> reconcileReplica(long reportRequestedAtNs, long nowNs) {
    cluster.nowNs = nowNs;
    cluster.brokers.forEach(broker -> broker.silenceNs = nowNs - reportRequestedAtNs);
    actions.clear();
    lifecycle.reconcileReplica(cluster.buildView(SELF_ID), cluster.topology.getPlacement(GROUP));
    return List.copyOf(actions);
  }

  private static LogState createLog(long term, List<Integer> memberIds) {
    return new LogState(term, new EntryPosition(term, 90), memberIds, true);
  }
}
