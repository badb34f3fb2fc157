package dev.headstart.simulator.calibration;

/**
 * One rise of a match's rate. Times are seconds since the start of the night.
 *
 * @param previousPeakS the peak of the same match's previous burst, or 0
 * @param peakRate messages per second over all matches at the peak
 * @param steepestRise the largest rise of the match's rate within {@link RiseFinder#RISE_S}
 */
record RecordedBurst(
    String match, int previousPeakS, int onsetS, int peakS, double peakRate, double steepestRise) {
  RecordedBurst scaleRates(double factor) {
    return new RecordedBurst(
        match, previousPeakS, onsetS, peakS, factor * peakRate, factor * steepestRise);
  }
}
