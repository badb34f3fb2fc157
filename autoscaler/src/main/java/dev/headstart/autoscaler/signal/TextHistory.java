package dev.headstart.autoscaler.signal;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** One match's texts in four windows, from the latest to the oldest. Not thread-safe. */
final class TextHistory {

  final TextWindow shortWindow = new TextWindow(100);
  final TextWindow longWindow = new TextWindow(600);

  /** The texts of 6 to 60 s ago, which include any earlier warning or reactions. */
  final TextWindow context = new TextWindow(200);

  /** Ordinary texts. A warning is confirmed long before its first texts would enter. */
  final TextWindow baseline = new TextWindow(2000);

  private final Deque<List<char[]>> awaitingContext = new ArrayDeque<>();
  private final Deque<List<char[]>> awaitingBaseline = new ArrayDeque<>();
  private final DetectorParameters.Windows parameters;
  private long intervalCount;

  TextHistory(DetectorParameters.Windows parameters) {
    this.parameters = parameters;
  }

  /**
   * Adds one interval's texts.
   *
   * @param contextLag the age, in intervals, at which texts enter the context, and its length
   * @param ordinary if false, neither these texts nor those of the last 30 s enter the baseline
   */
  void addInterval(List<char[]> texts, int contextLag, boolean ordinary) {
    shortWindow.addInterval(texts, parameters.shortIntervals());
    longWindow.addInterval(texts, parameters.longIntervals());
    List<char[]> stored = selectEvenly(texts);
    int lag =
        Math.max(parameters.minLagIntervals(), Math.min(contextLag, parameters.maxLagIntervals()));
    awaitingContext.add(stored);
    while (awaitingContext.size() > lag) {
      context.addInterval(awaitingContext.remove(), lag + parameters.minLagIntervals());
    }
    awaitingBaseline.add(stored);
    if (!ordinary) {
      awaitingBaseline.clear();
    }
    // A new match cannot wait for the full lag.
    while (awaitingBaseline.size()
        > Math.min(parameters.maxLagIntervals(), baseline.getIntervalCount() / 2)) {
      baseline.addInterval(awaitingBaseline.remove(), parameters.baselineIntervals());
    }
  }

  private List<char[]> selectEvenly(List<char[]> texts) {
    int count = Math.min(texts.size(), parameters.storedTextsPerInterval());
    List<char[]> selected = new ArrayList<>(count);
    // The rotation gives every index the same chance.
    long offset = ++intervalCount;
    for (int index = 0; index < count; index++) {
      selected.add(texts.get((int) ((offset + index * texts.size() / count) % texts.size())));
    }
    return selected;
  }
}
