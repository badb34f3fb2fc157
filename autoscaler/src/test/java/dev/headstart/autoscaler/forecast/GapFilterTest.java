package dev.headstart.autoscaler.forecast;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.autoscaler.signal.TrafficDigest;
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
}
