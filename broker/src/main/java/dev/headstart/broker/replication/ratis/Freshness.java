package dev.headstart.broker.replication.ratis;

import org.jspecify.annotations.Nullable;

/** Knows the latest time at which everything then committed has been applied here. Thread-safe. */
final class Freshness {
  private record Commit(long index, long seenAtNs) {}

  private @Nullable Commit pending;
  private volatile @Nullable Commit applied;

  /** Records the commit index of a leader that is in contact at {@code nowNs}. */
  synchronized void recordCommit(long commitIndex, long appliedIndex, long nowNs) {
    Commit current = new Commit(commitIndex, nowNs);
    if (appliedIndex >= commitIndex) {
      applied = current;
      pending = null;
    } else if (pending == null) {
      pending = current;
    } else if (appliedIndex >= pending.index()) {
      applied = pending;
      pending = current;
    }
  }

  boolean isFresh(long nowNs, long maxAgeNs) {
    Commit commit = applied;
    return commit != null && nowNs - commit.seenAtNs() <= maxAgeNs;
  }
}
