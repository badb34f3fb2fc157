package dev.headstart.replication;

/**
 * The replica does not lead, or lost leadership before the entry committed. Retry at the leader.
 */
public final class NotLeaderException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public NotLeaderException(GroupId group) {
    super("this broker is not the leader of " + group, null, false, false);
  }
}
