package dev.headstart.workload.replay;

import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Collects a running replay's measurements, and its totals for progress lines. Thread-safe. */
final class MeasurementRecorder implements Closeable {
  /** {@code offeredCount} and {@code p99Ms} cover the time since the previous call. */
  record Progress(long offeredCount, long p99Ms, long totalLateCount) {}

  private final ResultAssembler assembler;
  private final @Nullable MeasurementLog log;
  private final long deadlineMs;
  private final Map<Measurement.Bucket, Long> pendingCounts = new HashMap<>();
  private final Histogram recentLatenciesMs = new Histogram(2);
  private long recentOfferedCount;
  private long lateCount;

  MeasurementRecorder(Measurement.Start start, ReplaySettings.@Nullable Part part)
      throws IOException {
    assembler = new ResultAssembler(start);
    log = part == null ? null : new MeasurementLog(part.measurementsFile());
    deadlineMs = start.contract().deadlineMs();
    addMeasurement(start);
  }

  synchronized void addMeasurement(Measurement measurement) {
    assembler.addMeasurement(measurement);
    addForMerge(measurement);
  }

  /** Leaves {@code measurement} out of this part's own result, where it would mislead. */
  synchronized void addForMerge(Measurement measurement) {
    if (log != null) {
      log.writeMeasurement(measurement);
    }
  }

  /** Counts each message of {@code run} in the second of its scheduled send time. */
  synchronized void addRun(Measurement.Outcome outcome, MessageRun run) {
    for (long from = run.fromIndex(); from < run.toIndex(); ) {
      long to = run.findEndOfSecond(from);
      pendingCounts.merge(
          new Measurement.Bucket(outcome, run.span().line().match(), run.getSecond(from), 0),
          to - from,
          Long::sum);
      from = to;
    }
    if (outcome == Measurement.Outcome.OFFERED) {
      recentOfferedCount += run.getCount();
    } else {
      lateCount += run.getCount();
    }
  }

  synchronized void addScored(Measurement.Bucket bucket, long count) {
    pendingCounts.merge(bucket, count, Long::sum);
    recentLatenciesMs.recordValueWithCount(bucket.latencyMs(), count);
    if (bucket.latencyMs() > deadlineMs) {
      lateCount += count;
    }
  }

  /** Also moves the pending counts into the report, which bounds their memory. */
  synchronized Progress takeProgress() {
    flushCounts();
    Progress progress =
        new Progress(recentOfferedCount, recentLatenciesMs.getValueAtPercentile(99), lateCount);
    recentOfferedCount = 0;
    recentLatenciesMs.reset();
    return progress;
  }

  synchronized ReplayResult buildResult(Measurement.End end, boolean hasVerdict) {
    flushCounts();
    addMeasurement(end);
    return assembler.buildResult(hasVerdict);
  }

  private void flushCounts() {
    pendingCounts.forEach(
        (bucket, count) -> addMeasurement(new Measurement.Traffic(bucket, count)));
    pendingCounts.clear();
  }

  @Override
  public synchronized void close() throws IOException {
    if (log != null) {
      log.close();
    }
  }
}
