package dev.headstart.replication.ratis;

import org.jspecify.annotations.Nullable;

/**
 * Measures how far, in time, one rising log index trails another. It samples the leading index, and
 * takes the next sample once the trailing index has reached that one. Thread-safe.
 */
final class IndexLag {
  private record Sample(long index, long takenAtNs) {}

  private final long limitNs;
  private @Nullable Sample pending;
  private @Nullable Sample reached;
  private long withinLimitSinceNs;
  private long lastLagNs;

  IndexLag(long limitNs) {
    this.limitNs = limitNs;
  }

  synchronized void recordIndexes(long leadingIndex, long trailingIndex, long nowNs) {
    Sample current = new Sample(leadingIndex, nowNs);
    if (pending != null && trailingIndex >= pending.index()) {
      lastLagNs = nowNs - pending.takenAtNs();
    } else if (pending == null
        && reached != null
        && leadingIndex > reached.index()
        && trailingIndex >= leadingIndex) {
      lastLagNs = 0;
    }
    if (trailingIndex >= leadingIndex) {
      markReached(current);
      pending = null;
    } else if (pending == null) {
      pending = current;
    } else if (trailingIndex >= pending.index()) {
      markReached(pending);
      pending = current;
    }
  }

  /** Returns how long the trailing index took to reach the last sample that it has reached. */
  synchronized long getLastLagNs() {
    return lastLagNs;
  }

  /** True if a sample has been pending for longer than the limit since {@code sinceNs}. */
  synchronized boolean exceedsLimit(long sinceNs, long nowNs) {
    return pending != null && Math.min(nowNs - pending.takenAtNs(), nowNs - sinceNs) > limitNs;
  }

  /**
   * True if a recent sample was reached, so false without samples. After a gap, that must hold for
   * a quarter of the limit: messages that waited in a socket during a pause carry an old index.
   */
  synchronized boolean isWithinLimit(long nowNs) {
    return reached != null
        && nowNs - reached.takenAtNs() <= limitNs
        && reached.takenAtNs() - withinLimitSinceNs >= limitNs / 4;
  }

  private void markReached(Sample sample) {
    if (reached == null || sample.takenAtNs() - reached.takenAtNs() > limitNs) {
      withinLimitSinceNs = sample.takenAtNs();
    }
    reached = sample;
  }
}
