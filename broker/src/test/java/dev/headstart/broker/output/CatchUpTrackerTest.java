package dev.headstart.broker.output;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CatchUpTrackerTest {
  @Test
  void aShardCatchesUpUntilItReachesTheTail() {
    CatchUpTracker tracker = new CatchUpTracker();
    tracker.recordRead(0, 60_000);
    tracker.recordRead(0, 2000);
    tracker.recordRead(1, 2000);
    assertThat(tracker.getBacklogMs(0)).isEqualTo(2000);
    assertThat(tracker.getBacklogMs(1)).isZero();

    tracker.recordRead(0, 10);
    assertThat(tracker.getBacklogMs(0)).isZero();
  }
}
