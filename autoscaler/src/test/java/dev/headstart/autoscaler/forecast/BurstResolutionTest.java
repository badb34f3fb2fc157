package dev.headstart.autoscaler.forecast;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.autoscaler.feedback.SignalStatistics;
import dev.headstart.autoscaler.signal.SignalKind;
import dev.headstart.autoscaler.signal.TextFiring;
import dev.headstart.autoscaler.signal.TrafficDigest;
import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.message.MatchEvent;
import dev.headstart.core.message.MatchEventType;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BurstResolutionTest {
  @Test
  void endsABurstThatPeaksNearTheBaseline() {
    BurstTracker tracker = new BurstTracker(10_000);
    int peakCount = 0;
    for (long nowMs = 0; nowMs < 200_000; nowMs += TrafficDigest.INTERVAL_MS) {
      double rise = Math.max(0, Math.min(1, (nowMs - 100_000) / 10_000.0));
      peakCount += tracker.addRate(400_000 + 100_000 * rise, true, 600_000, nowMs) ? 1 : 0;
    }

    assertThat(peakCount).isOne();
    assertThat(tracker.isBeforePeak()).isFalse();
  }

  @Test
  void keepsATextWarningThatBeginsWithASmallRiseDuringAnOlderAlert() {
    MatchAlert alert = new MatchAlert(AutoscalerConfig.DEFAULTS, new SignalStatistics());
    alert.addEvent(new MatchEvent("m1", MatchEventType.GOAL, "p9"), 0);
    alert.addFirings(List.of(new TextFiring(SignalKind.KEYWORD, 61_000, true)), 70_000);

    alert.resolveBurst(60_000, 0.15);
    alert.expireWarnings(110_000);
    alert.updateActiveWarnings(110_000);

    assertThat(alert.getActiveWarnings())
        .extracting(Warning::signal)
        .containsExactly(SignalKind.KEYWORD);
  }

  @Test
  void opensAWarningForAFiringThatIsReportedLongAfterItsStart() {
    MatchAlert alert = new MatchAlert(AutoscalerConfig.DEFAULTS, new SignalStatistics());
    alert.addFirings(List.of(), 69_750);

    alert.addFirings(List.of(new TextFiring(SignalKind.SENTIMENT, 60_000, true)), 70_000);
    alert.updateActiveWarnings(70_000);

    assertThat(alert.getActiveWarnings()).extracting(Warning::startMs).containsExactly(60_000L);
  }

  @Test
  void doesNotReopenTheWarningOfReactionsThatKeepFiring() {
    MatchAlert alert = new MatchAlert(AutoscalerConfig.DEFAULTS, new SignalStatistics());
    alert.addFirings(List.of(new TextFiring(SignalKind.KEYWORD, 61_000, false)), 70_000);
    alert.resolveBurst(60_000, 0.9);

    alert.addFirings(List.of(new TextFiring(SignalKind.KEYWORD, 61_000, true)), 70_250);
    alert.updateActiveWarnings(70_250);

    assertThat(alert.getActiveWarnings()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"4000, 3000, 0", "20000, 10000, 1", "20000, 20000, 0"})
  void hedgesAnUnconfirmedWarningThroughASilenceShorterThanItsFiring(
      long firingMs, long silenceMs, int expectedWarningCount) {
    MatchAlert alert = new MatchAlert(AutoscalerConfig.DEFAULTS, new SignalStatistics());
    alert.addFirings(List.of(new TextFiring(SignalKind.KEYWORD, 0, false)), firingMs);

    alert.updateActiveWarnings(firingMs + silenceMs);

    assertThat(alert.getActiveWarnings()).hasSize(expectedWarningCount);
  }

  @ParameterizedTest
  @CsvSource({"19000, 0.9", "33000, 0.9", "33000, 0.3"})
  void keepsAnEventAfterABurstOfAnySize(long peakDetectedMs, double riseOfCeiling) {
    MatchAlert alert = new MatchAlert(AutoscalerConfig.DEFAULTS, new SignalStatistics());
    alert.addEvent(new MatchEvent("m1", MatchEventType.GOAL, "p9"), 0);

    alert.resolveBurst(peakDetectedMs - 13_000, riseOfCeiling);
    alert.updateActiveWarnings(peakDetectedMs);

    assertThat(alert.getActiveWarnings()).hasSize(1);
  }
}
