package dev.headstart.replication;

/** A log entry's term and index. The order is Raft's "more up to date": by term, then by index. */
public record EntryPosition(long term, long index) implements Comparable<EntryPosition> {
  /** The position of an empty log. */
  public static final EntryPosition NONE = new EntryPosition(0, -1);

  @Override
  public int compareTo(EntryPosition other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  public boolean isAtLeast(EntryPosition other) {
    return compareTo(other) >= 0;
  }
}
