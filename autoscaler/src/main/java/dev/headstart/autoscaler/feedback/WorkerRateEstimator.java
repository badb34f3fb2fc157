package dev.headstart.autoscaler.feedback;

import dev.headstart.autoscaler.pool.PoolWorker;
import dev.headstart.autoscaler.signal.MovingAverage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Learns each worker's rate in messages per second of busy time, and separates the speed of the
 * worker from the length of its texts. Not thread-safe.
 *
 * <p>No fixed cost per byte would do: the default scorer's time is nearly proportional to a text's
 * length, and a remote or rate-capped scorer's time does not depend on it. Every scorer lies
 * between these extremes, so a rate {@code r} on texts of relative length {@code w} shows only that
 * the rate on reference texts is between {@code r} and {@code r * w}. An estimate moves no further
 * than into that interval. Short texts can therefore reveal a slow worker, but do not make it
 * appear fast.
 *
 * <p>Reports are weighted by busy time, so those near saturation dominate. A worker without enough
 * measurements is assumed to have the mean rate of the measured ones.
 */
public final class WorkerRateEstimator {
  /** The mean UTF-8 length of the texts to which {@code autoscaler.worker_rate} refers. */
  public static final int REFERENCE_TEXT_BYTES = 75;

  // A lower bound of the cost of an empty text.
  private static final int MESSAGE_OVERHEAD_BYTES = 5;
  private static final double ORDINARY_LENGTH_TOLERANCE = 0.15;
  private static final double WINDOW_BUSY_MS = 20_000;
  private static final double MIN_BUSY_MS = 1000;
  // The per-task overhead dominates smaller reports.
  private static final double MIN_REPORT_MESSAGE_COUNT = 5;

  private static final class Estimate {
    final MovingAverage lowerBound = new MovingAverage(WINDOW_BUSY_MS);
    final MovingAverage upperBound = new MovingAverage(WINDOW_BUSY_MS);
    final MovingAverage ordinaryTextRate = new MovingAverage(WINDOW_BUSY_MS);
    // From the ratio to workers that have an ordinaryTextRate and score the same texts.
    final MovingAverage inferredRate = new MovingAverage(WINDOW_BUSY_MS);
    double referenceRate;
  }

  private final double configuredRate;
  private final MovingAverage recentLength = new MovingAverage(WINDOW_BUSY_MS);
  // The rate on the current texts, divided by the rate on reference texts.
  private final MovingAverage textSpeedup = new MovingAverage(WINDOW_BUSY_MS);
  private Map<String, Estimate> estimatesByWorker = new HashMap<>();
  // The longest sustained relative length, up to 1. One-word texts never count as ordinary.
  private double ordinaryLength = 0.35;
  private double priorRate;
  private double meanReferenceRate;

  public WorkerRateEstimator(double configuredRate) {
    this.configuredRate = configuredRate;
    priorRate = configuredRate;
    meanReferenceRate = configuredRate;
    textSpeedup.addValue(1, MIN_BUSY_MS);
  }

  /**
   * Adds {@code reports}, and discards the measurements of workers that are not in {@code workers}.
   */
  public void addReports(List<WorkerThroughput> reports, List<PoolWorker> workers) {
    if (reports.isEmpty()) {
      return;
    }
    List<WorkerThroughput> usable =
        reports.stream()
            .filter(
                report -> report.messageCount() >= MIN_REPORT_MESSAGE_COUNT && report.busyMs() > 0)
            .toList();
    double measuredSpeedup = measureSpeedup(usable);
    usable.forEach(report -> addReport(report, measuredSpeedup));
    Map<String, Estimate> retained = new HashMap<>(2 * workers.size());
    MovingAverage referenceRates = new MovingAverage(Double.MAX_VALUE);
    MovingAverage ordinaryTextRates = new MovingAverage(Double.MAX_VALUE);
    for (PoolWorker worker : workers) {
      Estimate estimate = estimatesByWorker.get(worker.id());
      if (estimate != null) {
        retained.put(worker.id(), estimate);
        if (estimate.referenceRate > 0) {
          referenceRates.addValue(estimate.referenceRate);
        }
        if (estimate.ordinaryTextRate.getWeight() >= MIN_BUSY_MS) {
          ordinaryTextRates.addValue(estimate.ordinaryTextRate.getMean());
        }
      }
    }
    estimatesByWorker = retained;
    meanReferenceRate =
        referenceRates.getWeight() > 0 ? referenceRates.getMean() : meanReferenceRate;
    priorRate = ordinaryTextRates.getWeight() > 0 ? ordinaryTextRates.getMean() : priorRate;
  }

