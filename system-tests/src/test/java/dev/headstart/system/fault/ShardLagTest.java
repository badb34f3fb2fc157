package dev.headstart.system.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class ShardLagTest {
  @Test
  void staysWhileLessThan500MsBehind() {
    assertThat(simulateMoveTimesMs(timeMs -> timeMs - 400)).isEmpty();
  }

  @Test
  void leavesSlowBrokersAtDoublingIntervals() {
    assertThat(simulateMoveTimesMs(timeMs -> timeMs / 10))
        .containsExactly(1000L, 1600L, 2800L, 5200L);
  }

  /** Simulates ten seconds of one record per ms. */
  private static List<Long> simulateMoveTimesMs(LongUnaryOperator positionByTimeMs) {
    ShardLag lag = new ShardLag();
    List<Long> moveTimesMs = new ArrayList<>();
    for (long timeMs = 0; timeMs < 10_000; timeMs += 100) {
      lag.addEndOffset(timeMs, timeMs);
      if (lag.checkPosition(positionByTimeMs.applyAsLong(timeMs), timeMs)) {
        moveTimesMs.add(timeMs);
      }
    }
    return moveTimesMs;
  }
}
