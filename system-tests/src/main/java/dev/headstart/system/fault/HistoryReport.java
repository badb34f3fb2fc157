package dev.headstart.system.fault;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Prints the verdict on a history: the violations, each window's figures, and each warning's delay.
 */
final class HistoryReport {
  private HistoryReport() {}

  /** Returns whether every promise was kept and every target was met. */
  static boolean printReport(History history, List<Window> windows, double ceiling) {
    boolean passed = true;
    for (Window window : windows) {
      passed &= printWindow(history, window, ceiling);
    }
    history.warnings().forEach(warning -> printWarning(history, warning));
    Map<Promise, Violations.Summary> violations = HistoryChecker.checkHistory(history);
    violations.forEach(
        (promise, summary) -> System.out.println("VIOLATED " + promise + ": " + summary));
    System.out.printf(
        Locale.ROOT,
        "%,d messages acknowledged, %,d records compared between consumers, %d promises violated%n",
        history.batches().stream()
            .filter(History.BatchOutcome::wasAcknowledged)
            .mapToLong(History.BatchOutcome::messageCount)
            .sum(),
        history.comparedRecordCount(),
        violations.size());
    System.out.println(
        "Acknowledged batches by format: "
            + history.batches().stream()
                .filter(History.BatchOutcome::wasAcknowledged)
                .collect(
                    Collectors.groupingBy(
                        batch ->
                            batch.format().route()
                                + (batch.format().binary() ? " binary" : " JSON"),
                        TreeMap::new,
                        Collectors.counting()))
            + "; attempts by status: "
            + history.batches().stream()
                .flatMap(batch -> batch.attempts().stream())
                .collect(
                    Collectors.groupingBy(
                        History.Attempt::status, TreeMap::new, Collectors.counting())));
    return passed && violations.isEmpty();
  }

  private static boolean printWindow(History history, Window window, double ceiling) {
    WindowFigures figures = WindowFigures.computeFigures(history, window);
    boolean met = window.target().isMet(figures, ceiling);
    System.out.printf(
        Locale.ROOT,
        "%-6s %3d s %s (%s): offered %,.0f/s, on time %,.0f/s = %.2f%% of offered, %.2f%% of acknowledged; stall %d ms, max latency %d ms, refused %s%s%s%n",
        met ? "met" : "MISSED",
        window.startMs() / 1000,
        window.name(),
        window.target(),
        figures.offeredRate(),
        figures.onTimeRate(),
        100 * figures.offeredOnTimeShare(),
        100 * figures.acknowledgedOnTimeShare(),
        figures.stallMs(),
        figures.maxLatencyMs(),
        figures.refusedByReason(),
        figures.takeoverMs().map(delayMs -> ", takeover " + delayMs + " ms").orElse(""),
        findSample(history, window.startMs(), History.StatusSample::ready)
            .map(
                sample ->
                    "; began with leaders %s, controller %d, %d hot"
                        .formatted(sample.leaders(), sample.controller(), sample.hotWorkers()))
            .orElse(""));
    return met;
  }

  private static void printWarning(History history, History.Warning warning) {
    String outcome =
        findSample(
                history,
                warning.timeMs(),
                sample -> sample.alertedMatches().contains(warning.match()))
            .map(
                sample ->
                    "alert after %d ms, with a backlog of %d"
                        .formatted(sample.timeMs() - warning.timeMs(), sample.backlog()))
            .orElse("no alert");
    System.out.println(warning + ": " + outcome);
  }

  private static Optional<History.StatusSample> findSample(
      History history, long fromMs, Predicate<History.StatusSample> condition) {
    return history.samples().stream()
        .filter(sample -> sample.timeMs() >= fromMs)
        .filter(condition)
        .findFirst();
  }
}
