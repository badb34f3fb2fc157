package dev.headstart.system.fault;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The rule of docs/http-api.md for leaving a slow broker, for one shard. Thread-safe. */
final class ShardLag {
  private static final long MAX_LAG_MS = 500;
  private static final long MIN_WINDOW_MS = 300;
  private static final long MAX_WINDOW_MS = 4800;

  private final NavigableMap<Long, Long> sampleTimeMsByEndOffset = new TreeMap<>();
  private long windowMs = MIN_WINDOW_MS;
  private long windowStartMs;
  private long windowStartLagMs;

  synchronized void addEndOffset(long endOffset, long nowMs) {
    if (sampleTimeMsByEndOffset.ceilingKey(endOffset) == null) {
      sampleTimeMsByEndOffset.put(endOffset, nowMs);
    }
  }

  /** Observes the consumer's position, and returns whether it should change brokers. */
  synchronized boolean checkPosition(long nextOffset, long nowMs) {
    sampleTimeMsByEndOffset.headMap(nextOffset, true).clear();
    Map.Entry<Long, Long> oldest = sampleTimeMsByEndOffset.firstEntry();
    long lagMs = oldest == null ? 0 : nowMs - oldest.getValue();
    long elapsedMs = nowMs - windowStartMs;
    boolean slow = false;
    if (lagMs <= MAX_LAG_MS || windowStartLagMs <= MAX_LAG_MS) {
      windowMs = MIN_WINDOW_MS;
    } else if (elapsedMs < windowMs) {
      return false;
    } else if (windowStartLagMs - lagMs < elapsedMs / 10) {
      slow = true;
      windowMs = Math.min(2 * windowMs, MAX_WINDOW_MS);
    }
    windowStartMs = nowMs;
    windowStartLagMs = lagMs;
    return slow;
  }

  /** Discards the window, so that a failed broker's silence does not count against the next. */
  synchronized void resetWindow() {
    windowStartLagMs = 0;
  }
}
