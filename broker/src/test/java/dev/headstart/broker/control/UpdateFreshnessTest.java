package dev.headstart.broker.control;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UpdateFreshnessTest {
  private final UpdateFreshness freshness = new UpdateFreshness(0);

  @Test
  void waitsTenSecondsForTheFirstUpdate() {
    for (long nowMs = 0; nowMs < 60_000; nowMs += 250) {
      freshness.recordTick(nowMs);

      assertThat(freshness.isCurrent(nowMs)).isEqualTo(nowMs >= 10_000);
    }
  }

  @Test
  void waitsAfterAPauseAlthoughABufferedUpdateArrives() {
    freshness.recordUpdate();
    assertThat(freshness.isCurrent(100)).isTrue();

    assertThat(freshness.isCurrent(3000)).isFalse();
    freshness.recordTick(3000);
    freshness.recordUpdate();

    assertThat(freshness.isCurrent(3499)).isFalse();
    assertThat(freshness.isCurrent(3500)).isTrue();
  }
}
