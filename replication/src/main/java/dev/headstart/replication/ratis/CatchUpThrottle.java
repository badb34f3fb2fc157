package dev.headstart.replication.ratis;

import java.util.concurrent.TimeUnit;

/**
 * Makes a follower's catch-up yield to live traffic: while new entries queue for their commit, it
 * gets one append at a time. A follower without which nothing commits is never throttled. That rate
 * can be below the log's growth, so one catch-up yields for at most {@link #MAX_YIELD_NS}. Not
 * thread-safe.
 */
final class CatchUpThrottle {
  /** A follower within this many entries of the commit index carries live traffic itself. */
  private static final int MAX_LIVE_LAG_ENTRIES = 32;

  /** A healthy leader has one or two uncommitted entries. */
  private static final int MIN_QUEUED_ENTRIES = 3;

  private static final long MAX_YIELD_NS = TimeUnit.MINUTES.toNanos(5);

  private final long commitTimeoutNs;
  private long lastCommitIndex = Long.MAX_VALUE;
  private long othersCommitUntilNs;
  private long lastCallNs;
  private long yieldedNs;

  CatchUpThrottle(long commitTimeoutNs, long nowNs) {
    this.commitTimeoutNs = commitTimeoutNs;
    othersCommitUntilNs = nowNs;
    lastCallNs = nowNs;
  }

  /** Ends the catch-up if the follower's {@code syncedIndex} is near {@code commitIndex}. */
  void recordSyncedIndex(long syncedIndex, long commitIndex) {
    if (commitIndex - syncedIndex <= MAX_LIVE_LAG_ENTRIES) {
      yieldedNs = 0;
    }
  }

  /** {@code nextIndex} is the follower's, and {@code lastIndex} the end of the leader's log. */
  boolean shouldYield(long nextIndex, long commitIndex, long lastIndex, long nowNs) {
    if (commitIndex > lastCommitIndex) {
      othersCommitUntilNs = nowNs + commitTimeoutNs;
    }
    lastCommitIndex = commitIndex;
    boolean delaysLiveEntries =
        commitIndex - nextIndex > MAX_LIVE_LAG_ENTRIES
            && lastIndex - commitIndex >= MIN_QUEUED_ENTRIES
            && nowNs - othersCommitUntilNs < 0;
    if (delaysLiveEntries) {
      // In a longer interval between calls, the follower was unreachable or installed a snapshot.
      yieldedNs += Math.min(nowNs - lastCallNs, commitTimeoutNs);
    }
    lastCallNs = nowNs;
    return delaysLiveEntries && yieldedNs < MAX_YIELD_NS;
  }
}
