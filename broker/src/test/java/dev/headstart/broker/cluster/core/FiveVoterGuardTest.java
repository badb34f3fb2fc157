package dev.headstart.broker.cluster.core;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.cluster.disk.DiskStatus;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.core.config.ReplicationConfig;
import dev.headstart.core.net.Incarnation;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.LogState;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Broker 0 rejoins a group of five, which broker 1 leads in term 4. */
class FiveVoterGuardTest {
  private static final List<Integer> MEMBER_IDS = List.of(0, 1, 2, 3, 4);
  private static final Topology.Placement PLACEMENT =
      new Topology.Placement(GroupId.CONTROL, MEMBER_IDS, new EntryPosition(1, 0), List.of());
  private static final LogState EMPTY_LOG = new LogState(0, EntryPosition.NONE, List.of(), false);

  private final ViewBuilder cluster = new ViewBuilder(5, 1);
  private final RejoinGuard guard = new RejoinGuard(0, ReplicationConfig.Rejoin.PROVEN);

  @Test
  void threeReportsSufficeOnlyOnceALaterEntryHasCommitted() {
    for (int round = 0; round < 10; round++) {
      assertThat(recordRound(90, 1, 2, 3)).as("while nothing commits").isNull();
    }

    RejoinGuard.Floor floor = recordRound(91, 1, 2, 3);
    assertThat(floor).isEqualTo(new RejoinGuard.Floor(4, new EntryPosition(4, 91), true, null));
    assertThat(recordRound(99, 1, 2, 3)).isEqualTo(floor);
  }

  @Test
  void aCommitCountsOnlyAfterThreePeersHaveHadTimeToExcludeTheFourth() {
    for (int round = 0; round < 10; round++) {
      assertThat(recordRound(90 + round, 1, 2)).isNull();
    }
    for (int round = 0; round < 5; round++) {
      assertThat(recordRound(100 + round, 1, 2, 3)).isNull();
    }

    assertThat(recordRound(105, 1, 2, 3).entry()).isEqualTo(new EntryPosition(4, 105));
  }

  @Test
  void anotherVotersClaimVoidsTheReports() {
    assertThat(recordRound(90, 1, 2, 3, 4)).isNotNull();

    guard.requireClaims(List.of(new Incarnation(4, 2, 0)));

    assertThat(guard.computeFloor(EMPTY_LOG, PLACEMENT, null)).isNull();
    assertThat(guard.hasRequiredClaims(cluster.topology)).isFalse();
  }

  @Test
  void twoEmptyDisksRejoinAndThreeDoNot() {
    recordRound(90, 1, 2, 3, 4);
    guard.recordReport(new Incarnation(4, 2, 0), EMPTY_LOG, DiskStatus.UNPROVEN);
    assertThat(guard.computeFloor(EMPTY_LOG, PLACEMENT, null).entry().index()).isEqualTo(90);

    guard.recordReport(new Incarnation(3, 2, 0), EMPTY_LOG, DiskStatus.UNPROVEN);
    assertThat(guard.computeFloor(EMPTY_LOG, PLACEMENT, null)).isNull();
    assertThat(guard.getWaitReason()).isEqualTo("3 replicas have lost their disks");
  }

  /** Brokers 0 and 1 alone can have committed the final configuration, and entries after it. */
  @Test
  void twoEmptyDisksDoNotRejoinWhileTheGroupShrinksToThree() {
    LogState jointLog =
        new LogState(
            4, new EntryPosition(4, 90), MEMBER_IDS, true, List.of(List.of(0, 1, 2), MEMBER_IDS));
    guard.recordReport(new Incarnation(1, 2, 0), EMPTY_LOG, DiskStatus.UNPROVEN);
    for (int id : List.of(2, 3, 4)) {
      guard.recordReport(new Incarnation(id, 1, 0), jointLog, DiskStatus.REJOINED);
    }

    assertThat(guard.computeFloor(EMPTY_LOG, PLACEMENT, null)).isNull();
    assertThat(guard.getWaitReason()).isEqualTo("2 replicas have lost their disks");

    guard.recordReport(new Incarnation(1, 3, 0), jointLog, DiskStatus.REJOINED);
    assertThat(guard.computeFloor(EMPTY_LOG, PLACEMENT, null)).as("one empty disk").isNotNull();
  }

  /**
   * Lets a second pass. Each of {@code brokerIds} then reports a log that is committed up to {@code
   * index}.
   */
  private RejoinGuard.Floor recordRound(long index, int... brokerIds) {
    cluster.nowNs += SECONDS.toNanos(1);
    LogState log = new LogState(4, new EntryPosition(4, index), MEMBER_IDS, true);
    for (int id : brokerIds) {
      cluster.setReplica(id, GroupId.CONTROL, log, id == 1, null);
      ClusterView view = cluster.buildView(0);
      PeerState peer = view.peers.get(id);
      guard.recordReport(peer.response().incarnation(), log, DiskStatus.REJOINED);
      guard
          .getObserver()
          .recordReport(
              peer,
              view.findReplica(id, GroupId.CONTROL).orElseThrow(),
              MEMBER_IDS.size(),
              cluster.nowNs);
    }
    return guard.computeFloor(EMPTY_LOG, PLACEMENT, null);
  }
}
