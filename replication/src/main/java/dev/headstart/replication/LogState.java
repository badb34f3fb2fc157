package dev.headstart.replication;

import java.util.List;

/**
 * What a replica tells a rejoining one about its log.
 *
 * @param lastEntry includes entries that are not yet synced: a leader can commit them later with an
 *     acknowledgement that the rejoining replica sent before it lost its disk
 * @param memberIds every voter of the latest configuration in the log, outgoing ones included
 * @param initialized false from the creation of the replica's storage until it has caught up once
 */
public record LogState(
    long term, EntryPosition lastEntry, List<Integer> memberIds, boolean initialized) {
  public LogState {
    memberIds = List.copyOf(memberIds);
  }
}
