package dev.headstart.broker.membership;

/**
 * One step of a handoff, which the group's leader carries out.
 *
 * @param groupName the group, as {@code GroupId} prints it
 * @param reason for the log
 */
record Move(String groupName, Kind kind, int fromId, int toId, String reason) {
  /** What goes from {@code fromId} to {@code toId}. */
  enum Kind {
    LEADERSHIP,
    REPLICA
  }
}
