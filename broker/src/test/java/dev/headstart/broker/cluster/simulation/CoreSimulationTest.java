package dev.headstart.broker.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import dev.headstart.broker.cluster.core.ClusterCore;
import dev.headstart.broker.cluster.simulation.Deployment.Change;
import dev.headstart.core.membership.LaneStatus;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.slf4j.LoggerFactory;

// On a thread outside JUnit's small pool, the parallel streams use every core.
@Timeout(value = 20, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("long")
@Isolated("It switches the core's log off")
class CoreSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("cluster.seeds", 240);
  private static final Logger CORE_LOG =
      (Logger) LoggerFactory.getLogger(ClusterCore.class.getPackageName());

  @BeforeAll
  static void disableLog() {
    CORE_LOG.setLevel(Level.OFF);
  }

  @AfterAll
  static void restoreLog() {
    CORE_LOG.setLevel(null);
  }

  @Test
  void keepsEveryInvariantAndRecovers() {
    LongAdder moveCount = new LongAdder();
    LongAdder recoveryCount = new LongAdder();
    LongStream.range(0, SEED_COUNT)
        .parallel()
        .forEach(
            seed -> {
              CoreSimulation simulation = new CoreSimulation(seed, PlantedBug.NONE).run();
              moveCount.add(simulation.countCompletedMoves());
              recoveryCount.add(simulation.countRecoveries());
            });
    assertThat(moveCount.sum()).as("completed moves").isGreaterThan(SEED_COUNT);
    assertThat(recoveryCount.sum()).as("recoveries").isGreaterThan(SEED_COUNT / 4);
  }

  @Test
  void keepsEveryInvariantWhileLanesAreAddedAndRetired() {
    int retiredCount =
        LongStream.range(0, SEED_COUNT / 2)
            .parallel()
            .mapToInt(
                seed ->
                    new CoreSimulation(seed, PlantedBug.NONE, true)
                        .run()
                        .countLanes(LaneStatus.RETIRED))
            .sum();
    assertThat(retiredCount).as("retired lanes").isGreaterThan(SEED_COUNT / 40);
  }

  @Test
  void keepsEveryZoneInAMinorityAndSurvivesItsLoss() {
    assertThat(
            sumMoves(
                seed -> new Deployment(3 + (int) (seed % 5), seed % 4 < 2, true, 3, Change.NONE)))
        .isGreaterThan(SEED_COUNT / 8);
  }

  @Test
  void growsToSixBrokersAndShrinksToThree() {
    assertThat(sumMoves(seed -> new Deployment(6, true, true, 3, Change.GROWTH)))
        .isGreaterThan(SEED_COUNT / 4);
  }

  @Test
  void fiveReplicasSurviveTwoFaults() {
    assertThat(
            sumMoves(
                seed -> new Deployment(5 + (int) (seed % 3), false, seed % 8 < 2, 5, Change.NONE)))
        .isGreaterThan(SEED_COUNT / 8);
  }

  @Test
  void changesBetweenThreeAndFiveReplicas() {
    assertThat(
            sumMoves(
                seed ->
                    new Deployment(5 + (int) (seed % 3), false, seed % 8 < 4, 3, Change.RESIZE)))
        .isGreaterThan(SEED_COUNT / 4);
  }

  @Test
  void keepsEveryInvariantThroughARollingUpgrade() {
    int refusedStartCount =
        LongStream.range(0, SEED_COUNT)
            .parallel()
            .mapToInt(seed -> new RollingUpgradeSimulation(seed, false).run())
            .sum();

    assertThat(refusedStartCount).as("refused rollbacks").isGreaterThan(SEED_COUNT);
  }

  @Test
  void findsAVersionThatIsActiveBeforeEveryBrokerHasSavedIt() {
    assertThatThrownBy(
            () ->
                LongStream.range(0, SEED_COUNT)
                    .forEach(seed -> new RollingUpgradeSimulation(seed, true).run()))
        .hasMessageStartingWith("EveryBrokerReadsTheWrittenVersion is violated");
  }

  @ParameterizedTest
  @EnumSource(value = PlantedBug.class, names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void findsPlantedBug(PlantedBug bug) {
    assertThat(LongStream.range(0, 2000).parallel().anyMatch(seed -> isViolated(seed, bug)))
        .isTrue();
  }

  private static int sumMoves(LongFunction<Deployment> createDeployment) {
    return LongStream.range(0, SEED_COUNT / 4)
        .parallel()
        .mapToInt(
            seed ->
                new CoreSimulation(seed, PlantedBug.NONE, createDeployment.apply(seed))
                    .run()
                    .countCompletedMoves())
        .sum();
  }

  private static boolean isViolated(long seed, PlantedBug bug) {
    try {
      new CoreSimulation(seed, bug).run();
      return false;
    } catch (AssertionError e) {
      return e.getMessage().contains("is violated with seed");
    }
  }
}
