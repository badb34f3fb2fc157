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
    assertThat(tracker.getBacklog(0).isCatchingUp()).isTrue();
    assertThat(tracker.getBacklog(1).isCatchingUp()).isFalse();

    tracker.recordRead(0, 10);
    assertThat(tracker.getBacklog(0).isCatchingUp()).isFalse();
  }
}
