package dev.headstart.broker.shard.leader;

import java.util.ArrayDeque;
import java.util.Deque;
import org.HdrHistogram.Histogram;

/**
 * Measures the time from admission to committed score, by the log clock. A chunk counts when its
 * last message is scored. Thread-safe.
 */
public final class LatencyTracker {
  private static final long WINDOW_MS = 1000;
  private static final int SIGNIFICANT_DIGITS = 2;

  private record Admission(long endOffset, int messageCount, long clockMs) {}

  private final Deque<Admission> unscored = new ArrayDeque<>();
  private Histogram previousWindow = new Histogram(SIGNIFICANT_DIGITS);
  private Histogram currentWindow = new Histogram(SIGNIFICANT_DIGITS);
  private final LatencyMeters meters;
  private final long recoveredEndOffset;
  private long currentWindowIndex;
  private long lateCount;

  /** Messages before {@code recoveredEndOffset} count as late: the log clock omits their outage. */
  public LatencyTracker(LatencyMeters meters, long recoveredEndOffset) {
    this.recoveredEndOffset = recoveredEndOffset;
    this.meters = meters;
  }

  synchronized long getLateCount() {
    return lateCount;
  }

  synchronized void addAdmission(long endOffset, int messageCount, long clockMs) {
    unscored.add(new Admission(endOffset, messageCount, clockMs));
  }

  synchronized void recordScored(long scoredCount, long clockMs) {
    rotateWindows(clockMs);
    while (!unscored.isEmpty() && unscored.element().endOffset() <= scoredCount) {
      Admission admission = unscored.remove();
      long latencyMs =
          Math.max(
              admission.endOffset() <= recoveredEndOffset ? meters.getDeadlineMs() + 1 : 0,
              clockMs - admission.clockMs());
      currentWindow.recordValueWithCount(latencyMs, admission.messageCount());
      meters.recordMessages(latencyMs, admission.messageCount());
      lateCount += meters.isOnTime(latencyMs) ? 0 : admission.messageCount();
    }
  }

  /** Returns the latencies, in milliseconds, of the current window and the one before it. */
  synchronized Histogram getRecentLatencies(long clockMs) {
    rotateWindows(clockMs);
    Histogram recent = new Histogram(SIGNIFICANT_DIGITS);
    recent.add(previousWindow);
    recent.add(currentWindow);
    return recent;
  }

  private void rotateWindows(long clockMs) {
    long windowIndex = clockMs / WINDOW_MS;
    if (windowIndex > currentWindowIndex) {
      previousWindow =
          windowIndex == currentWindowIndex + 1 ? currentWindow : new Histogram(SIGNIFICANT_DIGITS);
      currentWindow = new Histogram(SIGNIFICANT_DIGITS);
      currentWindowIndex = windowIndex;
    }
  }
}
