package dev.headstart.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CpuStarvationMeterTest {
  private long nowMs;
  private int stealPercent;
  private final CpuStarvationMeter meter =
      new CpuStarvationMeter(
          () -> new CpuStarvationMeter.CpuTimes(nowMs * stealPercent / 100, nowMs), 0);

  @Test
  void measuresAQuotaAndItsEnd() {
    runTicks(100, 10);
    assertThat(meter.getPercent()).isEqualTo(75);

    runTicks(CpuStarvationMeter.TICK_MS, 40);
    assertThat(meter.getPercent()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {300, 900, 5000})
  void onePauseCountsLittle(long pauseMs) {
    runTicks(CpuStarvationMeter.TICK_MS, 40);
    runTicks(pauseMs, 1);

    assertThat(meter.getPercent()).isLessThanOrEqualTo(10);
  }

  @Test
  void measuresStealTimeThatDelaysNoTimer() {
    stealPercent = 50;
    runTicks(CpuStarvationMeter.TICK_MS, 80);

    assertThat(meter.getPercent()).isEqualTo(50);
  }

  @Test
  void readsLinuxStatisticsWithoutTheGuestTimes() {
    assertThat(CpuStarvationMeter.parseCpuTimes("cpu  1 2 3 4 5 6 7 80 9 10"))
        .isEqualTo(new CpuStarvationMeter.CpuTimes(80, 108));
  }

  private void runTicks(long intervalMs, int count) {
    for (int index = 0; index < count; index++) {
      nowMs += intervalMs;
      meter.recordTick(nowMs);
    }
  }
}
