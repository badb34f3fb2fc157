package dev.headstart.simulator;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.report.ContractWindow;
import dev.headstart.simulator.policy.PolicyKind;
import dev.headstart.simulator.traffic.Workload;
import dev.headstart.workload.Names;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Every policy on one workload: {@code signal} as configured, and each other policy three ways. */
public record Comparison(
    String mode, Map<String, Object> parameters, List<Row> rows, String conclusion) {
  /**
   * One run. {@code shareOfStatic} is its cost divided by that of {@code static} at its defaults,
   * and {@code failedWindow} is the worst one.
   */
  public record Row(
      String policy,
      String setup,
      boolean rival,
      boolean contractHeld,
      double coreSeconds,
      double shareOfStatic,
      long offered,
      long late,
      long worstBurstP99Ms,
      String policyParameters,
      @Nullable ContractWindow failedWindow) {}

  private record Entry(String setup, Trial trial, boolean tuned) {}

  public static Comparison comparePolicies(
      Workload workload, HeadstartConfig config, int threadCount) {
    List<Entry> entries = new ArrayList<>();
    for (PolicyKind policy : PolicyKind.values()) {
      entries.add(new Entry("defaults", Trial.ofDefaults(policy, config), false));
      if (policy != PolicyKind.SIGNAL) {
        entries.add(new Entry("tuned, no pool", new Trial(policy, config, false, Map.of()), true));
        entries.add(new Entry("tuned, warm pool", new Trial(policy, config, true, Map.of()), true));
      }
    }
    double staticCost =
        Simulator.runTrial(workload, Trial.ofDefaults(PolicyKind.STATIC, config)).getCoreSeconds();
    List<Row> rows = new ArrayList<>();
    ParallelRuns.runInOrder(
        entries, threadCount, entry -> runEntry(workload, entry, staticCost), rows::add);
    return new Comparison(
        "simulated", Simulator.describeAssumptions(workload, config), rows, formatConclusion(rows));
  }

  private static Row runEntry(Workload workload, Entry entry, double staticCost) {
    Outcome outcome =
        entry.tuned
            ? Tuner.tunePolicy(workload, entry.trial)
            : Simulator.runTrial(workload, entry.trial);
    PolicyKind policy = entry.trial.policy();
    return new Row(
        Names.formatName(policy),
        entry.setup,
        policy.isRival(),
        outcome.contractHeld(),
        outcome.getCoreSeconds(),
        outcome.getCoreSeconds() / staticCost,
        outcome.totals().offered(),
        outcome.totals().countLateOrRefused(),
        outcome.totals().worstBurstP99Ms(),
        outcome.trial().formatValues(),
        outcome.worstWindow().filter(window -> !window.held()).orElse(null));
  }

  public String formatTable() {
    StringBuilder table =
        new StringBuilder(
            "%-9s %-17s %-8s %13s %10s %14s%n"
                .formatted(
                    "policy", "setup", "contract", "core-seconds", "of static", "late messages"));
    for (Row row : rows) {
      table.append(
          String.format(
              Locale.ROOT,
              "%-9s %-17s %-8s %,13.0f %9.1f%% %,14d%n",
              row.policy,
              row.setup,
              row.contractHeld ? "held" : "MISSED",
              row.coreSeconds,
              100 * row.shareOfStatic,
              row.late));
    }
    return table + conclusion;
  }

  private static String formatConclusion(List<Row> rows) {
    Row signal = rows.get(0);
    return rows.stream()
        .filter(row -> row.rival && row.contractHeld)
        .min(Comparator.comparingDouble(Row::coreSeconds))
        .map(
            rival ->
                String.format(
                    Locale.ROOT,
                    "signal %s the contract at %.1f%% of the cost of the cheapest rival that holds it: %s (%s)",
                    signal.contractHeld ? "holds" : "MISSES",
                    100 * signal.coreSeconds / rival.coreSeconds,
                    rival.policy,
                    rival.setup))
        .orElse("No rival holds the contract.");
  }
}
