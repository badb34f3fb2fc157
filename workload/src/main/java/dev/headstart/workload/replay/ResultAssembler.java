package dev.headstart.workload.replay;

import dev.headstart.core.control.CostStatus;
import dev.headstart.report.GroundTruth;
import dev.headstart.report.Report;
import dev.headstart.report.ReportBuilder;
import dev.headstart.workload.audit.AuditResult;
import dev.headstart.workload.audit.NumberRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Builds a result from the measurements of one or more parts. Not thread-safe. */
final class ResultAssembler {
  private final ReportBuilder report;
  private final Optional<GroundTruth> truth;
  private final List<Measurement.LateStage> lateStages = new ArrayList<>();
  private final List<Measurement.End> ends = new ArrayList<>();
  private final List<NumberRange> missing = new ArrayList<>();
  private final List<NumberRange> refused = new ArrayList<>();
  private long sharedAcknowledgedCount;
  private final Map<Measurement.Side, Measurement.ReplayerDelays> delaysBySide = new TreeMap<>();

  ResultAssembler(Measurement.Start start) {
    report = new ReportBuilder("live", start.policy(), start.contract(), start.durationS());
    start.parameters().forEach(report::setParameter);
    report.setTenants(start.tenants());
    truth = Optional.ofNullable(start.truth());
  }

  void addMeasurement(Measurement measurement) {
    if (measurement instanceof Measurement.Traffic traffic) {
      addTraffic(traffic.bucket(), traffic.count());
    } else if (measurement instanceof Measurement.Fleet fleet) {
      report.setFleet(fleet.second(), fleet.sample());
    } else if (measurement instanceof Measurement.Signal signal) {
      report.recordSignal(signal.second(), signal.match(), signal.name(), signal.level());
    } else if (measurement instanceof Measurement.Alert alert) {
      report.addAlert(alert.second(), alert.match());
    } else if (measurement instanceof Measurement.Totals totals) {
      report.setSignalRecords(totals.openingSignals(), totals.closingSignals());
      report.setOpeningCost(totals.openingCost());
    } else if (measurement instanceof Measurement.LateStage late) {
      lateStages.add(late);
    } else if (measurement instanceof Measurement.Stages stages) {
      report.addStages(stages.second(), stages.sumsMs(), stages.count());
    } else if (measurement instanceof Measurement.Event event) {
      report.addEvent(event.line().toReportEvent());
    } else if (measurement instanceof Measurement.Decision decision) {
      report.addDecision(decision.decision());
    } else if (measurement instanceof Measurement.ReplayerDelays delays) {
      Measurement.ReplayerDelays total =
          delaysBySide.merge(delays.side(), delays, Measurement.ReplayerDelays::plus);
      report.setParameter(ReplayResult.getDelayedParameter(total.side()), total.delayedCount());
      report.setParameter(ReplayResult.getMaxDelayParameter(total.side()), total.maxDelayMs());
    } else if (measurement instanceof Measurement.Missing range) {
      missing.add(range.range());
    } else if (measurement instanceof Measurement.Refused range) {
      refused.add(range.range());
    } else if (measurement instanceof Measurement.Acknowledged acknowledged) {
      sharedAcknowledgedCount += acknowledged.count();
    } else if (measurement instanceof Measurement.End end) {
      ends.add(end);
    }
  }

  private void addTraffic(Measurement.Bucket bucket, long count) {
    switch (bucket.outcome()) {
      case OFFERED -> report.addOffered(bucket.match(), bucket.second(), count);
      case REFUSED -> report.addRefused(bucket.match(), bucket.second(), count);
      case SCORED -> report.addScored(bucket.match(), bucket.second(), bucket.latencyMs(), count);
    }
  }

  ReplayResult buildResult(boolean hasVerdict) {
    // The cluster may carry other matches too.
    lateStages.stream()
        .filter(late -> report.hasMatch(late.match()))
        .forEach(late -> report.addLate(late.match(), late.second(), late.stage(), late.count()));
    CostStatus cost =
        ends.stream().map(Measurement.End::cost).reduce(CostStatus.ZERO, CostStatus::plus);
    List<String> failures = ends.stream().flatMap(end -> Stream.ofNullable(end.failure())).toList();
    AuditResult audit =
        ends.stream()
            .map(Measurement.End::audit)
            .reduce(
                AuditResult.compareRanges(
                    sharedAcknowledgedCount, missing, refused, failures.isEmpty()),
                AuditResult::mergeWith);
    report.setParameter(
        "longest_stall_ms_by_shard", List.copyOf(new TreeMap<>(audit.longestStallsMs()).values()));
    report.setParameter(
        "failed_attempts", ends.stream().mapToLong(Measurement.End::failedAttempts).sum());
    ends.stream()
        .flatMap(end -> Stream.ofNullable(end.lateScores()))
        .reduce(Long::sum)
        .ifPresent(count -> report.setParameter(ReplayResult.LATE_SCORES_PARAMETER, count));
    report.setParameter("rechecked_records", audit.recheckedRecords());
    report.setParameter("unknown_outcome_messages", audit.unknownOutcome());
    if (!audit.examples().isEmpty()) {
      report.setParameter("violation_examples", audit.examples());
    }
    if (!failures.isEmpty()) {
      report.setParameter("stopped_early", failures);
    }
    return new ReplayResult(
        report.build(Report.Cost.fromStatus(cost), audit.toReportAudit(), truth),
        audit,
        failures,
        hasVerdict);
  }
}
