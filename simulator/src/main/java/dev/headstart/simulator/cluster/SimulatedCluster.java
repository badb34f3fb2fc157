package dev.headstart.simulator.cluster;

import dev.headstart.autoscaler.admission.CapacityOutlook;
import dev.headstart.autoscaler.feedback.BacklogReading;
import dev.headstart.autoscaler.forecast.MatchForecast;
import dev.headstart.autoscaler.function.FunctionDirective;
import dev.headstart.autoscaler.function.FunctionSizing;
import dev.headstart.autoscaler.pool.PoolAction;
import dev.headstart.autoscaler.pool.PoolState;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.report.Report;
import dev.headstart.report.ReportBuilder;
import dev.headstart.simulator.traffic.Interval;
import dev.headstart.simulator.traffic.Workload;
import dev.headstart.workload.Names;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * One run in virtual time: the production admission gate in front of a fluid queue and a fleet that
 * a policy scales. Deterministic. Not thread-safe.
 */
public final class SimulatedCluster {
  /**
   * Messages that are still queued this long after the trace's end are late and have no latency.
   */
  private static final long DRAIN_TIMEOUT_MS = 600_000;

  /** The longest time in which the brokers may resume their output after a zone's loss. */
  private static final long ZONE_STALL_MS = 2000;

  private final Workload workload;
  private final ScalingPolicy policy;
  private final ReportBuilder report;
  private final SimulatedFleet fleet;
  private final MachineModel machines;
  private final SimulatedProvider provider;
  private final long overflowWaitMs;
  private final ScoringQueue queue;
  private final FailoverSchedule failovers;
  private final long zoneFailureMs;
  private final SimulatedIngress ingress;

  public SimulatedCluster(
      Workload workload, HeadstartConfig config, ScalingPolicy policy, ReportBuilder report) {
    this.workload = workload;
    this.policy = policy;
    this.report = report;
    fleet = new SimulatedFleet(config, policy.getOpeningFleet());
    provider = new SimulatedProvider(config, policy.getOpeningFleet().instanceCount());
    overflowWaitMs = FunctionDirective.getOverflowWaitMs(config.functions());
    report.setOpeningCost(fleet.getOpeningCost());
    machines = MachineModel.fromConfig(config);
    queue = new ScoringQueue(report, machines);
    zoneFailureMs =
        config.simulation().zoneFailure().map(Duration::toMillis).orElse(Long.MAX_VALUE);
    long stallMs = config.simulation().failoverStall().toMillis();
    failovers = new FailoverSchedule(stallMs > 0 ? workload.listBursts() : List.of(), stallMs);
    ingress = new SimulatedIngress(config, machines, queue, report);
    if (policy.getOpeningFleet().instanceCount() > 0) {
      ingress.acceptOutlook(
          new CapacityOutlook(
              config.autoscaler().workerRate().perSecond(),
              policy.getOpeningFleet().hotCount(),
              List.of(),
              policy.getOpeningFleet().instanceCount() * FunctionSizing.getInstanceRate(config)),
          0);
    }
  }

