package dev.headstart.broker.control;

import dev.headstart.autoscaler.admission.AdmissionGate;
import dev.headstart.autoscaler.admission.AdmissionReport;
import dev.headstart.autoscaler.feedback.WorkerThroughput;
import dev.headstart.autoscaler.signal.TrafficSampler;
import dev.headstart.broker.control.controller.LoadReport;
import dev.headstart.broker.dispatch.WorkerStatistics;
import dev.headstart.broker.shard.ShardStatistics;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Ends each digest interval and builds this broker's report of it. Not thread-safe. */
public final class BrokerReporter {
  private static final long DISPATCH_INTERVAL_MS = 900;

  private final int brokerId;
  private final long pid = ProcessHandle.current().pid();
  private final TrafficSampler sampler;
  private final AdmissionGate admission;
  private Map<String, WorkerStatistics> previousWorkers = Map.of();
  private long lastDispatchMs;

  public BrokerReporter(int brokerId, TrafficSampler sampler, AdmissionGate admission, long nowMs) {
    this.brokerId = brokerId;
    this.sampler = sampler;
    this.admission = admission;
    lastDispatchMs = nowMs;
  }

  public LoadReport createReport(
      List<ShardStatistics> shards,
      List<WorkerStatistics> workers,
      boolean producersDelayed,
      long nowMs) {
    long localBacklog =
        shards.stream()
            .filter(shard -> shard.leaderId() == brokerId)
            .mapToLong(ShardStatistics::getBacklog)
            .sum();
    List<String> failingIds =
        workers.stream()
            .filter(WorkerStatistics::needsReplacement)
            .map(WorkerStatistics::workerId)
            .toList();
    AdmissionReport admissionReport =
        admission.createReport((double) localBacklog, workers.size() - failingIds.size(), nowMs);
    LoadReport.Dispatch dispatch = null;
    if (nowMs - lastDispatchMs >= DISPATCH_INTERVAL_MS) {
      lastDispatchMs = nowMs;
      dispatch =
          new LoadReport.Dispatch(
              workers.stream().map(this::measureThroughput).toList(), failingIds);
      previousWorkers =
          workers.stream()
              .collect(
                  Collectors.toMap(
                      WorkerStatistics::workerId, worker -> worker, (first, second) -> second));
    }
    return new LoadReport(
        brokerId,
        pid,
        admissionReport,
        producersDelayed,
        sampler.drain(admissionReport.durationMs()),
        dispatch);
  }

  /** The dispatcher's counters restart at 0 when a worker reconnects. */
  private WorkerThroughput measureThroughput(WorkerStatistics worker) {
    WorkerStatistics previous = previousWorkers.get(worker.workerId());
    long messageCount = worker.scoredMessages();
    long busyMicros = worker.busyMicros();
    if (previous != null
        && previous.scoredMessages() <= messageCount
        && previous.busyMicros() <= busyMicros) {
      messageCount -= previous.scoredMessages();
      busyMicros -= previous.busyMicros();
    }
    return new WorkerThroughput(worker.workerId(), (double) messageCount, busyMicros / 1000.0);
  }
}
