package dev.headstart.broker.control;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Detects that this broker delays its producers. A producer has one batch in flight, so the offered
 * rate then falls although the demand does not. Thread-safe.
 */
final class AcknowledgementMonitor {
  static final long MAX_NORMAL_DELAY_MS = 400;

  /**
   * The saves of one interval.
   *
   * @param producersDelayed whether a producer was delayed at any time
   * @param longestSaveMs the longest duration that a save has reached
   */
  record Delays(boolean producersDelayed, long longestSaveMs) {}

  /** Oldest first. {@code limits.max_connections} and the operation timeout bound its size. */
  private final Map<Long, Long> startMsBySaveId = new LinkedHashMap<>();

  private long lastSaveId;
  private boolean hasUnavailableResult;
  private long longestSaveMs;

  /** Returns the id for {@link #endSave}. */
  synchronized long beginSave(long nowMs) {
    startMsBySaveId.put(++lastSaveId, nowMs);
    return lastSaveId;
  }

  /** {@code unavailable} means that the outcome is unknown, so the producer must retry. */
  synchronized void endSave(long saveId, boolean unavailable, long nowMs) {
    hasUnavailableResult |= unavailable;
    longestSaveMs = Math.max(longestSaveMs, getOldestSaveAgeMs(nowMs));
    startMsBySaveId.remove(saveId);
  }

  /** Returns the delays since the previous call. */
  synchronized Delays pollDelays(long nowMs) {
    long durationMs = Math.max(longestSaveMs, getOldestSaveAgeMs(nowMs));
    Delays delays =
        new Delays(hasUnavailableResult || durationMs > MAX_NORMAL_DELAY_MS, durationMs);
    longestSaveMs = 0;
    hasUnavailableResult = false;
    return delays;
  }

  private long getOldestSaveAgeMs(long nowMs) {
    return startMsBySaveId.isEmpty() ? 0 : nowMs - startMsBySaveId.values().iterator().next();
  }
}
