package dev.headstart.broker.output;

import static dev.headstart.broker.http.BodySink.CpuClass.CATCH_UP;
import static dev.headstart.broker.http.BodySink.CpuClass.CURRENT;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CatchUpTrackerTest {
  @Test
  void aShardCatchesUpUntilItReachesTheTail() {
    CatchUpTracker tracker = new CatchUpTracker();
    tracker.recordRead(0, 60_000);
    tracker.recordRead(0, 2000);
    tracker.recordRead(1, 2000);
    assertThat(tracker.getCpuClass(0)).isEqualTo(CATCH_UP);
    assertThat(tracker.getCpuClass(1)).isEqualTo(CURRENT);

    tracker.recordRead(0, 10);
    assertThat(tracker.getCpuClass(0)).isEqualTo(CURRENT);
  }
}
