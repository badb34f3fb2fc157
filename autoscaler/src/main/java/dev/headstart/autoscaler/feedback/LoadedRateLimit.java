package dev.headstart.autoscaler.feedback;

import dev.headstart.autoscaler.signal.MovingAverage;
import java.util.List;

/**
 * Keeps a few lightly loaded workers from raising the rate that a burst is planned with. Not
 * thread-safe.
 *
 * <p>Workers share cores, caches and memory, so a whole busy fleet scores less per worker than its
 * first members do. A rate above the configured one therefore counts only once it has been measured
 * under load, or is so much higher that the configured one cannot be the loaded rate.
 */
public final class LoadedRateLimit {
  /** Two hardware threads of one core together are no slower than one. */
  private static final double MAX_CONTENTION_RATIO = 2;

  /** The fleet is loaded when the busy workers can score this share of the ceiling. */
  private static final double LOADED_SHARE_OF_CEILING = 0.5;

  private static final long LOAD_WINDOW_MS = 3000;

  private final double configuredRate;
  private final MovingAverage busyWorkerCount = new MovingAverage(LOAD_WINDOW_MS);
  private double maxRate;
  private long lastReportMs = Long.MAX_VALUE;

  public LoadedRateLimit(double configuredRate) {
    this.configuredRate = configuredRate;
    maxRate = configuredRate;
    busyWorkerCount.addValue(0, LOAD_WINDOW_MS);
  }

  /** Call it for every decision, with the mean rate that includes {@code reports}. */
  public void addReports(
      List<WorkerThroughput> reports, double meanRate, double ceiling, long nowMs) {
    if (nowMs > lastReportMs) {
      double durationMs = (double) (nowMs - lastReportMs);
      double busyMs = reports.stream().mapToDouble(WorkerThroughput::busyMs).sum();
      busyWorkerCount.addValue(busyMs / durationMs, durationMs);
    }
    lastReportMs = nowMs;
    if (busyWorkerCount.getMean() * meanRate >= LOADED_SHARE_OF_CEILING * ceiling
        || meanRate > MAX_CONTENTION_RATIO * maxRate) {
      restoreRate(meanRate);
    }
  }

  /** Accepts {@code meanRate} as a rate under load. */
  public void restoreRate(double meanRate) {
    maxRate = Math.max(configuredRate, meanRate);
  }

  /** Returns the factor, at most 1, for the rates of workers whose mean is {@code meanRate}. */
  public double getScale(double meanRate) {
    return Math.min(1, maxRate / meanRate);
  }
}
