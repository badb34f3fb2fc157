package dev.headstart.broker.shard;

/** A shard operation did not complete. Its outcome is unknown, and it is safe to retry. */
public final class ShardUnavailableException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public ShardUnavailableException(String message) {
    super(message, null, false, false);
  }
}
