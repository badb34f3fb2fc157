package dev.headstart.broker.cluster.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.cluster.disk.DiskStatus;
import dev.headstart.broker.cluster.topology.Recovery;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.core.config.ReplicationConfig.Rejoin;
import dev.headstart.core.net.Incarnation;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.LogState;
import java.util.List;
import org.junit.jupiter.api.Test;

class RejoinGuardTest {
  private static final List<Integer> MEMBER_IDS = List.of(0, 1, 2);
  private static final Topology.Placement PLACEMENT =
      new Topology.Placement(GroupId.CONTROL, MEMBER_IDS, new EntryPosition(1, 0), List.of());
  private static final LogState EMPTY_LOG = new LogState(0, EntryPosition.NONE, List.of(), false);
  private static final LogState MEMBER_LOG =
      new LogState(4, new EntryPosition(4, 90), MEMBER_IDS, true);

  private RejoinGuard guard = new RejoinGuard(0, Rejoin.PROVEN);

  @Test
  void oldDiskWaitsForMembersThatAreMissingFromItsLog() {
    LogState old = new LogState(1, new EntryPosition(1, 5), MEMBER_IDS, true);
    recordReports(new LogState(3, new EntryPosition(3, 90), List.of(0, 1, 3), true), 1);
    recordReports(old, 2);

    assertThat(computeRun(old).acceptsLeader(3)).isFalse();
    assertThat(guard.getWaitReason()).isEqualTo("waiting for the replicas on brokers [3]");
  }

  @Test
  void replacementNeedsOnlyAMajorityOfTheMembers() {
    guard = new RejoinGuard(3, Rejoin.PROVEN);
    recordReports(MEMBER_LOG, 0);
    assertThat(computeRun(EMPTY_LOG).floor()).isNull();
    recordReports(EMPTY_LOG, 2);
    assertThat(computeRun(EMPTY_LOG).floor()).isNull();

    recordReports(MEMBER_LOG, 1);
    assertThat(computeRun(EMPTY_LOG).acceptsLeader(4)).isTrue();
    assertThat(guard.isOutsideGroup()).isTrue();
  }

  /** Broker 2 missed the move from broker 3 to broker 0, and still counts broker 3 as a voter. */
  @Test
  void wipedFormerMemberSupportsNoStaleLeaderOrCandidate() {
    guard = new RejoinGuard(3, Rejoin.PROVEN);
    recordReports(MEMBER_LOG, 0, 1);
    ReplicaRun run = computeRun(new LogState(0, EntryPosition.NONE, List.of(), true));

    assertThat(run.acceptsLeader(4)).isTrue();
    assertThat(run.acceptsLeader(3)).isFalse();
    assertThat(run.acceptsCandidate(5, MEMBER_LOG.lastEntry())).isTrue();
    assertThat(run.acceptsCandidate(4, MEMBER_LOG.lastEntry())).isFalse();
    assertThat(run.acceptsCandidate(5, new EntryPosition(3, 50))).isFalse();
  }

  @Test
  void floorOmitsAnIncomingReplicaThatHasStopped() {
    recordReports(MEMBER_LOG, 1, 2);
    recordReports(new LogState(4, new EntryPosition(4, 91), List.of(0, 1, 2, 3), true), 3);
    assertThat(computeRun(MEMBER_LOG).acceptsCandidate(5, MEMBER_LOG.lastEntry())).isFalse();

    guard.discardReports(sender -> sender.brokerId() == 3);
    assertThat(computeRun(MEMBER_LOG).acceptsCandidate(5, MEMBER_LOG.lastEntry())).isTrue();
  }

  /** The topology has survived on a broker without a replica. */
  @Test
  void threeEmptyDisksDoNotRestartAGroupThatHadEntries() {
    recordReports(EMPTY_LOG, 1, 2);
    assertThat(computeRun(EMPTY_LOG).floor()).isNull();
    assertThat(guard.getWaitReason()).isEqualTo("3 replicas have lost their disks");
  }

  /** Broker 2 crashed just before broker 3 began to replace broker 1. */
  @Test
  void incomingReplicaKeepsItsFloorWhenItBecomesAVoter() {
    guard = new RejoinGuard(3, Rejoin.PROVEN);
    recordReports(MEMBER_LOG, 0, 1);
    assertThat(computeRun(EMPTY_LOG).acceptsLeader(4)).isTrue();

    LogState jointLog = new LogState(4, new EntryPosition(4, 91), List.of(0, 1, 2, 3), true);
    recordReports(jointLog, 0);
    assertThat(computeRun(jointLog).acceptsLeader(4)).isTrue();
    assertThat(computeRun(jointLog).acceptsCandidate(5, new EntryPosition(4, 89))).isFalse();

    guard = new RejoinGuard(3, Rejoin.PROVEN);
    recordReports(jointLog, 0, 1);
    assertThat(computeRun(jointLog).floor()).as("after a restart as a voter").isNull();
  }

  /** Broker 1 took part with an empty disk, and broker 2 has returned and abandoned its log. */
  @Test
  void survivorThatRestartsCompletesAPendingRecovery() {
    Recovery recovery =
        new Recovery(7, 1_000_004, MEMBER_LOG.lastEntry(), Recovery.Origin.OPERATOR);
    LogState survivor = new LogState(recovery.term(), recovery.lastEntry(), MEMBER_IDS, true);
    Topology.Placement pending =
        new Topology.Placement(GroupId.CONTROL, MEMBER_IDS, PLACEMENT.version(), List.of(recovery));
    recordReports(new LogState(recovery.term(), EntryPosition.NONE, List.of(), false), 1);
    recordReports(EMPTY_LOG, 2);

    assertThat(guard.computeFloor(survivor, pending, null))
        .isEqualTo(new RejoinGuard.Floor(recovery.term(), recovery.lastEntry(), false, null));
    assertThat(guard.computeFloor(EMPTY_LOG, pending, null)).as("a wiped survivor").isNull();
    Topology.Placement continued =
        new Topology.Placement(
            GroupId.CONTROL, MEMBER_IDS, new EntryPosition(1_000_005, 91), List.of(recovery));
    assertThat(guard.computeFloor(survivor, continued, null)).as("after a commit").isNull();
  }

  private void recordReports(LogState log, int... brokerIds) {
    for (int brokerId : brokerIds) {
      guard.recordReport(new Incarnation(brokerId, 1, 0), log, DiskStatus.UNPROVEN);
    }
  }

  private ReplicaRun computeRun(LogState own) {
    return new ReplicaRun(
        1,
        ReplicaState.CATCHING_UP,
        guard.computeFloor(own, PLACEMENT, null),
        Long.MAX_VALUE,
        0,
        Long.MAX_VALUE);
  }
}
