package dev.headstart.report;

import dev.headstart.core.control.MatchStatus;
import dev.headstart.core.control.TenantStatus;
import dev.headstart.core.history.HistoryNote;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Adds the controller's samples to the report of a range. Not thread-safe. */
final class RangeSamples {
  private final ReportBuilder report;
  private final ReportBudget budget;
  private final TenantLedger ledger;
  private final MatchMerger merger;
  private final long startMs;
  private HistoryNote.@Nullable Sample openingSample;
  private HistoryNote.@Nullable Sample latestSample;

  RangeSamples(
      ReportBuilder report,
      ReportBudget budget,
      TenantLedger ledger,
      MatchMerger merger,
      long startMs) {
    this.report = report;
    this.budget = budget;
    this.ledger = ledger;
    this.merger = merger;
    this.startMs = startMs;
  }

  boolean isEmpty() {
    return latestSample == null;
  }

  /** Adds the signals' records between the opening and the latest sample, which must exist. */
  void addSignalRecords() {
    report.setSignalRecords(
        Objects.requireNonNull(openingSample).signalRecords(),
        Objects.requireNonNull(latestSample).signalRecords());
  }

  void addSample(int second, HistoryNote.Sample sample) {
    HistoryNote.Sample previous = latestSample;
    if (previous == null || sample.timeMs() > previous.timeMs()) {
      latestSample = sample;
    }
    // The opening sample is the last one before the range, or else the first one in it.
    if (openingSample == null
        || (second < 0
            ? sample.timeMs() > openingSample.timeMs() || openingSample.timeMs() > startMs + 500
            : sample.timeMs() < openingSample.timeMs())) {
      openingSample = sample;
    }
    budget.chargeBytes(ReportBudget.ITEM_BYTES);
    report.setCeiling(second, sample.ceiling());
    long coldStarts =
        previous == null ? 0 : Math.max(0, sample.coldStarts() - previous.coldStarts());
    report.setFleet(second, FleetSample.of(sample.workers(), sample.load(), coldStarts));
    if (second < 0) {
      return;
    }
    sample.problems().stream()
        .flatMap(code -> Problem.findByCode(code).stream())
        .forEach(problem -> report.addProblem(second, problem));
    sample.tenants().stream()
        .filter(TenantStatus::alert)
        .forEach(
            tenant ->
                ledger.setAlert(
                    tenant.tenant(),
                    second,
                    Math.min(
                        sample.ceiling(),
                        Objects.requireNonNullElse(tenant.ceiling(), sample.ceiling()))));
    for (MatchStatus match : sample.matches()) {
      if (!merger.isNamed().test(match.match())) {
        continue;
      }
      budget.chargeMatch(match.match(), second);
      match
          .signals()
          .forEach((signal, level) -> report.recordSignal(second, match.match(), signal, level));
      if (match.alert()) {
        report.addAlert(second, match.match());
      }
    }
  }
}
