package dev.headstart.report;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** The few lines that {@code replay} and {@code simulate} print about a report. */
public final class ReportSummary {
  private static final int MAX_LISTED_WINDOWS = 5;

  private ReportSummary() {}

  public static String formatSummary(Report report) {
    Report.Totals totals = report.totals();
    Report.Cost cost = report.cost();
    List<String> lines = new ArrayList<>();
    lines.add(
        String.format(
            Locale.ROOT,
            "Messages: %,d offered: %,d on time, %,d late, %,d refused%s; p99 %,d ms, worst burst p99 %,d ms",
            totals.offered(),
            totals.onTime(),
            totals.late(),
            totals.refused(),
            (totals.permittedRefusals() == 0
                    ? ""
                    : String.format(
                        Locale.ROOT, " (%,d as the contract permits)", totals.permittedRefusals()))
                + (totals.retried() == 0
                    ? ""
                    : String.format(
                        Locale.ROOT, "; %,d were saved by a retry after 429", totals.retried())),
            totals.p99Ms(),
            totals.worstBurstP99Ms()));
    Object overcount = report.parameters().get(RangeReport.OVERCOUNT_PARAMETER);
    if (overcount != null) {
      lines.add("The counts may be too high: " + overcount);
    }
    if (!totals.stageMs().isEmpty()) {
      lines.add("Mean latency by stage: " + formatParts(totals.stageMs(), " ms"));
    }
    lines.add(
        String.format(
            Locale.ROOT,
            "Cost: %,.0f core-seconds (hot %,.0f, starting %,.0f, warm %,.0f, broker %,.0f%s); %,d cold starts",
            cost.coreSeconds(),
            cost.hot(),
            cost.starting(),
            cost.warm(),
            cost.broker(),
            cost.functions() > 0
                ? String.format(Locale.ROOT, ", functions %,.0f", cost.functions())
                : "",
            totals.coldStarts()));
    lines.add("Cost by reason: " + formatParts(report.costByReason(), ""));
    report.tenants().stream().map(ReportSummary::formatTenant).forEach(lines::add);
    Report.Audit audit = report.audit();
    if (audit != null) {
      lines.add(
          String.format(
              Locale.ROOT,
              "Audit: %,d acknowledged, %,d lost, %,d duplicated, %,d reordered, %,d key state errors, %,d unexpected",
              audit.acknowledged(),
              audit.lost(),
              audit.duplicated(),
              audit.reordered(),
              audit.keyStateErrors(),
              audit.unexpected()));
    }
    List<ContractWindow> failed = report.listFailedWindows();
    lines.addAll(formatFailedWindows(failed, report.getStartMs()));
    lines.add(
        String.format(
            Locale.ROOT,
            "Contract %s: %d of %d windows held (%s, policy %s)",
            formatVerdict(report.contractHeld(), report.contractUnknown()),
            report.windows().size() - failed.size(),
            report.windows().size(),
            report.mode(),
            report.policy()));
    return String.join("\n", lines);
  }

  public static String formatTenant(TenantResult result) {
    return String.format(
        Locale.ROOT,
        "Tenant %s %s: %,d accepted, %,d refused; %,.0f core-seconds",
        result.tenant(),
        formatVerdict(result.held(), result.unknown()),
        result.accepted(),
        result.refused(),
        result.coreSeconds());
  }

  private static String formatParts(Map<String, Double> valuesByName, String unit) {
    return valuesByName.entrySet().stream()
        .map(
            entry ->
                String.format(
                    Locale.ROOT,
                    "%s %,.0f%s",
                    entry.getKey().replace('_', ' '),
                    entry.getValue(),
                    unit))
        .collect(Collectors.joining(", "));
  }

  /**
   * Formats a time as the pages do: in UTC if the run has a {@code startMs}, or else in minutes.
   */
  private static String formatTime(int second, long startMs) {
    return startMs == 0
        ? String.format(Locale.ROOT, "%d:%02d", second / 60, second % 60)
        : Instant.ofEpochSecond(startMs / 1000 + second).toString();
  }

  public static String formatVerdict(boolean held, boolean unknown) {
    return held ? "held" : unknown ? "UNKNOWN" : "MISSED";
  }

  /** Describes the first windows that are not held, the missed ones before the unknown ones. */
  public static List<String> formatFailedWindows(List<ContractWindow> windows, long startMs) {
    return windows.stream()
        .filter(window -> !window.held())
        .sorted(Comparator.comparing(ContractWindow::unknown))
        .limit(MAX_LISTED_WINDOWS)
        .map(window -> formatWindow(window, startMs))
        .toList();
  }

  /** Describes a window that is not held. */
  public static String formatWindow(ContractWindow window, long startMs) {
    return String.format(
        Locale.ROOT,
        "%s window: %s, match %s, %s to %s: %s%s",
        window.unknown() ? "Unknown" : "Failed",
        window.kind(),
        window.match().replaceAll("\\p{Cc}", "?"),
        formatTime(window.startS(), startMs),
        formatTime(window.endS(), startMs),
        window.unknown()
            ? ""
            : String.format(Locale.ROOT, "%.2f%% on time. ", 100 * window.computeOnTimeShare()),
        Objects.toString(window.cause(), ""));
  }
}
