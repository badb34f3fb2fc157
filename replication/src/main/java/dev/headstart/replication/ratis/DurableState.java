package dev.headstart.replication.ratis;

/**
 * What a node may have acknowledged to other replicas.
 *
 * @param votedFor the candidate of {@code term}, or empty
 */
public record DurableState(long term, String votedFor, long syncedIndex) {
  /** False if the disk has lost part of {@code previous}, which requires a new rejoin guard. */
  public boolean includesState(DurableState previous) {
    return syncedIndex >= previous.syncedIndex
        && (term == previous.term ? votedFor.equals(previous.votedFor) : term > previous.term);
  }

  /** Returns this state without the entries after {@code index}. */
  public DurableState truncateTo(long index) {
    return new DurableState(term, votedFor, Math.min(syncedIndex, index));
  }
}
