package dev.headstart.broker.shard;

import java.util.List;

/**
 * A consumer's position in one shard. A recovery or a restore gives the offsets of lost messages to
 * new ones, which only their {@code received_ms} distinguishes.
 *
 * @param offset the next offset to read
 * @param timeMs no record before {@code offset} had a later {@code received_ms}
 * @param restarts the marks of the history that the consumer has read
 */
public record ShardPosition(long offset, long timeMs, List<RestartMark> restarts) {
  /** Valid in every shard. */
  public static final ShardPosition START = new ShardPosition(0, 0);

  public ShardPosition(long offset, long timeMs) {
    this(offset, timeMs, List.of());
  }
}
