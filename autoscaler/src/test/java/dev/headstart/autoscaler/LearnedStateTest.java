package dev.headstart.autoscaler;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.autoscaler.feedback.LearnedValues;
import dev.headstart.autoscaler.feedback.TrafficProfile;
import dev.headstart.autoscaler.pool.PoolState;
import dev.headstart.core.Json;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.message.MatchEventType;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class LearnedStateTest {
  @Test
  void successorKeepsTheCoverForRisesWithoutAWarning() {
    AutoscalerDriver driver = new AutoscalerDriver(HeadstartConfig.DEFAULTS);
    driver.runBurst();
    driver.runSeconds(60);
    driver.failOver();
    driver.runSeconds(60);
    assertThat(driver.countWorkers(PoolState.HOT)).isBetween(130L, 160L);
  }

  @Test
  void successorLearnsNothingFromResumesThatItsFirstDecisionFinds() {
    AutoscalerDriver driver = new AutoscalerDriver(HeadstartConfig.DEFAULTS);
    driver.sendEvent(MatchEventType.GOAL);
    driver.runSeconds(8);
    assertThat(driver.countWorkers(PoolState.RESUMING)).isPositive();
    driver.failOver();
    driver.resetStateTimes();
    driver.resumeMsByTier = tier -> 1750;

    driver.runSeconds(2);

    assertThat(driver.decision.learned().resumeMs()).isEqualTo(10_000);
  }

  @Test
  void successorKeepsAPeakAboveMaxPeak() {
    AutoscalerDriver driver =
        new AutoscalerDriver(HeadstartConfig.DEFAULTS.with("autoscaler.max_peak", "200k/s"));
    assertThat(driver.launchCount).isEqualTo(210);
    driver.sendEvent(MatchEventType.GOAL);
    driver.runSeconds(20);
    driver.runBurst();
    driver.failOver();
    driver.runSeconds(120);
    assertThat(driver.decision.inputs().targetTotalCapacity()).isGreaterThan(380_000);
  }

  @Test
  void resetDiscardsWhatWasLearnedAlsoForASuccessor() {
    AutoscalerDriver driver = new AutoscalerDriver(HeadstartConfig.DEFAULTS);
    long quietCount = driver.countWorkers(PoolState.HOT);
    driver.runBurst();
    driver.runSeconds(60);
    assertThat(driver.countWorkers(PoolState.HOT)).isGreaterThan(2 * quietCount);

    driver.settings = new RuntimeSettings(null, List.of(), null, null, 1);
    driver.failOver();
    driver.runSeconds(30);

    assertThat(driver.countWorkers(PoolState.HOT)).isEqualTo(quietCount);
  }

  @Test
  @Tag("long")
  void returnsToTheWarmPoolAfterAnEpisodeOfSlowResumes() {
    AutoscalerDriver driver = new AutoscalerDriver(HeadstartConfig.DEFAULTS);
    driver.resumeMsByTier = tier -> 50_000;
    driver.sendEvent(MatchEventType.GOAL);
    driver.runSeconds(600);
    assertThat(driver.countWorkers(PoolState.HOT)).isGreaterThan(550);

    driver.resumeMsByTier = tier -> 10_000;
    driver.runSeconds(1800);

    assertThat(driver.countWorkers(PoolState.HOT)).isLessThan(150);
  }

  @Test
  void avoidsATierWhoseResumesHaveHung() {
    AutoscalerDriver driver =
        new AutoscalerDriver(
            HeadstartConfig.DEFAULTS.with(
                "warm_pool.tiers",
                "[{name: a, kind: frozen, resume: 1s, price: 0.35}, {name: b, kind: hibernated, resume: 10s, price: 0.1}]"));
    driver.resumeMsByTier = tier -> tier.equals("a") ? Long.MAX_VALUE : 10_000;
    for (int burst = 0; burst < 2; burst++) {
      driver.runSeconds(120);
      driver.sendEvent(MatchEventType.GOAL);
      driver.runSeconds(25);
      if (burst == 0) {
        driver.runBurst();
      }
    }

    assertThat(driver.countWorkers(PoolState.HOT)).isGreaterThan(450);
  }

  /** Each week has a backfill at noon, a trickle, and a match; the cluster is off in between. */
  @Test
  @Tag("long")
  void aSeasonKeepsItsPeakAndForgetsItsBackfills() {
    AutoscalerDriver driver =
        new AutoscalerDriver(HeadstartConfig.DEFAULTS.with("autoscaler.max_peak", "200k/s"));
    long firstQuietCount = driver.countWorkers(PoolState.HOT);
    for (int week = 0; week < 10; week++) {
      driver.sendEvent(MatchEventType.GOAL);
      driver.runSeconds(20);
      driver.runBurst();
      skipHours(driver, 7 * 24 - 8);
      for (int part = 0; week % 5 == 4 && part < 4; part++) {
        driver.rate = part % 2 == 0 ? 2000 : 390_000;
        driver.runSeconds(60);
      }
      driver.rate = 5;
      driver.runSeconds(60);
      skipHours(driver, 8);
      driver.rate = 40_000;
      driver.runSeconds(180);

      assertThat(driver.countWorkers(PoolState.HOT))
          .as("week %d", week)
          .isLessThan(firstQuietCount + 10);
      assertThat(driver.decision.inputs().peakRate())
          .as("week %d", week)
          .isBetween(300_000.0, 400_000.0);
    }
  }

  private static void skipHours(AutoscalerDriver driver, int hours) {
    driver.failOver();
    driver.nowMs += Duration.ofHours(hours).toMillis();
  }

  @Test
  void continuesFromTheStateThatTheFirstReleaseSaved() {
    String json =
        """
        {"warnings": {"m1": [{"signal": "keyword", "start_ms": -9000, "renewed_ms": -9000}]},
         "bursting": false, "idle_ms": 0, "cover_hold_ms": 291000,
         "learned": {"worker_rate": 700.0, "cold_start_ms": 70000, "resume_ms": 15000,
                     "resume_failure_share": 0.125, "ramp_ms": 8000},
         "signal_outcomes": [{"signal": "event", "hit_count": 3, "dismissed_hit_count": 0,
                              "false_alarm_count": 1, "total_lead_ms": 60000}]}
        """;
    AutoscalerState saved = Json.decode(json.getBytes(UTF_8), AutoscalerState.class);
    Autoscaler autoscaler = new Autoscaler(HeadstartConfig.DEFAULTS, AutoscalerState.INITIAL);
    autoscaler.adoptState(saved, List.of(), 0);

    LearnedValues expected =
        new LearnedValues(
            700, 70_000, 15_000, Map.of("warm", 15_000L), 0.125, 8000, TrafficProfile.EMPTY);
    assertThat(autoscaler.getState(0))
        .isEqualTo(
            new AutoscalerState(
                saved.warnings(), false, 0, 291_000, expected, saved.signalOutcomes(), 0, 0, null));
  }
}
