package dev.headstart.autoscaler.feedback;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ShortageClassifierTest {
  private final ShortageClassifier classifier = new ShortageClassifier();

  private double getLimitAfter(
      double offeredRate, double hotCapacity, boolean refusing, long nowMs) {
    classifier.addRates(offeredRate, offeredRate, hotCapacity, nowMs);
    classifier.setRefusing(refusing, 10_000);
    return classifier.getCapacityLimit();
  }

  @Test
  void setsNoLimitWhenTheRateOutgrewTheHotPool() {
    getLimitAfter(40_000, 44_000, false, 0);
    getLimitAfter(90_000, 44_000, false, 1000);
    assertThat(getLimitAfter(44_000, 44_000, true, 3000)).isInfinite();
  }

  @Test
  void ignoresRetriesUntilLostWorkersAreReplaced() {
    getLimitAfter(40_000, 44_000, false, 0);
    getLimitAfter(40_000, 14_000, false, 1000);
    assertThat(getLimitAfter(40_000, 14_000, true, 2000)).isEqualTo(80_000);
    assertThat(getLimitAfter(200_000, 14_000, true, 10_000)).isEqualTo(80_000);
    assertThat(getLimitAfter(200_000, 80_000, true, 30_000)).isInfinite();
  }
}
