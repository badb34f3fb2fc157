package dev.headstart.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class LagDetectorTest {
  private static final long HISTORY_COUNT = 1_000_000;
  private static final long STEP_MS = 10;

  @Test
  void staysOnABrokerThatIsLessThan500MsBehind() {
    assertThat(simulateMoveTimesMs(timeMs -> timeMs - 450, 9)).isEmpty();
  }

  @Test
  void leavesASlowBrokerWithinOneSecond() {
    assertThat(simulateMoveTimesMs(timeMs -> timeMs / 10, 9).get(0)).isBetween(500L, 1000L);
  }

  @Test
  void staysWhenTheApplicationIsTheBottleneck() {
    assertThat(simulateMoveTimesMs(timeMs -> timeMs / 10, 1)).isEmpty();
  }

  @Test
  void staysWhileReadingHistory() {
    assertThat(simulateMoveTimesMs(timeMs -> timeMs - HISTORY_COUNT, 9)).isEmpty();
  }

  @Test
  void staysWhileCatchingUp() {
    assertThat(simulateMoveTimesMs(timeMs -> Math.min(timeMs, 2 * timeMs - 20_000), 9)).isEmpty();
  }

  @Test
  void backsOffWhenAllBrokersAreSlow() {
    List<Long> moveTimesMs = simulateMoveTimesMs(timeMs -> timeMs / 2, 9);
    assertThat(moveTimesMs).hasSizeBetween(20, 30);
    assertThat(moveTimesMs.get(10) - moveTimesMs.get(9)).isBetween(4800L, 5000L);
  }

  /**
   * Simulates two minutes of one record per ms on each of two shards. Shard 1 is always current.
   *
   * @param positionByTimeMs the offset that shard 0 delivers, relative to its end at time 0
   * @param readMs how much of each 10 ms step the consumer waits for bytes
   */
  private static List<Long> simulateMoveTimesMs(LongUnaryOperator positionByTimeMs, long readMs) {
    EndOffsetHistory history = new EndOffsetHistory();
    LagDetector detector = new LagDetector(history, 0);
    List<Long> moveTimesMs = new ArrayList<>();
    for (long timeMs = 0; timeMs < 120_000; timeMs += STEP_MS) {
      long nowNs = MILLISECONDS.toNanos(timeMs);
      if (timeMs % 100 == 0) {
        history.addSample(nowNs, Map.of(0, HISTORY_COUNT + timeMs, 1, timeMs));
      }
      detector.addReadTime(MILLISECONDS.toNanos(readMs));
      assertThat(detector.checkArrival(1, timeMs, nowNs)).isFalse();
      if (detector.checkArrival(0, HISTORY_COUNT + positionByTimeMs.applyAsLong(timeMs), nowNs)) {
        moveTimesMs.add(timeMs);
      }
    }
    return moveTimesMs;
  }
}
