package dev.headstart.workload.generator;

/** A height in [0, 1] over time: a ramp from {@code startS}, a plateau, then exponential decay. */
record Envelope(double startS, double rampS, RampShape shape, double plateauS, double halfLifeS) {
  private static final int HALF_LIVES_UNTIL_NEGLIGIBLE = 14;

  double computeHeight(double timeS) {
    double elapsedS = timeS - startS;
    if (elapsedS <= 0) {
      return 0;
    }
    if (elapsedS < rampS) {
      return shape.computeHeight(elapsedS / rampS);
    }
    // StrictMath keeps a seed's trace identical on every processor.
    return StrictMath.pow(0.5, Math.max(0, elapsedS - rampS - plateauS) / halfLifeS);
  }

  double getPeakS() {
    return startS + rampS;
  }

  double getEndS() {
    return getPeakS() + plateauS + HALF_LIVES_UNTIL_NEGLIGIBLE * halfLifeS;
  }
}
