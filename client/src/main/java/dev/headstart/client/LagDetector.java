package dev.headstart.client;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Decides when one consumer should leave a slow broker: for a whole observation window, a shard's
 * records arrived over 500 ms old, their age barely fell, and the consumer mostly waited for bytes.
 * Each such decision doubles the window. See journal/client-failover.md. Not thread-safe.
 */
final class LagDetector {
  private static final long MAX_LAG_NS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MIN_WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final long MAX_WINDOW_NS = 16 * MIN_WINDOW_NS;
  private static final long BACKOFF_RESET_NS = TimeUnit.SECONDS.toNanos(5);
  private static final double MIN_CATCH_UP_FRACTION = 0.1;
  private static final double MIN_READ_FRACTION = 0.5;

  private record WindowStart(long timeNs, long lagNs, long totalReadNs) {}

  private final EndOffsetHistory history;
  private final long openNs;
  private final Map<Integer, WindowStart> windowsByShard = new HashMap<>();
  private Map<Integer, Long> firstLiveOffsets = Map.of();
  private long windowNs = MIN_WINDOW_NS;
  private long lastLaggingNs;
  private long totalReadNs;

  /** Ignores the records that the first sample after {@code openNs} covers: they are history. */
  LagDetector(EndOffsetHistory history, long openNs) {
    this.history = history;
    this.openNs = openNs;
    lastLaggingNs = openNs;
  }

  /** Adds time that the consumer spent blocked on its connection. */
  void addReadTime(long durationNs) {
    totalReadNs += durationNs;
  }

  /** Discards the observations of the previous connection. */
  void resetWindows() {
    windowsByShard.clear();
  }

  /** Observes the arrival of a record, and returns whether the consumer should change brokers. */
  boolean checkArrival(int shard, long offset, long nowNs) {
    if (firstLiveOffsets.isEmpty()) {
      firstLiveOffsets = history.getEndOffsetsSince(openNs);
    }
    boolean live = offset >= firstLiveOffsets.getOrDefault(shard, Long.MAX_VALUE);
    long lagNs = live ? history.estimateAgeNs(shard, offset, nowNs) : 0;
    if (lagNs <= MAX_LAG_NS) {
      windowsByShard.remove(shard);
      return false;
    }
    if (nowNs - lastLaggingNs > BACKOFF_RESET_NS) {
      windowNs = MIN_WINDOW_NS;
    }
    lastLaggingNs = nowNs;
    WindowStart start =
        windowsByShard.computeIfAbsent(shard, unused -> new WindowStart(nowNs, lagNs, totalReadNs));
    long elapsedNs = nowNs - start.timeNs();
    if (elapsedNs < windowNs) {
      return false;
    }
    windowsByShard.remove(shard);
    boolean slow =
        start.lagNs() - lagNs < MIN_CATCH_UP_FRACTION * elapsedNs
            && totalReadNs - start.totalReadNs() >= MIN_READ_FRACTION * elapsedNs;
    if (slow) {
      windowNs = Math.min(2 * windowNs, MAX_WINDOW_NS);
    }
    return slow;
  }
}
