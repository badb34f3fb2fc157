package dev.headstart.workload.report;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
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
            "Messages: %,d offered, %,d late (%,d of them refused); p99 %,d ms, worst burst p99 %,d ms",
            totals.offered(),
            totals.late(),
            totals.refused(),
            totals.p99Ms(),
            totals.worstBurstP99Ms()));
    lines.add(
        String.format(
            Locale.ROOT,
            "Cost: %,.0f core-seconds (hot %,.0f, starting %,.0f, warm %,.0f, broker %,.0f); %,d cold starts",
            cost.coreSeconds(),
            cost.hot(),
            cost.starting(),
            cost.warm(),
            cost.broker(),
            totals.coldStarts()));
    lines.add(
        "Cost by reason: "
            + report.costByReason().entrySet().stream()
                .map(
                    entry ->
                        String.format(
                            Locale.ROOT,
                            "%s %,.0f",
                            entry.getKey().replace('_', ' '),
                            entry.getValue()))
                .collect(Collectors.joining(", ")));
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
    lines.addAll(formatFailedWindows(failed));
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

  public static String formatVerdict(boolean held, boolean unknown) {
    return held ? "held" : unknown ? "UNKNOWN" : "MISSED";
  }

  /** Describes the first windows that are not held, the missed ones before the unknown ones. */
  public static List<String> formatFailedWindows(List<ContractWindow> windows) {
    return windows.stream()
        .filter(window -> !window.held())
        .sorted(Comparator.comparing(ContractWindow::unknown))
        .limit(MAX_LISTED_WINDOWS)
        .map(ReportSummary::formatWindow)
        .toList();
  }

  /** Describes a window that is not held. */
  public static String formatWindow(ContractWindow window) {
    return String.format(
        Locale.ROOT,
        "%s window: %s, match %s, %d s to %d s: %s%s",
        window.unknown() ? "Unknown" : "Failed",
        window.kind(),
        window.match().replaceAll("\\p{Cc}", "?"),
        window.startS(),
        window.endS(),
        window.unknown()
            ? ""
            : String.format(Locale.ROOT, "%.2f%% on time. ", 100 * window.computeOnTimeShare()),
        Objects.toString(window.cause(), ""));
  }
}
