package dev.headstart.report;

import dev.headstart.core.control.Refusal;
import dev.headstart.core.history.HistoryNote;
import dev.headstart.core.history.LateCommit;
import dev.headstart.core.history.LatencyPage;

/**
 * Adds the messages of a history to a report, and omits the seconds outside its range. Each message
 * is offered once: in the second of its first 429, or else in that of its first attempt. A latency
 * of -1 stands for an error. Not thread-safe.
 */
final class RangeCounts {
  private final ReportBuilder report;
  private final ReportBudget budget;
  private final ObservationGaps gaps;
  private final long startSecond;
  private int durationS;

  RangeCounts(
      ReportBuilder report,
      ReportBudget budget,
      ObservationGaps gaps,
      long startSecond,
      int durationS) {
    this.report = report;
    this.budget = budget;
    this.gaps = gaps;
    this.startSecond = startSecond;
    this.durationS = durationS;
  }

  void endEarly(int endS) {
    durationS = endS;
  }

  /** Returns the second of the range for a Unix second. Those before the margin are joined. */
  int toSecond(long unixSecond) {
    return (int)
        Math.max(-RangeReport.MARGIN_S, Math.min(Integer.MAX_VALUE / 2, unixSecond - startSecond));
  }

  /** Adds the cohorts of {@code row}, after the refusals up to its second. */
  void addCohorts(LatencyPage.Row row) {
    int receivedS = toSecond(row.second());

    for (LatencyPage.Cohort cohort : row.cohorts()) {
      int second = toSecond(cohort.offeredSecond());
      gaps.addReceipts(row.match(), receivedS, cohort.count());
      if (cohort.latencyMs() >= 0) {
        gaps.addLatency(receivedS, cohort.latencyMs());
      } else if (includeSecond(row.match(), second)) {
        budget.chargeBytes(ReportBudget.MAP_ENTRY_BYTES);
        report.addErrors(row.match(), second, cohort.count());
      }
      if (cohort.retried()) {
        addRetried(row.match(), second, receivedS, cohort.latencyMs(), cohort.count());
      } else {
        addSaved(row.match(), second, cohort.latencyMs(), cohort.count());
      }
      if (cohort.latencyMs() > report.getDeadlineMs() && includeSecond(row.match(), second)) {
        budget.chargeBytes(ReportBudget.MAP_ENTRY_BYTES / 2);
        report.addLate(row.match(), second, cohort.stage(), cohort.count());
      }
    }
    if (!row.cohorts().isEmpty()) {
      budget.chargeMatch(row.match(), receivedS);
      budget.chargeBytes(ReportBudget.MAP_ENTRY_BYTES / 2);
    }
    long scoredCount = row.countTimedMessages();
    if (scoredCount > 0 && isInRange(receivedS)) {
      report.addStages(receivedS, row.stageSumsMs(), scoredCount);
    }
  }

  /** Corrects the cohorts of {@code late}, which must have been added. */
  void addLateCommit(LateCommit late) {
    int second = toSecond(late.offeredSecond());
    if (late.match().equals(HistoryNote.OTHER_MATCHES)) {
      gaps.addCommonGap(second, second + 1, Problem.UNNAMED_MATCHES);
    } else if (includeSecond(late.match(), second)) {
      budget.chargeBytes(ReportBudget.MAP_ENTRY_BYTES / 2);
      report.addLateCommit(second, late);
    }
  }

  void addSaved(String match, int second, long latencyMs, long count) {
    if (count > 0 && includeSecond(match, second)) {
      report.addOffered(match, second, count);
      if (latencyMs >= 0) {
        report.addScored(match, second, latencyMs, count);
      }
    }
  }

  void addRefusal(String match, int second, Refusal.Reason reason, long count) {
    if (isInRange(second)) {
      report.addProblem(second, Problem.ofRefusal(reason));
    }
    if (reason == Refusal.Reason.QUOTA && includeSecond(match, second)) {
      report.addQuotaRefusal(match, second);
    }
    if (count > 0 && includeSecond(match, second)) {
      report.addOffered(match, second, count);
      report.addRefused(match, second, count);
      if (reason != Refusal.Reason.CEILING
          && reason != Refusal.Reason.QUOTA
          && match.endsWith(HistoryNote.OTHER_MATCHES)) {
        gaps.addCommonGap(second, second + 1, Problem.UNNAMED_MATCHES);
      }
    }
  }

  /** Adds messages that were first refused in {@code refusedS}, and saved in {@code receivedS}. */
  void addRetried(String match, int refusedS, int receivedS, long latencyMs, long count) {
    budget.chargeBytes(ReportBudget.MAP_ENTRY_BYTES);
    if (includeSecond(match, refusedS)) {
      report.addRetried(match, refusedS, latencyMs, count);
    }
    if (includeSecond(match, receivedS)) {
      report.addReadmitted(match, receivedS, count);
    }
  }

  boolean isInRange(int second) {
    return second >= 0 && second < durationS;
  }

  /** Returns whether {@code second} is in the range, and then charges the budget for it. */
  private boolean includeSecond(String match, int second) {
    if (isInRange(second)) {
      budget.chargeMatch(match, second);
    }
    return isInRange(second);
  }
}
