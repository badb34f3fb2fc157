package dev.headstart.simulator.backtest;

import dev.headstart.simulator.Outcome;
import dev.headstart.simulator.Trial;
import dev.headstart.simulator.policy.PolicyKind;
import dev.headstart.workload.Names;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** One policy's results on the scored nights, with one kind of information. */
public record BacktestRow(PolicyKind policy, Information information, List<Night> nights) {
  private static final String FORMAT = "%-9s %-10s %9s %9s %7s  %s";
  public static final String HEADER =
      FORMAT.formatted("policy", "setup", "held", "of static", "worst", "notes");

  private static final int MAX_LISTED_MISS_COUNT = 4;

  /** What a policy's setting is chosen from. */
  public enum Information {
    /** Nothing: the configuration as it is. */
    DEFAULTS,
    /** The training nights. */
    TRAINED,
    /** The scored nights together: one setting that holds those that {@code signal} holds. */
    MATCHED,
    /** Each scored night by itself. */
    HINDSIGHT
  }

  /** The run on one scored night. */
  public record Night(String name, Outcome outcome, double shareOfStatic) {}

  public long countHeldNights() {
    return nights.stream().filter(night -> night.outcome.contractHeld()).count();
  }

  public double computeMeanShare() {
    return nights.stream().mapToDouble(Night::shareOfStatic).average().orElseThrow();
  }

  public String formatRow() {
    Night worst = Collections.max(nights, Comparator.comparingDouble(Night::shareOfStatic));
    Trial trial = worst.outcome.trial();
    List<String> notes = new ArrayList<>(List.of("worst: " + worst.name));
    List<String> missedNames =
        nights.stream().filter(night -> !night.outcome.contractHeld()).map(Night::name).toList();
    if (!missedNames.isEmpty() && missedNames.size() <= MAX_LISTED_MISS_COUNT) {
      notes.add("missed: " + String.join(", ", missedNames));
    }
    if (!trial.values().isEmpty()
        && nights.stream().allMatch(night -> night.outcome.trial().equals(trial))) {
      notes.add(trial.formatValues());
    }
    return FORMAT.formatted(
        Names.formatName(policy),
        Names.formatName(information),
        countHeldNights() + " of " + nights.size(),
        String.format(Locale.ROOT, "%.1f%%", 100 * computeMeanShare()),
        String.format(Locale.ROOT, "%.1f%%", 100 * worst.shareOfStatic),
        String.join("; ", notes));
  }
}
