package dev.headstart.autoscaler.feedback;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;

class TrafficHistoryTest {
  private static final double MAX_RISE = 160_000;

  private final TrafficHistory history = new TrafficHistory();
  private long nowMs;

  /** Adds {@code durationS} seconds, and returns the rise to cover afterwards. */
  private double addRates(int durationS, boolean usable, IntToDoubleFunction rateBySecond) {
    for (int second = 0; second < durationS; second++) {
      nowMs += 1000;
      history.addRate(rateBySecond.applyAsDouble(second), usable, 600_000, nowMs);
      history.advanceTime(1000);
    }
    return history.getProfile().estimateUnwarnedRise(MAX_RISE);
  }

  private double addBurst(boolean warned) {
    addRates(100, true, unused -> 40_000);
    addRates(20, !warned, unused -> 340_000);
    return addRates(100, true, unused -> 40_000);
  }

  private static double computeVolatileRate(int second) {
    return 40_000 + 5000 * Math.sin(second / 6.0) + 4000 * Math.sin(second / 3.7);
  }

  @Test
  void coversNothingForNoiseOrATrend() {
    Random random = new Random(1);
    assertThat(
            addRates(
                900, true, second -> (40_000 + 20.0 * second) * (1 + 0.1 * random.nextGaussian())))
        .isLessThan(0.1 * MAX_RISE);
  }

  @Test
  void coversVolatileTrafficBeforeItsFirstLargeRise() {
    assertThat(addRates(60, true, TrafficHistoryTest::computeVolatileRate)).isEqualTo(MAX_RISE);
  }

  @Test
  void coversTrafficThatChangesInItsFirstSeconds() {
    assertThat(addRates(10, true, second -> 40_000 + 1000.0 * second))
        .isGreaterThan(0.9 * MAX_RISE);
  }

  @Test
  void scalesTheCoverOfTrafficFarBelowTheCeiling() {
    assertThat(addRates(60, true, second -> computeVolatileRate(second) / 100))
        .isBetween(3000.0, 3500.0);
  }

  @Test
  void coversOneRiseUpToTheSettingAndARepeatedOneInFull() {
    assertThat(addBurst(true)).isZero();
    assertThat(addBurst(false)).isEqualTo(MAX_RISE);
    assertThat(addBurst(false)).isGreaterThan(300_000);
    assertThat(addRates(8 * 3600, true, unused -> 40_000)).isLessThan(2000);
  }

  @Test
  void ignoresTheStartOfTrafficAndTheRecoveryFromADip() {
    addRates(100, true, unused -> 0);
    addRates(100, true, unused -> 40_000);
    addRates(5, true, unused -> 5000);
    assertThat(addRates(100, true, unused -> 40_000)).isZero();
  }

  @Test
  void keepsTheProfileOverTheTrickleOfAnIdleDay() {
    addRates(600, true, TrafficHistoryTest::computeVolatileRate);
    TrafficProfile evening = history.getProfile();
    addRates(86_400, true, unused -> 20);
    TrafficProfile next = history.getProfile();
    assertThat(next.meanRate()).isEqualTo(evening.meanRate());
    assertThat(next.volatility()).isEqualTo(evening.volatility());
    assertThat(next.peakRate()).isGreaterThan(0.97 * evening.peakRate());
  }

  @Test
  void coversNoMoreAfterBackfillsAboveTheCeilingThanAfterRisesToIt() {
    assertThat(estimateRiseAfterBackfills(3_000_000))
        .isLessThan(1.2 * new TrafficHistoryTest().estimateRiseAfterBackfills(600_000));
  }

  /** Returns the rise to cover three hours after two backfills at {@code offeredRate}. */
  private double estimateRiseAfterBackfills(double offeredRate) {
    addRates(600, true, second -> second % 300 >= 280 ? offeredRate : 40_000);
    return addRates(3 * 3600, true, unused -> 40_000);
  }
}
