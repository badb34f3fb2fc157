package dev.headstart.autoscaler.admission;

/**
 * Detects a path whose own latency exceeds the window's target, as when every sync takes half a
 * second. Not thread-safe.
 *
 * <p>A window of the drain rate times the target then shrinks with every round trip, and its
 * refusals make no message earlier. Behind a queue, the mean latency equals the target. So a mean
 * that stays well above it, while commits are rare, is the path's own.
 */
final class LongPathDetector {
  private static final long PERIOD_MS = 3000;
  private static final long MIN_COMMIT_INTERVAL_MS = 250;
  private static final double MIN_EXCESS_RATIO = 1.15;

  /** The window grows by this factor in each round trip, until a queue raises the latency. */
  private static final double GROWTH_RATIO = 1.6;

  private static final double QUEUE_RATIO = 1.35;

  /** A higher latency is the backlog from the start of a slowdown. */
  private static final double MAX_PATH_OF_DEADLINE = 1.25;

  private final long deadlineMs;
  private long startMs;
  private long readingMs;
  private double undrainedMessageMs;
  private double drainedCount;
  private double firstUndrainedCount;
  private int commitCount;
  private boolean hasOnlyShortage;
  private double pathLatencyMs;

  LongPathDetector(long deadlineMs) {
    this.deadlineMs = deadlineMs;
  }

  /** {@code isShortage} tells whether the drain rate is limiting the traffic. */
  void addReading(
      double newCount, double undrainedCount, double targetMs, boolean isShortage, long nowMs) {
    undrainedMessageMs += undrainedCount * Math.min(nowMs - readingMs, MIN_COMMIT_INTERVAL_MS);
    readingMs = nowMs;
    drainedCount += newCount;
    hasOnlyShortage &= isShortage;
    commitCount += newCount > 0 ? 1 : 0;
    if (newCount > 0 && nowMs - startMs >= PERIOD_MS) {
      judgePeriod(undrainedCount, targetMs, nowMs - startMs);
      startMs = nowMs;
      undrainedMessageMs = 0;
      drainedCount = 0;
      commitCount = 0;
      hasOnlyShortage = true;
    }
  }

  /** Returns the latency that lets the window grow again, or 0 unless the path is long. */
  double getRequiredLatencyMs() {
    return GROWTH_RATIO * pathLatencyMs;
  }

  private void judgePeriod(double undrainedCount, double targetMs, long durationMs) {
    // Little's law.
    double meanLatencyMs = undrainedMessageMs / drainedCount;
    boolean hasRareCommits = durationMs >= MIN_COMMIT_INTERVAL_MS * commitCount;
    boolean hadPath = pathLatencyMs > 0;
    if (hadPath) {
      boolean isGrowing = undrainedCount > QUEUE_RATIO * firstUndrainedCount;
      if (meanLatencyMs < pathLatencyMs / 2
          || (meanLatencyMs > QUEUE_RATIO * pathLatencyMs && !isGrowing)) {
        pathLatencyMs = 0;
      }
    } else if (hasOnlyShortage
        && hasRareCommits
        && meanLatencyMs > MIN_EXCESS_RATIO * targetMs
        && meanLatencyMs < MAX_PATH_OF_DEADLINE * deadlineMs) {
      pathLatencyMs = meanLatencyMs;
    }
    firstUndrainedCount = undrainedCount;
  }
}
