package dev.headstart.broker.control;

import dev.headstart.autoscaler.admission.AdmissionGate;
import dev.headstart.autoscaler.admission.AdmissionReport;
import dev.headstart.autoscaler.admission.PipelineReading;
import dev.headstart.autoscaler.feedback.WorkerThroughput;
import dev.headstart.autoscaler.signal.TrafficSampler;
import dev.headstart.broker.control.controller.LoadReport;
import dev.headstart.broker.dispatch.DispatchStatistics;
import dev.headstart.broker.dispatch.WorkerStatistics;
import dev.headstart.broker.shard.ShardStatistics;
import java.util.HashMap;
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
  private Map<String, Long> previousBusyMicros = Map.of();
  private int simulatedWorkerCount;

  public BrokerReporter(int brokerId, TrafficSampler sampler, AdmissionGate admission, long nowMs) {
    this.brokerId = brokerId;
    this.sampler = sampler;
    this.admission = admission;
    lastDispatchMs = nowMs;
  }

  /** Sets the workers of a shadow cluster, which count as connected. */
  void setSimulatedWorkerCount(int count) {
    simulatedWorkerCount = count;
  }

  public LoadReport createReport(
      List<ShardStatistics> shards,
      DispatchStatistics dispatcher,
      boolean producersDelayed,
      long longestSaveMs,
      long nowMs) {
    List<ShardStatistics> ledShards =
        shards.stream().filter(shard -> shard.leaderId() == brokerId).toList();
    PipelineReading pipeline =
        new PipelineReading(
            ledShards.stream()
                .collect(
                    Collectors.toMap(ShardStatistics::shard, shard -> (double) shard.getBacklog())),
            ledShards.stream().mapToLong(ShardStatistics::ageMs).min().orElse(0),
            longestSaveMs,
            ledShards.stream().mapToLong(ShardStatistics::latencyP99Ms).max().orElse(0),
            measureBusyMs(dispatcher.workers()),
            dispatcher.outputBlocked());
    List<WorkerStatistics> workers = dispatcher.workers();
    List<String> failingIds =
        workers.stream()
            .filter(WorkerStatistics::needsReplacement)
            .map(WorkerStatistics::workerId)
            .toList();
    AdmissionReport admissionReport =
        admission.createReport(
            pipeline,
            simulatedWorkerCount
                + (int) workers.stream().filter(WorkerStatistics::isHealthy).count(),
            nowMs);
    LoadReport.Dispatch dispatch = null;
    if (nowMs - lastDispatchMs >= DISPATCH_INTERVAL_MS) {
      lastDispatchMs = nowMs;
      dispatch =
          new LoadReport.Dispatch(
              workers.stream().map(this::measureThroughput).toList(),
              failingIds,
              dispatcher.getFailingScorerCount(),
              dispatcher.quarantinedTexts(),
              workers.stream()
                  .collect(Collectors.toMap(WorkerStatistics::model, worker -> 1, Integer::sum)));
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

  /** Returns the workers' time on this broker's tasks since the previous call. */
  private double measureBusyMs(List<WorkerStatistics> workers) {
    Map<String, Long> busyMicros = new HashMap<>();
    long totalMicros = 0;
    for (WorkerStatistics worker : workers) {
      long previousMicros = previousBusyMicros.getOrDefault(worker.workerId(), 0L);
      totalMicros += Math.max(0, worker.busyMicros() - previousMicros);
      busyMicros.put(worker.workerId(), worker.busyMicros());
    }
    previousBusyMicros = busyMicros;
    return totalMicros / 1000.0;
  }

  /** The dispatcher's counters restart at 0 when a worker reconnects. */
  private WorkerThroughput measureThroughput(WorkerStatistics worker) {
    WorkerStatistics previous = previousWorkers.get(worker.workerId());
    long messageCount = worker.scoredMessages();
    long textBytes = worker.scoredTextBytes();
    long busyMicros = worker.busyMicros();
    if (previous != null
        && previous.scoredMessages() <= messageCount
        && previous.busyMicros() <= busyMicros) {
      messageCount -= previous.scoredMessages();
      textBytes -= previous.scoredTextBytes();
      busyMicros -= previous.busyMicros();
    }
    return new WorkerThroughput(
        worker.workerId(), (double) messageCount, (double) textBytes, busyMicros / 1000.0);
  }
}
