package dev.headstart.core.control;

/**
 * The position of an entry in the control log, ordered by term and then by index. The order holds
 * across a forced recovery, which may shorten the log but always raises the term.
 */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
  /** The position before every entry. */
  public static final LogPosition ORIGIN = new LogPosition(0, 0);

  @Override
  public int compareTo(LogPosition other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  public boolean isAfter(LogPosition other) {
    return compareTo(other) > 0;
  }
}
