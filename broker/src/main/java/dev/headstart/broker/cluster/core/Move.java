package dev.headstart.broker.cluster.core;

import dev.headstart.replication.GroupId;
import java.util.Locale;

/**
 * One step of a handoff, which the group's leader carries out.
 *
 * @param term the leader's term when the move was planned; a later leader refuses the move
 * @param reason for the log
 */
public record Move(GroupId group, long term, Kind kind, int fromId, int toId, String reason) {
  /** What goes from {@code fromId} to {@code toId}. */
  public enum Kind {
    LEADERSHIP,
    REPLICA
  }

  @Override
  public String toString() {
    return "the %s of %s from broker %d to broker %d"
        .formatted(kind.name().toLowerCase(Locale.ROOT), group, fromId, toId);
  }
}