  /** Returns the reported rates divided by those on ordinary texts, or 0 if none is known. */
  private double measureSpeedup(List<WorkerThroughput> reports) {
    MovingAverage speedup = new MovingAverage(Double.MAX_VALUE);
    for (WorkerThroughput report : reports) {
      Estimate estimate = estimatesByWorker.get(report.workerId());
      if (estimate != null && estimate.ordinaryTextRate.getWeight() >= MIN_BUSY_MS) {
        double rate = 1000 * report.messageCount() / report.busyMs();
        speedup.addValue(rate / estimate.ordinaryTextRate.getMean(), report.busyMs());
      }
    }
    return speedup.getMean();
  }

  private void addReport(WorkerThroughput report, double measuredSpeedup) {
    double busyMs = report.busyMs();
    double rate = 1000 * report.messageCount() / busyMs;
    double length =
        (report.textByteCount() / report.messageCount() + MESSAGE_OVERHEAD_BYTES)
            / (REFERENCE_TEXT_BYTES + MESSAGE_OVERHEAD_BYTES);
    recentLength.addValue(length, busyMs);
    if (recentLength.getWeight() >= MIN_BUSY_MS) {
      ordinaryLength = Math.max(ordinaryLength, Math.min(1, recentLength.getMean()));
    }
    Estimate estimate = estimatesByWorker.computeIfAbsent(report.workerId(), id -> new Estimate());
    estimate.lowerBound.addValue(rate * Math.min(1, length), busyMs);
    estimate.upperBound.addValue(rate * Math.max(1, length), busyMs);
    if (Math.abs(length - ordinaryLength) <= ORDINARY_LENGTH_TOLERANCE * ordinaryLength) {
      boolean nearReference = length >= 1 - ORDINARY_LENGTH_TOLERANCE;
      estimate.ordinaryTextRate.addValue(
          nearReference ? rate : clampBetween(configuredRate, rate, rate * length), busyMs);
    } else if (length > 1) {
      estimate.ordinaryTextRate.addValue(
          clampBetween(getReferenceRate(report.workerId()), rate, rate * length), busyMs);
    }
    estimate.inferredRate.addValue(
        measuredSpeedup > 0 ? rate / measuredSpeedup : priorRate, busyMs);
    if (estimate.lowerBound.getWeight() >= MIN_BUSY_MS) {
      MovingAverage ordinary = estimate.ordinaryTextRate;
      estimate.referenceRate =
          clampBetween(
              ordinary.getWeight() >= MIN_BUSY_MS
                  ? ordinary.getMean()
                  : estimate.inferredRate.getMean(),
              estimate.lowerBound.getMean(),
              estimate.upperBound.getMean());
    }
    textSpeedup.addValue(
        clampBetween(rate / getReferenceRate(report.workerId()), 1, 1 / length), busyMs);
  }

  /** Sets the result of {@link #getMeanRate} until measurements on ordinary texts replace it. */
  public void restoreMeanRate(double savedRate) {

    // A standby has measured the slowdown of long texts too, which savedRate already includes.
    meanReferenceRate = savedRate / Math.min(1, textSpeedup.getMean());
    priorRate = meanReferenceRate;
  }

  /** Returns the rate to plan with: on reference texts, or on the current ones if that is lower. */
  public double getRate(String workerId) {
    return getReferenceRate(workerId) * Math.min(1, textSpeedup.getMean());
  }

  /** Returns the mean of {@link #getRate} over the measured workers. */
  public double getMeanRate() {
    return meanReferenceRate * Math.min(1, textSpeedup.getMean());
  }

  /** Returns the rate on the current texts divided by {@link #getRate}, which is at least 1. */
  public double getShortTextSpeedup() {
    return Math.max(1, textSpeedup.getMean());
  }

  private double getReferenceRate(String workerId) {
    Estimate estimate = estimatesByWorker.get(workerId);
    return estimate != null && estimate.referenceRate > 0
        ? estimate.referenceRate
        : meanReferenceRate;
  }

  private static double clampBetween(double value, double firstBound, double secondBound) {
    return Math.max(
        Math.min(firstBound, secondBound), Math.min(value, Math.max(firstBound, secondBound)));
  }
}
