package dev.headstart.broker.control.controller;

import dev.headstart.autoscaler.Decision;
import dev.headstart.autoscaler.DecisionInputs;
import dev.headstart.autoscaler.admission.AdmissionReport;
import dev.headstart.autoscaler.feedback.BacklogReading;
import dev.headstart.broker.shard.ShardStatistics;
import dev.headstart.core.control.LoadStatus;
import dev.headstart.core.control.Refusal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Measures cluster-wide rates from the brokers' reports and the shards' counters. */
final class LoadMeter {
  private static final long WINDOW_MS = 1100;

  /** Covers the window over which the autoscaler averages the offered rate. */
  private static final long PRODUCER_DELAY_HOLD_MS = 6000;

  private record Interval(AdmissionReport report, long receivedMs) {}

  private record DispatchSample(LoadReport.Dispatch report, long receivedMs) {}

  private record ScoredSample(long timeMs, long scoredCount) {}

  private final Deque<Interval> intervals = new ArrayDeque<>();
  private final Map<Integer, Deque<ScoredSample>> samplesByShard = new HashMap<>();
  private final Map<Integer, DispatchSample> dispatchByBroker = new HashMap<>();
  private long producersDelayedUntilMs = Long.MIN_VALUE;

  /**
   * Returns the backlog. It is unknown until each of {@code shardCount} shards has reported, and
   * while messages wait at producers whose acknowledgements are delayed.
   */
  BacklogReading readBacklog(List<ShardStatistics> shards, int shardCount, long nowMs) {
    return new BacklogReading(
        (double) shards.stream().mapToLong(ShardStatistics::getBacklog).sum(),
        shards.stream().mapToLong(ShardStatistics::oldestUnscoredAgeMs).max().orElse(0),
        shards.size() < shardCount || nowMs < producersDelayedUntilMs
            ? BacklogReading.UNKNOWN.readingAgeMs()
            : shards.stream().mapToLong(ShardStatistics::ageMs).max().orElse(0));
  }

  void acceptReport(LoadReport report, long nowMs) {
    intervals.addLast(new Interval(report.admission(), nowMs));

    if (report.dispatch() != null) {
      dispatchByBroker.put(report.brokerId(), new DispatchSample(report.dispatch(), nowMs));
    }
    if (report.producersDelayed()) {
      producersDelayedUntilMs = nowMs + PRODUCER_DELAY_HOLD_MS;
    }
  }

  LoadStatus measureLoad(Decision decision, List<ShardStatistics> shards, long nowMs) {
    DecisionInputs inputs = decision.inputs();
    intervals.removeIf(interval -> nowMs - interval.receivedMs() > WINDOW_MS);
    long p99Ms = shards.stream().mapToLong(ShardStatistics::latencyP99Ms).max().orElse(0);
    dispatchByBroker.values().removeIf(sample -> nowMs - sample.receivedMs() > 2 * WINDOW_MS);
    Map<Refusal.Reason, Double> refusedRates = new EnumMap<>(Refusal.Reason.class);
    for (Refusal.Reason reason : Refusal.Reason.values()) {
      refusedRates.put(reason, sumRates(report -> report.getRefusedCount(reason)));
    }
    // The tools of release 0.4 cannot read a status with this reason.
    refusedRates.remove(Refusal.Reason.QUOTA, 0.0);
    return new LoadStatus(
        // Producers that wait for an acknowledgement still have their demand.
        nowMs < producersDelayedUntilMs ? inputs.offeredRate() : decision.measuredRate(),
        sumRates(AdmissionReport::admittedCount),
        refusedRates.values().stream().mapToDouble(Double::doubleValue).sum(),
        refusedRates,
        findShortResource(),
        shards.stream().mapToDouble(shard -> measureScoredRate(shard, nowMs)).sum(),
        inputs.hotCapacity(),
        inputs.targetHotCapacity(),
        decision.workersWithoutAlerts(),
        Math.round(inputs.backlogCount()),
        p99Ms == 0 ? null : Double.valueOf((double) p99Ms),
        getHighestCount(LoadReport.Dispatch::failingScorers),
        getHighestCount(LoadReport.Dispatch::quarantinedTexts),
        countWorkersByModel());
  }

  private Refusal.@Nullable Resource findShortResource() {
    double brokerRate = sumRates(report -> report.getRefusedCount(Refusal.Resource.BROKERS));
    double workerRate = sumRates(report -> report.getRefusedCount(Refusal.Resource.WORKERS));
    if (brokerRate + workerRate == 0) {
      return null;
    }
    return brokerRate > workerRate ? Refusal.Resource.BROKERS : Refusal.Resource.WORKERS;
  }

  /** Every hot worker is connected to every broker, so the brokers' counts are not added. */
  private Map<String, Integer> countWorkersByModel() {
    Map<String, Integer> counts = new TreeMap<>();
    for (DispatchSample sample : dispatchByBroker.values()) {
      sample
          .report()
          .workerCountsByModel()
          .forEach((model, count) -> counts.merge(model, count, Math::max));
    }
    return counts;
  }

  private int getHighestCount(ToIntFunction<LoadReport.Dispatch> count) {
    return dispatchByBroker.values().stream()
        .map(DispatchSample::report)
        .mapToInt(count)
        .max()
        .orElse(0);
  }

  private double sumRates(ToDoubleFunction<AdmissionReport> count) {
    Map<String, Long> durationsMs = new HashMap<>();
    intervals.forEach(
        interval ->
            durationsMs.merge(
                interval.report().getBrokerId(), interval.report().durationMs(), Long::sum));
    return intervals.stream()
        .map(Interval::report)
        .mapToDouble(
            report ->
                1000
                    * count.applyAsDouble(report)
                    / durationsMs.getOrDefault(report.getBrokerId(), 1L))
        .sum();
  }

  private double measureScoredRate(ShardStatistics shard, long nowMs) {
    Deque<ScoredSample> samples =
        samplesByShard.computeIfAbsent(shard.shard(), unused -> new ArrayDeque<>());
    ScoredSample latest = new ScoredSample(nowMs - shard.ageMs(), shard.scoredCount());
    samples.removeIf(sample -> nowMs - sample.timeMs() > WINDOW_MS);
    samples.addLast(latest);
    ScoredSample oldest = samples.getFirst();
    long durationMs = latest.timeMs() - oldest.timeMs();
    return durationMs <= 0
        ? 0
        : 1000.0 * Math.max(0, latest.scoredCount() - oldest.scoredCount()) / durationMs;
  }
}
