package dev.headstart.autoscaler.signal;

import java.util.Arrays;

/**
 * Measures the share of a match's texts that one test attributes to a new topic at an ordinary
 * time, by chance or because topics drift. Not thread-safe.
 *
 * <p>It is a low quantile over the latest blocks, as in an ordered-statistic constant false alarm
 * rate (CFAR) detector. A mean, or a count of false alarms, would let a series of decoys raise the
 * threshold above the real warning that follows them.
 *
 * <p>It is never above either of the last two blocks. A baseline that was frozen during a burst
 * differs more from drifting texts than the renewed one, for which that quantile is too high.
 */
final class NoiseFloorEstimator {

  private final DetectorParameters.NoiseFloor parameters;
  private final double[] blockShares;
  // Begins with one block of 0, so that a decoy in the first seconds is not the noise floor.
  private long blockCount = 1;
  private long blockMs;
  private double blockExcessCount;
  private double blockObservationCount;
  private double share;

  NoiseFloorEstimator(DetectorParameters.NoiseFloor parameters) {
    this.parameters = parameters;
    blockShares = new double[parameters.blockCount()];
  }

  void addInterval(double excessShare, double observationCount) {
    blockMs += TrafficDigest.INTERVAL_MS;
    blockExcessCount += excessShare * observationCount;
    blockObservationCount += observationCount;
    if (blockMs >= parameters.minBlockMs()
        && blockObservationCount >= parameters.minBlockObservations()) {
      blockShares[(int) (blockCount++ % parameters.blockCount())] =
          Math.max(0, blockExcessCount / blockObservationCount);
      double[] sorted =
          Arrays.copyOf(blockShares, (int) Math.min(blockCount, parameters.blockCount()));
      Arrays.sort(sorted);
      share = sorted[(int) (parameters.quantile() * sorted.length)];
      for (int age = 1; age <= parameters.recentBlockCount(); age++) {
        share = Math.min(share, blockShares[(int) ((blockCount - age) % parameters.blockCount())]);
      }
      blockMs = 0;
      blockExcessCount = 0;
      blockObservationCount = 0;
    }
  }

  double getShare() {
    return share;
  }

  /** Returns the share that this floor adds to a test's thresholds. */
  double computeAddedShare(double noiseMargin) {
    double excess = Math.max(0, share - parameters.toleratedShare());
    return Math.min(parameters.maxAddedShare(), noiseMargin * excess);
  }
}
