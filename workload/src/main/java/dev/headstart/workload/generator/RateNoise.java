package dev.headstart.workload.generator;

import java.util.Arrays;
import java.util.SplittableRandom;

/** A factor near 1 on a match's rate: 2% noise from second to second on a 5% drift over minutes. */
final class RateNoise {
  private static final double FAST_DEVIATION = 0.02;
  private static final double SLOW_DEVIATION = 0.05;
  private static final int SLOW_PERIOD_S = 120;

  private final double[] fastKnots;
  private final double[] slowKnots;

  RateNoise(int durationS, SplittableRandom random) {
    fastKnots = new double[durationS + 2];
    slowKnots = new double[durationS / SLOW_PERIOD_S + 2];
    Arrays.setAll(fastKnots, index -> FAST_DEVIATION * random.nextGaussian());
    Arrays.setAll(slowKnots, index -> index == 0 ? 0 : SLOW_DEVIATION * random.nextGaussian());
  }

  double computeBaselineFactor(double timeS) {
    return computeBurstFactor(timeS) + interpolateKnots(slowKnots, timeS / SLOW_PERIOD_S);
  }

  /** Bursts have no drift, so that they reach their planned peak. */
  double computeBurstFactor(double timeS) {
    return 1 + interpolateKnots(fastKnots, timeS);
  }

  private static double interpolateKnots(double[] knots, double position) {
    int index = (int) position;
    return knots[index] + (position - index) * (knots[index + 1] - knots[index]);
  }
}
