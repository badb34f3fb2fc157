package dev.headstart.simulator;

import dev.headstart.report.ReportSummary;
import dev.headstart.workload.Names;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/**
 * Formats the results of many seeds: a line for each run, and the mean and worst seed of each
 * trial.
 */
public final class EvaluationTable {
  public static final String HEADER =
      "%6s %7s %-8s %12s %9s %11s %7s %8s %6s %6s  %s"
          .formatted(
              "seed",
              "variant",
              "contract",
              "core-seconds",
              "of static",
              "late",
              "p99 ms",
              "resumes",
              "cold",
              "decoys",
              "notes");

  private EvaluationTable() {}

  public static String formatRun(SeedResult result, int trialIndex) {
    Outcome outcome = result.outcomes().get(trialIndex);
    List<String> notes = new ArrayList<>();
    result
        .findCheapestRival()
        .ifPresent(
            rival ->
                notes.add(
                    String.format(
                        Locale.ROOT,
                        "%.1f%% of %s (%s)",
                        100 * outcome.getCoreSeconds() / rival.getCoreSeconds(),
                        Names.formatName(rival.trial().policy()),
                        rival.trial().formatValues())));
    outcome
        .worstWindow()
        .filter(window -> !window.held())
        .map(window -> ReportSummary.formatWindow(window, 0))
        .ifPresent(notes::add);
    return String.format(
            Locale.ROOT,
            "%6d %7d %-8s %,12.0f %8.1f%% %,11d %,7d %,8d %,6d %6d  %s",
            result.seed(),
            trialIndex,
            outcome.contractHeld() ? "held" : "MISSED",
            outcome.getCoreSeconds(),
            100 * outcome.getCoreSeconds() / result.staticCoreSeconds(),
            outcome.totals().countLateOrRefused(),
            outcome.totals().worstBurstP99Ms(),
            outcome.resumeCount(),
            outcome.totals().coldStarts(),
            result.decoyCount(),
            String.join("; ", notes))
        .stripTrailing();
  }

  /** Summarizes the run that {@code selector} picks from each seed. */
  public static String formatSummary(
      String label, List<SeedResult> results, Function<SeedResult, Outcome> selector) {
    String summary =
        String.format(
            Locale.ROOT,
            "%s: held %d of %d; mean %,.0f core-seconds; of static %s",
            label,
            results.stream().map(selector).filter(Outcome::contractHeld).count(),
            results.size(),
            results.stream()
                .map(selector)
                .mapToDouble(Outcome::getCoreSeconds)
                .average()
                .orElseThrow(),
            formatRatios(
                results,
                result -> selector.apply(result).getCoreSeconds() / result.staticCoreSeconds()));
    List<SeedResult> withRival =
        results.stream().filter(result -> result.findCheapestRival().isPresent()).toList();
    return withRival.isEmpty()
        ? summary
        : summary
            + "; of the cheapest rival "
            + formatRatios(
                withRival,
                result ->
                    selector.apply(result).getCoreSeconds()
                        / result.findCheapestRival().orElseThrow().getCoreSeconds());
  }

  private static String formatRatios(List<SeedResult> results, ToDoubleFunction<SeedResult> ratio) {
    SeedResult worst = Collections.max(results, Comparator.comparingDouble(ratio));
    return String.format(
        Locale.ROOT,
        "%.1f%% (worst %.1f%%, seed %d)",
        100 * results.stream().mapToDouble(ratio).average().orElseThrow(),
        100 * ratio.applyAsDouble(worst),
        worst.seed());
  }
}
