package dev.headstart.broker.control.controller;

import dev.headstart.autoscaler.admission.AdmissionReport;
import dev.headstart.autoscaler.feedback.WorkerThroughput;
import dev.headstart.autoscaler.signal.TrafficDigest;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one broker sends to every broker once per digest interval.
 *
 * @param producersDelayed whether an acknowledgement was slow or failed during the interval
 * @param digest omitted for a receiver that holds no replica of the control group
 * @param dispatch omitted like {@code digest}, and present only about once per second
 */
public record LoadReport(
    int brokerId,
    long pid,
    AdmissionReport admission,
    boolean producersDelayed,
    @Nullable TrafficDigest digest,
    @Nullable Dispatch dispatch) {
  /**
   * One dispatcher's view of the fleet.
   *
   * @param workers every connected worker, with its work since the previous report
   * @param failingWorkerIds workers that are unresponsive, keep failing or are far too slow
   * @param failingScorers the count of workers whose scorer is in an outage
   */
  public record Dispatch(
      List<WorkerThroughput> workers,
      List<String> failingWorkerIds,
      int failingScorers,
      int quarantinedTexts,
      Map<String, Integer> workerCountsByModel) {}
}
