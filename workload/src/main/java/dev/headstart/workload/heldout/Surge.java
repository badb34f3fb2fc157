package dev.headstart.workload.heldout;

/**
 * The messages that a burst adds to one match's baseline.
 *
 * @param rampExponent the ramp's shape: 1 is linear, less is concave and more is convex
 * @param addedRate messages per second at the peak
 */
record Surge(
    int matchIndex,
    int playerIndex,
    double peakS,
    double rampS,
    double rampExponent,
    double halfLifeS,
    double addedRate,
    double hotKeyShare) {
  private static final double PLATEAU_S = 2;
  private static final double DECAY_HALF_LIVES = 14;

  double computeRate(double timeS) {
    double sincePeakS = timeS - peakS;
    if (sincePeakS <= -rampS || sincePeakS > DECAY_HALF_LIVES * halfLifeS) {
      return 0;
    }
    return sincePeakS < 0
        ? addedRate * Math.pow(1 + sincePeakS / rampS, rampExponent)
        : addedRate * Math.pow(0.5, Math.max(0, sincePeakS - PLATEAU_S) / halfLifeS);
  }
}
