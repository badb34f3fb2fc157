package dev.headstart.broker.dispatch;

/** Has the committed messages of this broker's replicas scored by workers. Thread-safe. */
public interface Dispatcher {
  /**
   * Opens a feed.
   *
   * @param firstOffset the number of its first message
   */
  Feed openFeed(long firstOffset, ScoreListener listener);

  /** Returns a snapshot that is at most 250 ms old. Never blocks. */
  DispatchStatistics getStatistics();
}
