package dev.headstart.replication.ratis;

import org.jspecify.annotations.Nullable;

/**
 * Knows whether this node has applied what was committed at most {@code maxAgeNs} ago. After a gap
 * it must keep up for a quarter of that time first, because the messages that waited in its sockets
 * during a pause carry an old commit index. Thread-safe.
 */
final class Freshness {
  private record Commit(long index, long seenAtNs) {}

  private final long maxAgeNs;
  private @Nullable Commit pending;
  private @Nullable Commit applied;
  private long keepingUpSinceNs;

  Freshness(long maxAgeNs) {
    this.maxAgeNs = maxAgeNs;
  }

  /** Records the commit index of a leader that is in contact at {@code nowNs}. */
  synchronized void recordCommit(long commitIndex, long appliedIndex, long nowNs) {
    Commit current = new Commit(commitIndex, nowNs);
    if (appliedIndex >= commitIndex) {
      recordApplied(current);
      pending = null;
    } else if (pending == null) {
      pending = current;
    } else if (appliedIndex >= pending.index()) {
      recordApplied(pending);
      pending = current;
    }
  }

  synchronized boolean isFresh(long nowNs) {
    return applied != null
        && nowNs - applied.seenAtNs() <= maxAgeNs
        && applied.seenAtNs() - keepingUpSinceNs >= maxAgeNs / 4;
  }

  private void recordApplied(Commit commit) {
    if (applied == null || commit.seenAtNs() - applied.seenAtNs() > maxAgeNs) {
      keepingUpSinceNs = commit.seenAtNs();
    }
    applied = commit;
  }
}
