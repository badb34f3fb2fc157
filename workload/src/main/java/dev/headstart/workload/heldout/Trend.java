package dev.headstart.workload.heldout;

/**
 * A theme whose share of one match's texts rises linearly to {@code maxShare} in {@code riseS},
 * holds until {@code endS}, and fades in 10 s.
 */
record Trend(
    int matchIndex,
    int playerIndex,
    Theme theme,
    double startS,
    double riseS,
    double endS,
    double maxShare) {
  private static final double FADE_S = 10;

  double computeShare(double timeS) {
    double level = Math.min((timeS - startS) / riseS, 1 - (timeS - endS) / FADE_S);
    return maxShare * Math.max(0, Math.min(1, level));
  }
}
