package dev.headstart.replication.ratis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Decides when a new commit index may be sent in an append of its own. While entries are frequent,
 * the next one carries the index, which halves the requests to a follower. Only the follower's
 * readers wait for it; acknowledgements do not. Not thread-safe.
 */
final class AnnouncementTimer {
  /** At longer gaps a heartbeat separates the entries anyway. */
  private static final long MAX_AWAITED_GAP_NS = MILLISECONDS.toNanos(50);

  private static final long MIN_DELAY_NS = MILLISECONDS.toNanos(12);
  private static final int GAP_SAMPLE_COUNT = 8;
  private static final long MAX_GAP_NS = MILLISECONDS.toNanos(120);

  private long lastEntryNs;
  private long meanGapNs = MAX_GAP_NS;

  AnnouncementTimer(long nowNs) {
    lastEntryNs = nowNs;
  }

  void recordEntries(long nowNs) {
    meanGapNs += (Math.min(nowNs - lastEntryNs, MAX_GAP_NS) - meanGapNs) / GAP_SAMPLE_COUNT;
    lastEntryNs = nowNs;
  }

  /** Returns the time until an announcement is allowed. */
  long getDelayNs(long nowNs) {
    long delayNs = Math.max(MIN_DELAY_NS, meanGapNs + meanGapNs / 4);
    return meanGapNs > MAX_AWAITED_GAP_NS ? 0 : Math.max(0, lastEntryNs + delayNs - nowNs);
  }
}
