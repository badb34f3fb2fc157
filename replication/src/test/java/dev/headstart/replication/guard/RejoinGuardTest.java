package dev.headstart.replication.guard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.guard.SimulatedReplica.Check;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RejoinGuardTest {
  private static final int SEED_COUNT = Integer.getInteger("guard.seeds", 1500);
  private static final int STEP_COUNT = 3000;
  private static final List<Integer> MEMBER_IDS = List.of(0, 1, 2);
  private static final LogState BLANK = new LogState(0, EntryPosition.NONE, List.of(), true);

  @Test
  void keepsEveryInvariantAndRecovers() {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      GuardSimulation simulation = new GuardSimulation(seed, EnumSet.allOf(Check.class));
      simulation.runWithFaults(STEP_COUNT);
      simulation.runUntilRecovered(10 * STEP_COUNT);
    }
  }

  @ParameterizedTest
  @EnumSource(Check.class)
  void simulationFindsAViolationWithoutEachCheck(Check disabled) {
    assertThatThrownBy(
            () -> {
              for (long seed = 0; seed < 20_000; seed++) {
                new GuardSimulation(seed, EnumSet.complementOf(EnumSet.of(disabled)))
                    .runWithFaults(STEP_COUNT);
              }
            })
        .hasMessageContaining("is violated with seed")
        .satisfies(
            violation -> System.out.println(disabled + " disabled: " + violation.getMessage()));
  }

  @Test
  void oldDiskWaitsForMembersThatItHasNeverHeardOf() {
    RejoinGuard guard = new RejoinGuard(0);
    LogState old = new LogState(1, new EntryPosition(1, 5), MEMBER_IDS, false);
    guard.recordReport(1, new LogState(3, new EntryPosition(3, 90), List.of(0, 1, 3), false));
    guard.recordReport(2, old);

    assertThat(guard.updateFloor(old, MEMBER_IDS, old.lastEntry())).isFalse();
    assertThat(guard.getWaitReason()).isEqualTo("waiting for the replicas on brokers [3]");
    assertThat(guard.acceptsLeader(3)).isFalse();
  }

  @Test
  void replacementNeedsOnlyAMajorityOfTheMembers() {
    RejoinGuard guard = new RejoinGuard(3);
    LogState member = new LogState(4, new EntryPosition(4, 90), MEMBER_IDS, false);
    guard.recordReport(0, member);
    assertThat(guard.updateFloor(BLANK, MEMBER_IDS, EntryPosition.NONE)).isFalse();
    assertThat(guard.hasFloor()).isFalse();

    guard.recordReport(2, BLANK);
    assertThat(guard.updateFloor(BLANK, MEMBER_IDS, EntryPosition.NONE)).isFalse();
    assertThat(guard.hasFloor()).isFalse();

    guard.recordReport(1, member);
    assertThat(guard.updateFloor(BLANK, MEMBER_IDS, EntryPosition.NONE)).isFalse();
    assertThat(guard.isOutsideGroup()).isTrue();
    assertThat(guard.acceptsLeader(4)).isTrue();
    assertThat(guard.updateFloor(member, MEMBER_IDS, member.lastEntry())).isTrue();
  }

  /** Broker 2 missed the move from broker 3 to broker 0, and still counts broker 3 as a voter. */
  @Test
  void wipedFormerMemberSupportsNoStaleLeaderOrCandidate() {
    RejoinGuard guard = new RejoinGuard(3);
    LogState member = new LogState(4, new EntryPosition(4, 90), MEMBER_IDS, false);
    guard.recordReport(0, member);
    guard.recordReport(1, member);
    if (guard.updateFloor(BLANK, MEMBER_IDS, EntryPosition.NONE)) {
      guard.markRejoined();
    }

    assertThat(guard.acceptsLeader(4)).isTrue();
    assertThat(guard.acceptsLeader(3)).isFalse();
    assertThat(guard.acceptsCandidate(5, new EntryPosition(3, 50))).isFalse();
  }

  @Test
  void floorOmitsAnIncomingReplicaThatHasStopped() {
    RejoinGuard guard = new RejoinGuard(0);
    LogState member = new LogState(4, new EntryPosition(4, 90), MEMBER_IDS, false);
    guard.recordReport(1, member);
    guard.recordReport(2, member);
    guard.recordReport(3, new LogState(4, new EntryPosition(4, 91), List.of(0, 1, 2, 3), false));
    guard.updateFloor(member, MEMBER_IDS, EntryPosition.NONE);
    assertThat(guard.acceptsCandidate(5, member.lastEntry())).isFalse();

    guard.discardStoppedReports(Set.of(1, 2), MEMBER_IDS);
    guard.updateFloor(member, MEMBER_IDS, EntryPosition.NONE);
    assertThat(guard.acceptsCandidate(5, member.lastEntry())).isTrue();
  }
}
