package dev.headstart.broker.replication.replica;

import dev.headstart.broker.replication.EntryPosition;

/**
 * An operator's decision to continue a group without its lost replicas.
 *
 * @param term the term at which the group continues, far above any earlier one
 * @param lastEntry the end of the most recent surviving log. A log of an earlier term that ends
 *     after it holds entries that the group has given up.
 */
public record Recovery(long term, EntryPosition lastEntry) {
  public static final Recovery NONE = new Recovery(0, EntryPosition.NONE);

  boolean abandons(EntryPosition logEnd) {
    return logEnd.term() < term && !lastEntry.isAtLeast(logEnd);
  }
}
