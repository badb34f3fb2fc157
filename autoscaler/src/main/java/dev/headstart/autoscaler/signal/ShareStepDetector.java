package dev.headstart.autoscaler.signal;

/**
 * Detects a further rise of a share that is already high: a warning in the same words as the burst
 * or decoy before it. The expected share continues the downward trend of the preceding seconds. Not
 * thread-safe.
 */
final class ShareStepDetector {
  private static final double WINDOW_INTERVALS = 32;
  private static final double TREND_MULTIPLIER =
      1 + TextSignals.LEARNING_LAG_INTERVALS / WINDOW_INTERVALS;
  private static final double MAX_LOG_ODDS_DECLINE = 0.45;
  private static final double MIN_EXPECTED_SHARE = 0.04;
  private static final double MAX_EXPECTED_SHARE = 0.99;
  // As a fraction of the observations that are not flagged.
  private static final double STEP = 0.2;

  private final MovingAverage precedingShare = new MovingAverage(WINDOW_INTERVALS);
  private final MovingAverage earlierShare = new MovingAverage(WINDOW_INTERVALS);
  private final ShareCusum cusum = new ShareCusum();

  void addObservations(double flaggedCount, double observationCount) {
    double share = precedingShare.getMean();
    double decline =
        Math.min(
            TREND_MULTIPLIER * Math.max(0, earlierShare.getMean() - share),
            MAX_LOG_ODDS_DECLINE * share * (1 - share));
    double expectedShare =
        Math.max(MIN_EXPECTED_SHARE, Math.min(share - decline, MAX_EXPECTED_SHARE));
    cusum.addObservations(
        flaggedCount,
        observationCount,
        expectedShare,
        expectedShare + Math.max(0.5 * (1 - MAX_EXPECTED_SHARE), STEP * (1 - expectedShare)));
  }

  /** Adds an interval that is old enough not to contain a step that is still being tested. */
  void learnPrecedingShare(double flaggedCount, double observationCount) {
    if (observationCount > 0) {
      precedingShare.addValue(flaggedCount / observationCount);
      earlierShare.addValue(precedingShare.getMean());
    }
  }

  double getStrength() {
    return cusum.getStrength();
  }
}
