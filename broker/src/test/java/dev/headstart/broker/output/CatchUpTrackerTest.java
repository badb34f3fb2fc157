package dev.headstart.broker.output;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class CatchUpTrackerTest {
  @Test
  void aStreamCatchesUpUntilItReachesTheTailOfEveryShard() {
    CatchUpTracker tracker = new CatchUpTracker();
    assertThat(tracker.recordRead(1, 2000)).isEqualTo(new Backlog(2000, false));
    assertThat(tracker.recordRead(0, 60_000)).isEqualTo(new Backlog(60_000, true));
    assertThat(tracker.recordRead(0, 10)).isEqualTo(new Backlog(2000, true));
    assertThat(tracker.recordRead(1, 20)).isEqualTo(new Backlog(20, false));
  }

  @Test
  @ExpectedToFail(value = "journal/reader-recovery.md", withExceptions = AssertionError.class)
  void aCurrentStreamThatTheBrokerServesTooSlowlyKeepsItsPriority() {
    CatchUpTracker tracker = new CatchUpTracker();
    for (long ageMs = 0; ageMs <= 15_000; ageMs += 50) {
      assertThat(tracker.recordRead(0, ageMs).isCatchingUp()).isFalse();
    }
  }
}
