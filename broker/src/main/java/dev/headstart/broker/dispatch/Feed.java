package dev.headstart.broker.dispatch;

/** A sequence of unscored messages. Thread-safe; no method blocks. */
public interface Feed extends AutoCloseable {
  /** A feed refuses blocks while this many bytes of messages await their scores. */
  long MAX_PENDING_BYTES = 40L << 20;

  /**
   * Offers {@code count} committed messages in {@code MessageBlockWriter} encoding. The feed keeps
   * {@code bytes} until they are scored, so the caller must not modify them.
   *
   * @param firstOffset must directly follow the last accepted block
   * @param ageMs how long ago the messages were committed; older ones are scored first
   * @return false if the feed is full; offer the same block again after the next scores arrive
   */
  boolean offer(long firstOffset, int count, byte[] bytes, int offset, int length, long ageMs);

  /** Discards the unscored messages. A listener call that is in progress may still complete. */
  @Override
  void close();
}
