package dev.headstart.broker.control;

import static dev.headstart.broker.control.AcknowledgementMonitor.MAX_NORMAL_DELAY_MS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AcknowledgementMonitorTest {
  private final AcknowledgementMonitor monitor = new AcknowledgementMonitor();

  @Test
  void reportsNoDelayForOverlappingQuickSaves() {
    long previousId = monitor.beginSave(0);
    for (long nowMs = 100; nowMs < 5000; nowMs += 100) {
      long saveId = monitor.beginSave(nowMs);
      monitor.endSave(previousId, /* unavailable= */ false, nowMs);
      assertThat(monitor.pollDelays(nowMs).producersDelayed()).isFalse();
      previousId = saveId;
    }
  }

  @Test
  void reportsAnOverdueSaveUntilThePollAfterItsEnd() {
    long saveId = monitor.beginSave(0);
    assertThat(monitor.pollDelays(MAX_NORMAL_DELAY_MS).producersDelayed()).isFalse();
    assertThat(monitor.pollDelays(MAX_NORMAL_DELAY_MS + 1).producersDelayed()).isTrue();
    monitor.endSave(saveId, /* unavailable= */ false, 1000);
    assertThat(monitor.pollDelays(1100).producersDelayed()).isTrue();
    assertThat(monitor.pollDelays(1200).producersDelayed()).isFalse();
  }

  @Test
  void reportsASaveThatFailsAtOnce() {
    monitor.endSave(monitor.beginSave(0), /* unavailable= */ true, 1);
    assertThat(monitor.pollDelays(2).producersDelayed()).isTrue();
  }
}