  /** Runs the data plane through {@code interval}, and then the policy at its end. */
  public void runInterval(Interval interval) {
    ScoringQueue.ScoredTotals scored = new ScoringQueue.ScoredTotals();
    double maxWork = 0;
    long overflowCount = 0;
    double offeredRate = 1000.0 * interval.countMessages() / Interval.DURATION_MS;
    ingress.startInterval(offeredRate, interval.startMs());
    for (int step = 0; step < Interval.STEP_COUNT; step++) {
      long nowMs = interval.startMs() + step * Interval.STEP_MS;
      fleet.advanceTime(nowMs);
      provider.advanceTime(nowMs);
      ingress.startStep(nowMs);
      double offeredWork = 0;
      for (Map.Entry<String, long[]> entry : interval.countsByMatch().entrySet()) {
        offeredWork += entry.getValue()[step] * machines.computeWork(interval.meanTextBytes());
        ingress.offerBatch(entry.getKey(), entry.getValue()[step], interval.meanTextBytes(), nowMs);
      }
      maxWork += getStepCapacity();
      boolean isZoneStall = nowMs >= zoneFailureMs && nowMs - zoneFailureMs < ZONE_STALL_MS;
      if (!isZoneStall
          && !failovers.isStalled(
              offeredWork > getStepCapacity() + provider.getStepCapacity(), queue, nowMs)) {
        queue.scoreMessages(getStepCapacity(), scored, nowMs);
        overflowCount += scoreOverflow(nowMs);
      }
    }
    long endMs = interval.startMs() + Interval.DURATION_MS;
    BacklogReading backlog =
        queue.readBacklog(
            1000.0 * (scored.messageCount + overflowCount) / Interval.DURATION_MS, endMs);
    double utilization = maxWork == 0 ? 1 : Math.min(1, scored.work / maxWork);
    double capacityRefusedCount =
        ingress.finishInterval(
            backlog, utilization, fleet.getPools().getCount(PoolState.HOT), endMs);
    runPolicy(
        interval,
        new ClusterMetrics(
            offeredRate,
            utilization,
            (double) scored.messageCount,
            scored.textByteCount,
            backlog,
            capacityRefusedCount,
            ingress.getMaxWaitMs(),
            provider.takeReading(endMs)),
        endMs);
  }

  /** Drains the queue, which is not billed, and judges the run. */
  public Report finishRun() {
    long endMs = workload.getDurationS() * 1000L;
    for (long nowMs = endMs;
        (!queue.isEmpty() || ingress.hasWaitingBatch(nowMs)) && nowMs < endMs + DRAIN_TIMEOUT_MS;
        nowMs += Interval.STEP_MS) {
      ingress.startStep(nowMs);
      queue.scoreMessages(
          getStepCapacity() + provider.getStepCapacity(), new ScoringQueue.ScoredTotals(), nowMs);
    }
    return report.build(
        fleet.closeBill(workload.getDurationS()).addFunctions(provider.getCost()),
        null,
        workload.getTruth());
  }

  public long getResumeCount() {
    return fleet.getResumeCount();
  }

  /** Returns the count of the messages that functions score in the step at {@code nowMs}. */
  private long scoreOverflow(long nowMs) {
    ScoringQueue.ScoredTotals scored = new ScoringQueue.ScoredTotals();
    if (provider.getStepCapacity() > 0) {
      queue.scoreMessages(provider.getStepCapacity(), overflowWaitMs, scored, nowMs);
    }
    provider.recordScoring(scored, queue.getWaitMs(nowMs) > overflowWaitMs, nowMs);
    return scored.messageCount;
  }

  private double getStepCapacity() {
    return fleet.getPools().getHotCapacity() * Interval.STEP_MS / 1000;
  }

  private void runPolicy(Interval interval, ClusterMetrics metrics, long nowMs) {
    int second = (int) (interval.startMs() / 1000);
    ScalingPolicy.Response response = policy.decideActions(interval, metrics, fleet, nowMs);
    for (PoolAction action : response.actions()) {
      fleet.applyAction(action, nowMs);
      report.addDecision(
          new Report.Decision(
              nowMs,
              Names.formatName(action.type()) + " " + action.count(),
              action.describeReason()));
    }
    if (response.outlook() != null) {
      ingress.acceptOutlook(response.outlook(), nowMs);
    }
    provider.acceptDirective(response.functions());
    interval.events().forEach(event -> report.addEvent(event.toReportEvent()));
    for (MatchForecast match : response.matches()) {
      if (!match.alertSignals().isEmpty()) {
        report.addAlert(second, match.match());
      }
      report.recordSignal(second, match.match(), "sentiment", match.signals().sentimentStrength());
      report.recordSignal(second, match.match(), "keyword", match.signals().keywordStrength());
    }
    if (nowMs % 1000 == 0) {
      report.setFleet(
          second, fleet.takeSample(response.workersWithoutAlerts(), provider.getCapacity()));
    }
  }
}
