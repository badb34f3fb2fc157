package dev.headstart.core.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.StorageConfig;
import org.junit.jupiter.api.Test;

class PauseDetectorTest {
  private static final long RETENTION_MS = StorageConfig.DEFAULTS.minStateRetention().toMillis();

  private long monotonicMs;
  private long wallClockMs;
  private final PauseDetector pauses =
      new PauseDetector(StorageConfig.DEFAULTS, () -> monotonicMs, () -> wallClockMs);

  @Test
  void longPauseTaintsEarlierTimesAndTheNextSeconds() {
    long beforeMs = pauses.markTime();
    monotonicMs += RETENTION_MS / 8;
    assertThat(pauses.hasPausedSince(beforeMs)).isFalse();

    monotonicMs += RETENTION_MS;
    assertThat(pauses.hasPausedSince(pauses.markTime())).isTrue();
    monotonicMs += 3000;
    assertThat(pauses.hasPausedSince(pauses.markTime())).isFalse();
    assertThat(pauses.hasPausedSince(beforeMs)).isTrue();
  }

  @Test
  void pauseBeyondTheMarginOfARetryCounts() {
    monotonicMs += RETENTION_MS / 8 + 1;
    assertThat(pauses.hasPausedSince(pauses.markTime())).isTrue();
  }

  @Test
  void suspendedMachineCountsAsPaused() {
    wallClockMs += RETENTION_MS;
    assertThat(pauses.hasPausedSince(pauses.markTime())).isTrue();
  }
}
