package dev.headstart.broker.control;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Detects that this broker delays its producers. A producer has one batch in flight, so the offered
 * rate then falls although the demand does not. Thread-safe.
 */
final class AcknowledgementMonitor {
  static final long MAX_NORMAL_DELAY_MS = 400;

  /** Oldest first. {@code limits.max_connections} and the operation timeout bound its size. */
  private final Map<Long, Long> startMsBySaveId = new LinkedHashMap<>();

  private long lastSaveId;
  private boolean hasDelayedResult;
  private long longestSaveMs;

  /** Returns the id for {@link #endSave}. */
  synchronized long beginSave(long nowMs) {
    startMsBySaveId.put(++lastSaveId, nowMs);
    return lastSaveId;
  }

  /** {@code unavailable} means that the outcome is unknown, so the producer must retry. */
  synchronized void endSave(long saveId, boolean unavailable, long nowMs) {
    hasDelayedResult |= unavailable || isOldestSaveOverdue(nowMs);
    longestSaveMs = Math.max(longestSaveMs, getOldestSaveAgeMs(nowMs));
    startMsBySaveId.remove(saveId);
  }

  /** Returns the longest duration that a save has reached since the previous call. */
  synchronized long pollLongestSaveMs(long nowMs) {
    long durationMs = Math.max(longestSaveMs, getOldestSaveAgeMs(nowMs));
    longestSaveMs = 0;
    return durationMs;
  }

  /** Returns whether a producer was delayed at any time since the previous call. */
  synchronized boolean pollDelayed(long nowMs) {
    boolean delayed = hasDelayedResult || isOldestSaveOverdue(nowMs);
    hasDelayedResult = false;
    return delayed;
  }

  private boolean isOldestSaveOverdue(long nowMs) {
    return getOldestSaveAgeMs(nowMs) > MAX_NORMAL_DELAY_MS;
  }

  private long getOldestSaveAgeMs(long nowMs) {
    return startMsBySaveId.isEmpty() ? 0 : nowMs - startMsBySaveId.values().iterator().next();
  }
}
