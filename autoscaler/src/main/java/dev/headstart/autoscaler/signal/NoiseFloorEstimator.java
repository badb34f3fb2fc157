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
  private static final long MIN_BLOCK_MS = 10_000;
  private static final double MIN_BLOCK_OBSERVATIONS = 100;
  private static final int BLOCK_COUNT = 60;
  private static final int RECENT_BLOCK_COUNT = 2;
  private static final double QUANTILE = 0.3;

  private final double[] blockShares = new double[BLOCK_COUNT];
  // Begins with one block of 0, so that a decoy in the first seconds is not the noise floor.
  private long blockCount = 1;
  private long blockMs;
  private double blockExcessCount;
  private double blockObservationCount;
  private double share;

  void addInterval(double excessShare, double observationCount) {
    blockMs += TrafficDigest.INTERVAL_MS;
    blockExcessCount += excessShare * observationCount;
    blockObservationCount += observationCount;
    if (blockMs >= MIN_BLOCK_MS && blockObservationCount >= MIN_BLOCK_OBSERVATIONS) {
      blockShares[(int) (blockCount++ % BLOCK_COUNT)] =
          Math.max(0, blockExcessCount / blockObservationCount);
      double[] sorted = Arrays.copyOf(blockShares, (int) Math.min(blockCount, BLOCK_COUNT));
      Arrays.sort(sorted);
      share = sorted[(int) (QUANTILE * sorted.length)];
      for (int age = 1; age <= RECENT_BLOCK_COUNT; age++) {
        share = Math.min(share, blockShares[(int) ((blockCount - age) % BLOCK_COUNT)]);
      }
      blockMs = 0;
      blockExcessCount = 0;
      blockObservationCount = 0;
    }
  }

  double getShare() {
    return share;
  }
}
