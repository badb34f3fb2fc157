package dev.headstart.autoscaler.feedback;

import dev.headstart.autoscaler.pool.PoolWorker;
import dev.headstart.autoscaler.signal.MovingAverage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Learns each worker's rate as messages per second of busy time. Not thread-safe.
 *
 * <p>Reports are weighted by busy time, so those near saturation dominate. A worker without enough
 * measurements is assumed to have the mean rate of the measured ones.
 */
public final class WorkerRateEstimator {
  private static final double WINDOW_BUSY_MS = 20_000;
  private static final double MIN_BUSY_MS = 1000;
  // The per-task overhead dominates smaller reports.
  private static final double MIN_REPORT_MESSAGE_COUNT = 5;

  private Map<String, MovingAverage> ratesByWorker = new HashMap<>();
  private double meanRate;

  public WorkerRateEstimator(double initialRate) {
    this.meanRate = initialRate;
  }

  /**
   * Adds {@code reports}, and discards the measurements of workers that are not in {@code workers}.
   */
  public void addReports(List<WorkerThroughput> reports, List<PoolWorker> workers) {
    if (reports.isEmpty()) {
      return;
    }
    for (WorkerThroughput report : reports) {
      if (report.messageCount() >= MIN_REPORT_MESSAGE_COUNT && report.busyMs() > 0) {
        ratesByWorker
            .computeIfAbsent(report.workerId(), unused -> new MovingAverage(WINDOW_BUSY_MS))
            .addValue(1000 * report.messageCount() / report.busyMs(), report.busyMs());
      }
    }
    Map<String, MovingAverage> retained = new HashMap<>(2 * workers.size());
    double rateSum = 0;
    int measuredCount = 0;
    for (PoolWorker worker : workers) {
      MovingAverage rate = ratesByWorker.get(worker.id());
      if (rate != null) {
        retained.put(worker.id(), rate);
        if (rate.getWeight() >= MIN_BUSY_MS) {
          rateSum += rate.getMean();
          measuredCount++;
        }
      }
    }
    ratesByWorker = retained;
    if (measuredCount > 0) {
      meanRate = rateSum / measuredCount;
    }
  }

  /** Sets the mean rate to use until the next measurement. */
  public void restoreMeanRate(double savedRate) {
    meanRate = savedRate;
  }

  public double getRate(String workerId) {
    MovingAverage rate = ratesByWorker.get(workerId);
    return rate != null && rate.getWeight() >= MIN_BUSY_MS ? rate.getMean() : meanRate;
  }

  public double getMeanRate() {
    return meanRate;
  }
}
