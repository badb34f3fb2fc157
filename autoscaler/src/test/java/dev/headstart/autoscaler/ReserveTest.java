package dev.headstart.autoscaler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.autoscaler.feedback.BacklogReading;
import dev.headstart.autoscaler.pool.PoolState;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.message.MatchEventType;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReserveTest {
  private final AutoscalerDriver driver = new AutoscalerDriver(HeadstartConfig.DEFAULTS);

  @Test
  void releasesTheReserveWhenIdleAndRebuildsItBeforeAFixture() {
    assertThat(driver.countWorkers(PoolState.WARM)).isEqualTo(577);
    driver.rate = 0;
    long kickoffMs = driver.nowMs + 1_600_000;
    driver.settings =
        new RuntimeSettings(
            null, List.of(new RuntimeSettings.Fixture("m2", kickoffMs, kickoffMs + 1000, 0)), null);
    driver.runSeconds(1300);
    assertThat(driver.countWorkers(PoolState.WARM)).isZero();
    assertThat(driver.countWorkers(PoolState.HOT)).isEqualTo(2);
    driver.runSeconds(300);
    assertThat(driver.countWorkers(PoolState.HOT) + driver.countWorkers(PoolState.WARM))
        .isEqualTo(630);
    assertThat(driver.countWorkers(PoolState.HOT))
        .as("hot for the opening load")
        .isBetween(55L, 70L);
  }

  @Test
  void sizesTheReserveForAFixturesExpectedPeak() {
    driver.rate = 0;
    long kickoffMs = driver.nowMs + 1_600_000;
    driver.settings =
        new RuntimeSettings(
            null,
            List.of(new RuntimeSettings.Fixture("m1", kickoffMs, kickoffMs + 9_000_000, 200_000)),
            null);
    driver.runSeconds(1600);

    assertThat(driver.countWorkers(PoolState.HOT) + driver.countWorkers(PoolState.WARM))
        .isEqualTo(210);
  }

  @Test
  void aRaisedCeilingReplacesMaxPeak() {
    AutoscalerDriver capped =
        new AutoscalerDriver(HeadstartConfig.DEFAULTS.with("autoscaler.max_peak", "200k/s"));
    capped.settings = new RuntimeSettings(800_000.0, List.of(), null);
    capped.runSeconds(1);

    assertThat(capped.launchCount).isEqualTo(840);
  }

  @Test
  void keepsAStandbyForAKickoffThatIsNotScheduled() {
    driver.rate = 0;
    driver.runSeconds(1300);
    assertThat(driver.countWorkers(PoolState.HOT)).isEqualTo(2);
    assertThat(driver.countWorkers(PoolState.WARM)).isEqualTo(88);
    driver.rate = 40_000;
    driver.runSeconds(11);
    assertThat(driver.countWorkers(PoolState.HOT)).isGreaterThanOrEqualTo(44);
  }

  @Test
  void holdsTheFleetThatTheSizingPredictsDespiteAWrongFullTime() {
    FleetSizing sizing = FleetSizing.compute(HeadstartConfig.DEFAULTS, 40_000);
    driver.sendEvent(MatchEventType.FULL_TIME);
    driver.runSeconds(1300);
    assertThat(driver.countWorkers(PoolState.HOT)).isEqualTo(sizing.hotWorkers());
    assertThat(driver.countWorkers(PoolState.WARM)).isEqualTo(sizing.warmWorkers());
    driver.sendEvent(MatchEventType.GOAL);
    driver.runSeconds(30);
    assertThat(driver.countWorkers(PoolState.HOT)).isEqualTo(sizing.alertHotWorkers());
  }

  @Test
  void appliesARunTimeCeilingAndAPinUntilItExpires() {
    driver.settings =
        new RuntimeSettings(
            800_000.0, List.of(), new RuntimeSettings.Pin(100, driver.nowMs + 100_000));
    driver.runSeconds(90);
    assertThat(driver.launchCount).isEqualTo(840);
    assertThat(driver.countWorkers(PoolState.HOT)).isEqualTo(100);
    driver.runSeconds(15);
    assertThat(driver.countWorkers(PoolState.HOT)).isLessThan(70);
  }

  @Test
  void growsFromTheBacklogAloneAndNeverShrinksOnMissingData() {
    driver.sendDigests = false;
    driver.backlog = new BacklogReading(300_000, 5000, 0);
    driver.runSeconds(11);
    assertThat(driver.countWorkers(PoolState.HOT)).isGreaterThan(90);

    driver.backlog = new BacklogReading(0, 0, 0);
    driver.runSeconds(60);
    driver.sendDigests = true;
    driver.backlog = BacklogReading.UNKNOWN;
    driver.runSeconds(60);
    assertThat(driver.countWorkers(PoolState.HOT)).isGreaterThan(90);

    driver.backlog = new BacklogReading(0, 0, 0);
    driver.runSeconds(1);
    assertThat(driver.countWorkers(PoolState.HOT)).isLessThan(56);
  }

  @Test
  void successorKeepsTheHotWorkersOfAnAnnouncedKickoff() {
    driver.rate = 0;
    driver.runSeconds(1300);
    driver.sendEvent(MatchEventType.KICKOFF);
    driver.runSeconds(70);
    long expectedHotCount = driver.countWorkers(PoolState.HOT);

    driver.failOver();
    driver.runSeconds(60);

    assertThat(driver.countWorkers(PoolState.HOT)).isGreaterThanOrEqualTo(expectedHotCount);
  }

  @Test
  void keepsTheReserveWhileReportsAreMissing() {
    driver.rate = 0;
    driver.runSeconds(60);
    driver.sendDigests = false;
    driver.runSeconds(1300);
    driver.sendDigests = true;
    driver.runSeconds(60);

    assertThat(driver.countWorkers(PoolState.HOT) + driver.countWorkers(PoolState.WARM))
        .isEqualTo(630);
  }

  @Test
  void launchesNothingWhenABrokerOfAnIdleClusterPauses() {
    driver.rate = 0;
    driver.runSeconds(1300);
    int expectedLaunchCount = driver.launchCount;

    driver.sendDigests = false;
    driver.runSeconds(2);
    driver.sendDigests = true;
    driver.runSeconds(10);

    assertThat(driver.launchCount).isEqualTo(expectedLaunchCount);
  }
}
