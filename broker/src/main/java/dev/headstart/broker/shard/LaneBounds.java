package dev.headstart.broker.shard;

/**
 * What one shard has committed about one lane. Both values only rise.
 *
 * @param floor the shard accepts no reference below this position
 * @param releasedPosition none of the shard's retained records has a reference below this position
 */
public record LaneBounds(long floor, long releasedPosition) {
  public static final LaneBounds INITIAL = new LaneBounds(0, 0);

  /** The floor of a sealed lane, which is above every position. */
  public static final long CLOSED = Long.MAX_VALUE;
}
