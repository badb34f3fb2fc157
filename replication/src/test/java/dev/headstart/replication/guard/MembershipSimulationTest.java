package dev.headstart.replication.guard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("membership.seeds", 1000);
  private static final int STEP_COUNT = 10_000;

  @Test
  void keepsEveryInvariantAndRecovers() {
    long moveCount = LongStream.range(0, SEED_COUNT).map(MembershipSimulationTest::runSeed).sum();
    assertThat(moveCount).as("completed moves").isGreaterThan(SEED_COUNT);
  }

  /** These seeds violate an invariant if a replica outside the group has no floor. */
  @ParameterizedTest
  @ValueSource(longs = {16421, 25405, 56342})
  void formerMemberKeepsItsPromises(long seed) {
    assertThat(runSeed(seed)).as("completed moves").isPositive();
  }

  /** Returns the number of completed moves. */
  private static long runSeed(long seed) {
    MembershipSimulation simulation = new MembershipSimulation(seed);
    simulation.runWithFaults(STEP_COUNT);
    simulation.runUntilRecovered(10 * STEP_COUNT);
    return simulation.countCompletedMoves();
  }
}
