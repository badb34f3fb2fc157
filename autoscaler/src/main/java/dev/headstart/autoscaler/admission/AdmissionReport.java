package dev.headstart.autoscaler.admission;

import dev.headstart.core.control.Refusal;
import java.util.Map;

/**
 * What one broker's gate tells every other gate, and the controller, about one interval.
 *
 * @param totals the cumulative counts at the interval's end
 * @param offeredCount messages of ordinary batches that were within their tenants' ceilings
 * @param brokerRefusedCount the refusals for capacity that name the brokers
 * @param maxWaitMs the longest predicted wait for a worker at which this gate admits a burst
 * @param connectedWorkerCount healthy workers that accept tasks from this broker
 */
public record AdmissionReport(
    AdmissionNotice totals,
    long durationMs,
    FlowCounts tenants,
    FlowCounts matches,
    double offeredCount,
    double admittedCount,
    Map<Refusal.Reason, Double> refusedCounts,
    double brokerRefusedCount,
    PipelineReading pipeline,
    long maxWaitMs,
    int connectedWorkerCount) {
  /** Messages by tenant or by match. Zero counts are omitted. */
  public record FlowCounts(Map<String, Long> offered, Map<String, Long> refused) {}

  public String getBrokerId() {
    return totals.brokerId();
  }

  public double getRefusedCount(Refusal.Reason reason) {
    return refusedCounts.getOrDefault(reason, 0.0);
  }

  public double getRefusedCount(Refusal.Resource resource) {
    return resource == Refusal.Resource.BROKERS
        ? brokerRefusedCount
        : getRefusedCount(Refusal.Reason.CAPACITY) - brokerRefusedCount;
  }
}
