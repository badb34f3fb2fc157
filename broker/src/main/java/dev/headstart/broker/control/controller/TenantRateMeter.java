package dev.headstart.broker.control.controller;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * Measures each tenant's rates from the brokers' reports of about the last second. Not thread-safe.
 */
final class TenantRateMeter {
  private static final long WINDOW_MS = 1100;

  private record Interval(LoadReport report, long receivedMs) {}

  private final Deque<Interval> intervals = new ArrayDeque<>();

  void acceptReport(LoadReport report, long nowMs) {
    removeOldReports(nowMs);
    intervals.addLast(new Interval(report, nowMs));
  }

  Map<String, Double> measureRates(
      Function<LoadReport, Map<String, ? extends Number>> getCounts, long nowMs) {
    removeOldReports(nowMs);
    Map<Integer, Long> durationsMs = new HashMap<>();
    intervals.forEach(
        interval ->
            durationsMs.merge(
                interval.report().brokerId(),
                interval.report().admission().durationMs(),
                Long::sum));
    Map<String, Double> rates = new HashMap<>();
    for (Interval interval : intervals) {
      long durationMs = Math.max(1, durationsMs.getOrDefault(interval.report().brokerId(), 0L));
      getCounts
          .apply(interval.report())
          .forEach(
              (tenant, count) ->
                  rates.merge(tenant, 1000 * count.doubleValue() / durationMs, Double::sum));
    }
    return rates;
  }

  private void removeOldReports(long nowMs) {
    intervals.removeIf(interval -> nowMs - interval.receivedMs() > WINDOW_MS);
  }
}
