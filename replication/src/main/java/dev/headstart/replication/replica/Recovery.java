package dev.headstart.replication.replica;

import dev.headstart.replication.EntryPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An operator's decision to continue a group without its lost replicas.
 *
 * @param term the term at which the group continues, far above any earlier one
 * @param lastEntry the end of the most recent surviving log. A log of an earlier term that ends
 *     after it holds entries that the group has given up.
 * @param survivorIds the brokers that hold that log, and which never discard it
 * @param previous the recovery before this one, which still applies to a broker that missed both
 */
public record Recovery(
    long term, EntryPosition lastEntry, List<Integer> survivorIds, @Nullable Recovery previous) {
  public static final Recovery NONE = new Recovery(0, EntryPosition.NONE, List.of(), null);

  boolean abandons(int brokerId, EntryPosition logEnd) {
    return (!survivorIds.contains(brokerId) && logEnd.term() < term && !lastEntry.isAtLeast(logEnd))
        || (previous != null && previous.abandons(brokerId, logEnd));
  }
}
