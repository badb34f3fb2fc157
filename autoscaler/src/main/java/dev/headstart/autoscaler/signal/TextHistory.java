package dev.headstart.autoscaler.signal;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** One match's texts in four windows, from the latest to the oldest. Not thread-safe. */
final class TextHistory {
  private static final int SHORT_INTERVALS = 8;
  private static final int LONG_INTERVALS = 48;
  private static final int BASELINE_INTERVALS = 480;
  static final int MIN_LAG_INTERVALS = 24;
  private static final int MAX_LAG_INTERVALS = 120;
  // Bounds the memory of the two old windows, which are long enough to need no more.
  private static final int STORED_TEXTS_PER_INTERVAL = 32;

  final TextWindow shortWindow = new TextWindow(100);
  final TextWindow longWindow = new TextWindow(600);

  /** The texts of 6 to 60 s ago, which include any earlier warning or reactions. */
  final TextWindow context = new TextWindow(200);

  /** Ordinary texts. A warning is confirmed long before its first texts would enter. */
  final TextWindow baseline = new TextWindow(2000);

  private final Deque<List<char[]>> awaitingContext = new ArrayDeque<>();
  private final Deque<List<char[]>> awaitingBaseline = new ArrayDeque<>();
  private long intervalCount;

  /**
   * Adds one interval's texts.
   *
   * @param contextLag the age, in intervals, at which texts enter the context, and its length
   * @param ordinary if false, neither these texts nor those of the last 30 s enter the baseline
   */
  void addInterval(List<char[]> texts, int contextLag, boolean ordinary) {
    shortWindow.addInterval(texts, SHORT_INTERVALS);
    longWindow.addInterval(texts, LONG_INTERVALS);
    List<char[]> stored = selectEvenly(texts);
    int lag = Math.max(MIN_LAG_INTERVALS, Math.min(contextLag, MAX_LAG_INTERVALS));
    awaitingContext.add(stored);
    while (awaitingContext.size() > lag) {
      context.addInterval(awaitingContext.remove(), lag + MIN_LAG_INTERVALS);
    }
    awaitingBaseline.add(stored);
    if (!ordinary) {
      awaitingBaseline.clear();
    }
    // A new match cannot wait for the full lag.
    while (awaitingBaseline.size() > Math.min(MAX_LAG_INTERVALS, baseline.getIntervalCount() / 2)) {
      baseline.addInterval(awaitingBaseline.remove(), BASELINE_INTERVALS);
    }
  }

  private List<char[]> selectEvenly(List<char[]> texts) {
    int count = Math.min(texts.size(), STORED_TEXTS_PER_INTERVAL);
    List<char[]> selected = new ArrayList<>(count);
    // The rotation gives every index the same chance.
    long offset = ++intervalCount;
    for (int index = 0; index < count; index++) {
      selected.add(texts.get((int) ((offset + index * texts.size() / count) % texts.size())));
    }
    return selected;
  }
}
