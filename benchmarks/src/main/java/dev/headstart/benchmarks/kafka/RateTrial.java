package dev.headstart.benchmarks.kafka;

import dev.headstart.report.TimelineRow;
import dev.headstart.workload.replay.ReplayResult;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/**
 * One replay at a constant rate.
 *
 * @param cores the CPU time of brokers and workers together, per second of the trace
 */
record RateTrial(int ratePerSecond, ReplayResult result, double cores) {
  /**
   * Returns the rate that an overloaded system processes, from the p99 of each scheduled second: in
   * a FIFO queue, latency grows by {@code offered / processed - 1} seconds per second.
   */
  static double estimateThroughput(double offeredRate, List<Long> p99sMs) {
    // The first second is skipped, because it also holds the transition from idle.
    int lastIndex = p99sMs.size() - 1;
    double slope = (p99sMs.get(lastIndex) - p99sMs.get(1)) / 1000.0 / (lastIndex - 1);
    return offeredRate / (1 + Math.max(0, slope));
  }

  List<Long> listP99sMs() {
    return result.report().timeline().stream()
        .map(TimelineRow::p99Ms)
        .filter(Objects::nonNull)
        .toList();
  }

  String formatFigures() {
    return String.format(
        Locale.ROOT,
        "rate=%d %s p99_ms=%d worst_second_ms=%d pause_ms=%d cores=%.1f",
        ratePerSecond,
        result.isSuccess() ? "held" : "missed",
        result.report().totals().p99Ms(),
        Collections.max(listP99sMs()),
        Collections.max(result.audit().longestStallsMs().values()),
        cores);
  }
}
