package dev.headstart.autoscaler.admission;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Detects that saves have been slower for seconds than before a slowdown. It compares medians, so
 * neither a flush nor a cluster whose saves are always slow counts. Not thread-safe.
 */
final class SlowSaveDetector {
  private static final double RAISE_OF_DEADLINE = 0.1;
  private static final int MEDIAN_INTERVALS = 16;
  private static final int BASELINE_INTERVALS = 480;

  private final long deadlineMs;
  private final Deque<Long> savesMs = new ArrayDeque<>();

  /** The lowest of these medians is the baseline, because a slowdown can begin gradually. */
  private final Deque<Long> unpacedMediansMs = new ArrayDeque<>();

  private boolean hasSlowSaves;

  SlowSaveDetector(long deadlineMs) {
    this.deadlineMs = deadlineMs;
  }

  /** Ends an interval, which counts for the baseline only if {@code isBaselineInterval}. */
  void addSave(long saveMs, boolean isBaselineInterval) {
    savesMs.addLast(saveMs);
    if (savesMs.size() <= MEDIAN_INTERVALS) {
      return;
    }
    savesMs.removeFirst();
    long medianMs = savesMs.stream().sorted().toList().get((MEDIAN_INTERVALS - 1) / 2);
    if (isBaselineInterval) {
      unpacedMediansMs.addLast(medianMs);
      if (unpacedMediansMs.size() > BASELINE_INTERVALS) {
        unpacedMediansMs.removeFirst();
      }
    }
    long baselineMs = unpacedMediansMs.stream().min(Long::compare).orElse(0L);
    hasSlowSaves = medianMs > baselineMs + RAISE_OF_DEADLINE * deadlineMs;
  }

  boolean hasSlowSaves() {
    return hasSlowSaves;
  }
}
