package dev.headstart.broker.dispatch;

/** Has the committed messages of this broker's shard leaders scored by workers. Thread-safe. */
public interface Dispatcher {
  /**
   * Opens the feed of a shard that this broker now leads.
   *
   * @param firstOffset the offset of the shard's first unscored message
   */
  Feed openFeed(long firstOffset, ScoreListener listener);

  /** Returns a snapshot that is at most 250 ms old. Never blocks. */
  DispatchStatistics getStatistics();
}
