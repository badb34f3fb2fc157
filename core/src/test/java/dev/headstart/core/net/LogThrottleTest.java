package dev.headstart.core.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LogThrottleTest {
  private final LogThrottle throttle = new LogThrottle();

  @Test
  void permitsEachKeyOncePerInterval() {
    assertThat(throttle.tryAcquire("a", 0)).isTrue();
    assertThat(throttle.tryAcquire("b", 1)).isTrue();
    assertThat(throttle.tryAcquire("a", LogThrottle.INTERVAL_NS - 1)).isFalse();
    assertThat(throttle.tryAcquire("a", LogThrottle.INTERVAL_NS)).isTrue();
  }

  @Test
  void limitsLinesOverAllKeys() {
    assertThat(IntStream.range(0, 1000).filter(index -> throttle.tryAcquire("key" + index, 0)))
        .hasSize(LogThrottle.MAX_KEYS);
  }
}
