package dev.headstart.replication.ratis;

/**
 * Makes a follower's catch-up yield to live traffic: while new entries queue for their commit, it
 * gets one append at a time. A follower without which nothing commits is never throttled. Not
 * thread-safe.
 */
final class CatchUpThrottle {
  /** A follower within this many entries of the commit index carries live traffic itself. */
  private static final int MAX_LIVE_LAG_ENTRIES = 32;

  /** A healthy leader has one or two uncommitted entries. */
  private static final int MIN_QUEUED_ENTRIES = 3;

  private final long commitTimeoutNs;
  private long lastCommitIndex = Long.MAX_VALUE;
  private long othersCommitUntilNs;

  CatchUpThrottle(long commitTimeoutNs, long nowNs) {
    this.commitTimeoutNs = commitTimeoutNs;
    othersCommitUntilNs = nowNs;
  }

  /** {@code nextIndex} is the follower's, and {@code lastIndex} the end of the leader's log. */
  boolean shouldYield(long nextIndex, long commitIndex, long lastIndex, long nowNs) {
    if (commitIndex > lastCommitIndex) {
      othersCommitUntilNs = nowNs + commitTimeoutNs;
    }
    lastCommitIndex = commitIndex;
    return commitIndex - nextIndex > MAX_LIVE_LAG_ENTRIES
        && lastIndex - commitIndex >= MIN_QUEUED_ENTRIES
        && nowNs - othersCommitUntilNs < 0;
  }
}
