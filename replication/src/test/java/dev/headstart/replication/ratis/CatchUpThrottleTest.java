package dev.headstart.replication.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatchUpThrottleTest {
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
}
