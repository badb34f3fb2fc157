package dev.headstart.broker.shard;

/** Retention has removed the requested offset. */
public final class OffsetExpiredException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public OffsetExpiredException(int shard, long offset, long earliestOffset) {
    super(
        "retention has removed offset "
            + offset
            + " of shard "
            + shard
            + "; the earliest offset is "
            + earliestOffset);
  }
}
