package dev.headstart.broker.cluster.core;

import dev.headstart.core.config.ClusterConfig;
import dev.headstart.replication.GroupId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * One step of a handoff, which the group's leader carries out.
 *
 * @param term the leader's term when the move was planned; a later leader refuses the move
 * @param fromIds one broker, except in a {@link Kind#RESIZE}
 * @param toIds likewise
 * @param reason for the log
 */
public record Move(
    GroupId group,
    long term,
    Kind kind,
    List<Integer> fromIds,
    List<Integer> toIds,
    String reason) {
  /** What goes from {@code fromIds} to {@code toIds}. */
  public enum Kind {
    LEADERSHIP,
    REPLICA,
    /**
     * Adds or removes two voters in one configuration change. With four voters in three zones, one
     * zone's loss would leave no majority.
     */
    RESIZE
  }

  public Move(GroupId group, long term, Kind kind, int fromId, int toId, String reason) {
    this(group, term, kind, List.of(fromId), List.of(toId), reason);
  }

  /** Not for a {@link Kind#RESIZE}. */
  public int fromId() {
    return fromIds.get(0);
  }

  /** Not for a {@link Kind#RESIZE}. */
  public int toId() {
    return toIds.get(0);
  }

  public boolean changesVoters() {
    return kind != Kind.LEADERSHIP;
  }

  /** Returns the voters after this move, or empty if it was planned for other {@code voterIds}. */
  public Optional<List<Integer>> applyTo(List<Integer> voterIds) {
    List<Integer> newIds = new ArrayList<>(voterIds);
    if (kind == Kind.REPLICA) {
      newIds.replaceAll(id -> id == fromId() ? toId() : id);
    } else {
      newIds.removeAll(fromIds);
      newIds.addAll(toIds);
    }
    return voterIds.containsAll(fromIds)
            && Collections.disjoint(voterIds, toIds)
            && ClusterConfig.isReplicaCount(newIds.size())
        ? Optional.of(newIds)
        : Optional.empty();
  }

  @Override
  public String toString() {
    return kind == Kind.RESIZE
        ? "the replicas of %s %s brokers %s"
            .formatted(
                group, toIds.isEmpty() ? "off" : "also onto", toIds.isEmpty() ? fromIds : toIds)
        : "the %s of %s from broker %d to broker %d"
            .formatted(kind.name().toLowerCase(Locale.ROOT), group, fromId(), toId());
  }
}
