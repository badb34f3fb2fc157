package dev.headstart.replication.ratis;

/**
 * Measures how far, in time, one rising index trails another: it notes the leading index, and moves
 * the mark on once the trailing one has reached it. Thread-safe.
 */
final class LagTimer {
  private long markedIndex = Long.MIN_VALUE;
  private long markedAtNs;

  /**
   * Returns how long {@code trailingIndex} has been below the marked value of {@code leadingIndex}.
   */
  synchronized long measureLagNs(long leadingIndex, long trailingIndex, long nowNs) {
    if (trailingIndex >= Math.min(markedIndex, leadingIndex)) {
      markedIndex = leadingIndex;
      markedAtNs = nowNs;
    }
    return nowNs - markedAtNs;
  }
}
