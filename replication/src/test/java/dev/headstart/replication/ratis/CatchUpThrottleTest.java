package dev.headstart.replication.ratis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatchUpThrottleTest {
  private final CatchUpThrottle loadedThrottle = new CatchUpThrottle(MILLISECONDS.toNanos(150), 0);
  private long commitIndex = 1000;
  private long clockNs;

  @ParameterizedTest
  @CsvSource({
    "100, 1004, 10, true", // Live entries queue, and commit without the follower.
    "100, 1001, 10, false", // No queue.
    "990, 1004, 10, false", // The follower is not catching up.
    "100, 1004, 200, false" // Nothing commits without the follower.
  })
  void yieldsOnlyToAQueueThatCommitsWithoutTheFollower(
      long nextIndex, long lastIndex, long nowNs, boolean expected) {
    CatchUpThrottle throttle = new CatchUpThrottle(150, 0);
    throttle.shouldYield(nextIndex, 999, lastIndex, 0);
    throttle.shouldYield(nextIndex, 1000, lastIndex, 0);

    assertThat(throttle.shouldYield(nextIndex, 1000, lastIndex, nowNs)).isEqualTo(expected);
  }

  @Test
  void stopsYieldingAfterFiveMinutesUntilTheFollowerHasCaughtUp() {
    assertThat(commitEntries(299, 4)).isTrue();
    assertThat(commitEntries(2, 4)).isFalse();
    assertThat(commitEntries(3600, 4)).isFalse();

    loadedThrottle.recordSyncedIndex(commitIndex - 1, commitIndex);
    assertThat(commitEntries(299, 4)).isTrue();
  }

  @Test
  void countsOnlyTheTimeThatItYields() {
    assertThat(commitEntries(3600, 1)).isFalse();
    assertThat(commitEntries(150, 4)).isTrue();
    // The appender does not call the throttle while it probes an unreachable follower.
    clockNs += SECONDS.toNanos(3600);
    assertThat(commitEntries(149, 4)).isTrue();
    assertThat(commitEntries(2, 4)).isFalse();
  }

  /**
   * Commits an entry every 10 ms without the follower, and returns whether it yields at the end.
   */
  private boolean commitEntries(int durationSeconds, int queuedCount) {
    boolean yields = false;
    for (int step = 0; step < 100 * durationSeconds; step++) {
      clockNs += MILLISECONDS.toNanos(10);
      commitIndex++;
      loadedThrottle.recordSyncedIndex(commitIndex - 500, commitIndex);
      yields =
          loadedThrottle.shouldYield(
              commitIndex - 499, commitIndex, commitIndex + queuedCount, clockNs);
    }
    return yields;
  }
}
