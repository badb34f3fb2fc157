package dev.headstart.autoscaler.admission;

import dev.headstart.core.control.Refusal;
import java.util.Map;

/**
 * What one broker's gate tells every other gate, and the controller, about one interval.
 *
 * @param offeredCounts messages per match that requested admission
 * @param largeBatchCount the part of {@code admittedCount} that belongs to large batches
 * @param unannouncedCount the part of {@code admittedCount} that no {@link AdmissionNotice} covered
 * @param maxWaitMs the longest predicted wait for a worker at which this gate admits a burst
 * @param connectedWorkerCount healthy workers that accept tasks from this broker
 */
public record AdmissionReport(
    String brokerId,
    long durationMs,
    Map<String, Double> offeredCounts,
    double admittedCount,
    double largeBatchCount,
    double unannouncedCount,
    Map<Refusal.Reason, Double> refusedCounts,
    PipelineReading pipeline,
    long maxWaitMs,
    int connectedWorkerCount) {
  public double getRefusedCount(Refusal.Reason reason) {
    return refusedCounts.getOrDefault(reason, 0.0);
  }
}
