package dev.headstart.autoscaler;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.autoscaler.feedback.LearnedValues;
import dev.headstart.autoscaler.feedback.TrafficProfile;
import dev.headstart.autoscaler.pool.PoolState;
import dev.headstart.core.Json;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.message.MatchEventType;
import java.util.Map;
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
    autoscaler.adoptState(saved, 0);

    LearnedValues expected =
        new LearnedValues(
            700, 70_000, 15_000, Map.of("warm", 15_000L), 0.125, 8000, TrafficProfile.EMPTY);
    assertThat(autoscaler.getState(0))
        .isEqualTo(
            new AutoscalerState(
                saved.warnings(), false, 0, 291_000, expected, saved.signalOutcomes()));
  }
}
