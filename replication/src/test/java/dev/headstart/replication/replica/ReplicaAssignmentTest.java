package dev.headstart.replication.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.guard.LogState;
import dev.headstart.replication.replica.ReplicaAssignment.Action;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicaAssignmentTest {
  private static final int SELF_ID = 3;
  private static final long TERM = 5;
  private static final List<Integer> OTHER_IDS = List.of(0, 1, 2);

  private final InMemoryGroupDirectory groups = new InMemoryGroupDirectory(() -> OTHER_IDS);
  private final ReplicaAssignment assignment =
      new ReplicaAssignment(SELF_ID, GroupId.CONTROL, groups);

  @Test
  void keepsAReplicaThatWasAddedAgainAfterTheLatestReport() {
    groups.recordReport(0, createReport(true, OTHER_IDS), 10);
    assertThat(chooseAction(true, 20)).isEqualTo(Action.STOP);
    assertThat(chooseAction(false, 30)).isEqualTo(Action.NONE);
    assertThat(chooseAction(false, 40)).isEqualTo(Action.NONE);

    groups.recordReport(0, createReport(true, List.of(0, 1, SELF_ID)), 50);
    assertThat(chooseAction(false, 60)).isEqualTo(Action.RUN);
  }

  @Test
  void deletesOnlyOnAReportRequestedAfterTheLatestStop() {
    assertThat(chooseAction(false, 0)).isEqualTo(Action.NONE);
    groups.recordReport(0, createReport(true, OTHER_IDS), 10);
    assertThat(chooseAction(true, 20)).isEqualTo(Action.STOP);
    assertThat(chooseAction(false, 30)).isEqualTo(Action.NONE);

    groups.recordReport(0, createReport(true, OTHER_IDS), 40);
    assertThat(chooseAction(false, 50)).isEqualTo(Action.DELETE);
  }

  @Test
  void neitherAFollowerNorADeposedLeaderStopsAReplica() {
    groups.recordReport(0, createReport(false, OTHER_IDS), 10);
    assertThat(chooseAction(true, 20)).isEqualTo(Action.NONE);

    groups.recordReport(1, createReport(true, OTHER_IDS), 30);
    assertThat(assignment.chooseAction(OTHER_IDS, TERM + 1, true, 40)).isEqualTo(Action.NONE);
  }

  private Action chooseAction(boolean isRunning, long nowNs) {
    return assignment.chooseAction(OTHER_IDS, TERM, isRunning, nowNs);
  }

  private static ReplicaReport createReport(boolean isLeader, List<Integer> memberIds) {
    LogState log = new LogState(TERM, new EntryPosition(TERM, 90), memberIds, false);
    return new ReplicaReport(GroupId.CONTROL, log, 90, -1, isLeader, 0, null, null);
  }
}
