package dev.headstart.simulator.cluster;

import dev.headstart.autoscaler.admission.AdmissionGate;
import dev.headstart.autoscaler.admission.CapacityOutlook;
import dev.headstart.autoscaler.admission.PipelineReading;
import dev.headstart.autoscaler.admission.ShardProgress;
import dev.headstart.autoscaler.feedback.BacklogReading;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.Refusal;
import dev.headstart.report.ReportBuilder;
import dev.headstart.simulator.traffic.Interval;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The production admission gate, in front of the simulated queue. Not thread-safe. */
final class SimulatedIngress {
  /** After this long below the ceiling, the gate's token bucket is full again. */
  private static final long GATE_RECOVERY_MS = 60_000;

  private final HeadstartConfig config;
  private final ScoringQueue queue;
  private final ReportBuilder report;
  private final AdmissionGate gate;
  private final long inFlightStepCount;

  /** The workers' totals of the last steps. A score is committed only after its time in flight. */
  private final Deque<Long> scoredCounts = new ArrayDeque<>();

  private long admittedCount;
  private long gatedUntilMs;

  SimulatedIngress(
      HeadstartConfig config, MachineModel machines, ScoringQueue queue, ReportBuilder report) {
    this.config = config;
    this.queue = queue;
    this.report = report;
    gate = new AdmissionGate("1", config, 0);
    inFlightStepCount = machines.inFlightMs() / Interval.STEP_MS;
  }

  /** The gate takes a third of a baseline's run time, so it is bypassed while it cannot refuse. */
  void startInterval(double offeredRate, long startMs) {
    if (config.admission().refuseOverCapacity()
        || !config.tenants().isEmpty()
        || offeredRate > config.admission().ceiling().perSecond()) {
      gatedUntilMs = startMs + GATE_RECOVERY_MS;
    }
  }

  /** Shows the gate the queue's progress, and lets it decide on waiting batches. */
  void startStep(long nowMs) {
    if (config.admission().refuseOverCapacity()) {
      scoredCounts.add(admittedCount - queue.getQueuedCount());
      long scoredCount =
          scoredCounts.size() > inFlightStepCount ? scoredCounts.remove() : scoredCounts.element();
      gate.recordProgress(List.of(new ShardProgress(0, admittedCount, scoredCount, 0)), nowMs);
      var unused = gate.advanceTime(nowMs, nowMs);
    }
  }

  void offerBatch(String match, long count, double meanTextBytes, long nowMs) {
    if (count == 0) {
      return;
    }
    report.addOffered(match, (int) (nowMs / 1000), count);
    if (nowMs >= gatedUntilMs) {
      queue.addMessages(match, count, meanTextBytes, nowMs);
      return;
    }
    var unused =
        gate.admitBatch(Map.of(match, count), nowMs)
            .thenAccept(refusal -> applyDecision(refusal, match, count, meanTextBytes, nowMs));
  }

  /** Returns the messages that were refused for capacity in the interval that has ended. */
  double finishInterval(BacklogReading backlog, double utilization, int workerCount, long endMs) {
    if (endMs > gatedUntilMs) {
      return 0;
    }
    PipelineReading pipeline =
        new PipelineReading(
            Map.of(0, backlog.messageCount()),
            0,
            0,
            backlog.oldestMessageAgeMs(),
            utilization * workerCount * Interval.DURATION_MS,
            /* outputBlocked= */ false);
    return gate.createReport(pipeline, workerCount, endMs).getRefusedCount(Refusal.Reason.CAPACITY);
  }

  boolean hasWaitingBatch(long nowMs) {
    return gate.getStatus(nowMs).waitingCount() > 0;
  }

  void acceptOutlook(CapacityOutlook outlook, long nowMs) {
    gate.acceptOutlook(outlook, nowMs);
  }

  long getMaxWaitMs() {
    return gate.getMaxWaitMs();
  }

  /** A message's latency runs from {@code offeredMs}, so it includes the wait for admission. */
  private void applyDecision(
      Optional<Refusal> refusal, String match, long count, double meanTextBytes, long offeredMs) {
    if (refusal.isPresent()) {
      gate.recordRefusal(refusal.get(), (double) count);
      report.addRefused(match, (int) (offeredMs / 1000), count);
    } else {
      admittedCount += count;
      gate.finishBatch(count);
      queue.addMessages(match, count, meanTextBytes, offeredMs);
    }
  }
}
