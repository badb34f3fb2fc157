package dev.headstart.broker.shard;

/**
 * Where a shard continued after a time without a running replica, as in every restore. A backup
 * with an older record at {@code offset} has another history from there on.
 *
 * @param offset the first offset after the restart
 * @param timeMs no record from {@code offset} on has an earlier {@code received_ms}
 */
public record RestartMark(long offset, long timeMs) {
  /** The most that a shard keeps, and that a position may have. */
  public static final int MAX_COUNT = 4;
}
