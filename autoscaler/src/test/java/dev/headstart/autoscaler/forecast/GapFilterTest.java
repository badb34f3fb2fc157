package dev.headstart.autoscaler.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.headstart.autoscaler.signal.TrafficDigest;
import java.util.DoubleSummaryStatistics;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GapFilterTest {
  @ParameterizedTest
  @ValueSource(ints = {1000, 3000, 9000})
  void dipsAtALowerLevelDoNotProlongAPause(int dipPeriodMs) {
    BurstTracker tracker = new BurstTracker(20_000);
    long fallMs = 60_000;
    for (long nowMs = 0; nowMs < 2 * fallMs; nowMs += TrafficDigest.INTERVAL_MS) {
      double lowRate = nowMs % dipPeriodMs == 0 ? 100 : 150;
      tracker.addRate(nowMs < fallMs ? 1200 : lowRate, /* alerted= */ false, 1500, nowMs);
      if (nowMs > fallMs + GapFilter.MAX_GAP_MS + 2000) {
        assertThat(tracker.getRates().getRate(1)).as("rate at %d ms", nowMs).isLessThan(200);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.15, 0.25, 0.4})
  void noiseIsNeitherAPauseNorAFlush(double relativeDeviation) {
    BurstTracker tracker = new BurstTracker(10_000);
    Random random = new Random(1);
    DoubleSummaryStatistics loads = new DoubleSummaryStatistics();
    for (long nowMs = 0; nowMs < 1_800_000; nowMs += TrafficDigest.INTERVAL_MS) {
      double rate = 40_000 * Math.max(0, 1 + relativeDeviation * random.nextGaussian());
      tracker.addRate(rate, /* alerted= */ false, 600_000, nowMs);
      loads.accept(tracker.getLoad());
    }
    assertThat(loads.getAverage()).isCloseTo(40_000, withinPercentage(2));
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.05, 0.15, 0.25})
  void aPauseInNoisyTrafficKeepsTheLoad(double relativeDeviation) {
    BurstTracker tracker = new BurstTracker(10_000);
    Random random = new Random(1);
    for (long nowMs = 0; nowMs < 68_000; nowMs += TrafficDigest.INTERVAL_MS) {
      double rate = 40_000 * Math.max(0, 1 + relativeDeviation * random.nextGaussian());
      tracker.addRate(nowMs < 60_000 ? rate : 0, /* alerted= */ false, 600_000, nowMs);
    }
    assertThat(tracker.getLoad()).isGreaterThan(32_000);
  }

  @Test
  void theEndOfASpikeBelowAnOnsetIsNoPause() {
    BurstTracker tracker = new BurstTracker(10_000);
    for (long nowMs = 0; nowMs < 65_000; nowMs += TrafficDigest.INTERVAL_MS) {
      tracker.addRate(nowMs == 60_000 ? 3000 : 1000, /* alerted= */ false, 600_000, nowMs);
    }
    assertThat(tracker.getRates().getRate(4)).isEqualTo(1000);
  }
}
