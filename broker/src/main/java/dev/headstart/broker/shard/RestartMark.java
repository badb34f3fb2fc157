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

  /** True in every history. It starts a list that omits no earlier mark. */
  public static final RestartMark ORIGIN = new RestartMark(0, 0);

  /** Returns whether records that satisfy this mark satisfy {@code other} too. */
  public boolean impliesMark(RestartMark other) {
    return offset <= other.offset && timeMs >= other.timeMs;
  }
}
