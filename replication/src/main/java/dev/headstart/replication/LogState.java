package dev.headstart.replication;

import java.util.List;
import java.util.Objects;

/**
 * What a replica tells a rejoining one about its log.
 *
 * @param lastEntry includes entries that are not yet synced: a leader can commit them later with an
 *     acknowledgement that the rejoining replica sent before it lost its disk
 * @param memberIds every voter of the latest configuration in the log, outgoing ones included
 * @param initialized false from the creation of the replica's storage until it has caught up once
 * @param voterSets an election or a commit needs a majority of each. There are two during joint
 *     consensus, and none if {@code memberIds} is empty.
 */
public record LogState(
    long term,
    EntryPosition lastEntry,
    List<Integer> memberIds,
    boolean initialized,
    List<List<Integer>> voterSets) {
  public LogState {
    memberIds = List.copyOf(memberIds);
    voterSets =
        Objects.requireNonNullElse(voterSets, List.of(memberIds)).stream()
            .filter(voterIds -> !voterIds.isEmpty())
            .map(voterIds -> voterIds.stream().sorted().toList())
            .distinct()
            .toList();
  }

  /** Describes a log that is not in joint consensus. */
  public LogState(
      long term, EntryPosition lastEntry, List<Integer> memberIds, boolean initialized) {
    this(term, lastEntry, memberIds, initialized, List.of(memberIds));
  }
}
