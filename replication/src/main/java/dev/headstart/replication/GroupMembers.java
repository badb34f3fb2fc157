package dev.headstart.replication;

import java.util.List;

/**
 * A group's voters, as one configuration entry of its log states them.
 *
 * @param position the position of that entry
 * @param outgoingIds the previous voters while a change is in joint consensus, otherwise empty
 */
public record GroupMembers(
    EntryPosition position, List<Integer> brokerIds, List<Integer> outgoingIds) {
  public GroupMembers {
    brokerIds = brokerIds.stream().sorted().toList();
    outgoingIds = outgoingIds.stream().sorted().toList();
  }
}
