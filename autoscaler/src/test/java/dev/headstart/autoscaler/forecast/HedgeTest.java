package dev.headstart.autoscaler.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class HedgeTest {
  private static final double CEILING = 600_000;
  private static final double BASELINE = 40_000;

  private static Hedge.Levels createLevels(double load) {
    return new Hedge.Levels(BASELINE, load, CEILING);
  }

  /** Integrates the design ramp numerically and returns the longest wait before the resume ends. */
  private static double simulateMaxWaitSeconds(
      double capacity, double load, int rampSeconds, int resumeSeconds) {
    double backlog = 0;
    double maxWait = 0;
    for (int timeMs = 0; timeMs < resumeSeconds * 1000 + 600; timeMs++) {
      double remaining = Math.max(0, 1 - timeMs / 1000.0 / rampSeconds);
      backlog =
          Math.max(
              0,
              backlog
                  + (Math.min(CEILING, load + (CEILING - BASELINE) * (1 - remaining * remaining))
                          - capacity)
                      / 1000);
      maxWait =
          Math.max(maxWait, Math.min(backlog / capacity, resumeSeconds + 0.6 - timeMs / 1000.0));
    }
    return maxWait;
  }

  @Property(seed = "14", tries = 100)
  void usesExactlyTheAllowedWait(
      @ForAll @IntRange(min = 40_000, max = 300_000) int load,
      @ForAll @IntRange(min = 5, max = 25) int rampSeconds,
      @ForAll @IntRange(min = 8, max = 40) int resumeSeconds) {
    double hedge =
        Hedge.computeCapacity(createLevels(load), rampSeconds * 1000L, resumeSeconds * 1000L, 1600);
    assertThat(simulateMaxWaitSeconds(load + hedge, load, rampSeconds, resumeSeconds))
        .isCloseTo(1.6, within(0.01));
  }

  @Test
  void isZeroWhenTheResumeFitsInTheDeadlineOrTheLoadIsAtTheCeiling() {
    assertThat(Hedge.computeCapacity(createLevels(40_000), 10_000, 500, 1600)).isZero();
    assertThat(Hedge.computeCapacity(createLevels(2 * CEILING), 10_000, 10_000, 1600)).isZero();
  }
}
