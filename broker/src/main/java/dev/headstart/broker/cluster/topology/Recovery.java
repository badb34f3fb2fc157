package dev.headstart.broker.cluster.topology;

import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.LogState;
import java.util.Comparator;
import java.util.List;

/**
 * A decision to continue a group without its lost replicas. It enters the topology only after a
 * majority has stored {@code term}, so no entry of an earlier term commits afterwards.
 *
 * @param id random, so that recoveries from the same backup differ
 * @param term the group's next leader has a higher term
 * @param lastEntry the end of the most recent surviving log
 */
public record Recovery(long id, long term, EntryPosition lastEntry, Origin origin) {
  /** What made the recovery. */
  public enum Origin {
    /** {@code recover} in a release up to 0.4, which reused the lost offsets. */
    EARLIER_RELEASE,
    OPERATOR,
    /** The brokers themselves, because most replicas ran on copies that may have been old. */
    COPIED_DISKS
  }

  /**
   * Exceeds the terms that only lost brokers and unreachable agents have seen. A term passes only
   * with a majority, so they would have needed this many elections without any survivor.
   */
  public static final long TERM_MARGIN = 1_000_000;

  /** Two terms that differ by more than this have a recovery between them. */
  public static final long MAX_ELECTION_GAP = TERM_MARGIN / 2;

  /** 2026-01-01T00:00Z. */
  private static final long CLOCK_ORIGIN_MS = 1_767_225_600_000L;

  /** Returns the distinct {@code recoveries}, oldest first. */
  static List<Recovery> sortRecoveries(List<Recovery> recoveries) {
    return recoveries.stream()
        .distinct()
        .sorted(Comparator.comparingLong(Recovery::term).thenComparing(Recovery::toString))
        .toList();
  }

  /** True if a shard's offsets jump at this recovery. */
  public boolean commitsGap() {
    return origin != Origin.EARLIER_RELEASE;
  }

  /**
   * Returns the term of a new recovery. The disks that stored an earlier recovery's term can all be
   * lost, so only the clock orders the two. A wrong clock still gives {@code knownTerm} plus the
   * margin. The result stays below 2^53, the limit of many JSON parsers, for 285 years.
   */
  public static long chooseTerm(long knownTerm, long wallClockMs) {
    return Math.max(knownTerm + TERM_MARGIN, (wallClockMs - CLOCK_ORIGIN_MS) / 1000 * TERM_MARGIN);
  }

  /**
   * True if the replica with {@code log} may have applied an entry that this recovery gave up. Only
   * the content counts, because a broker can return with any of its earlier disks.
   */
  public boolean abandons(LogState log) {
    EntryPosition logEnd = log.lastEntry();
    // A leader after the surviving log's may have committed older entries that this log lacks.
    boolean followedLaterLeader = log.term() > lastEntry.term() && log.term() < term;
    return excludes(logEnd)
        || (followedLaterLeader && logEnd.index() >= 0 && logEnd.term() < lastEntry.term());
  }

  /** True if {@code entry} precedes this recovery, and is more recent than the surviving log. */
  public boolean excludes(EntryPosition entry) {
    return entry.term() < term && !lastEntry.isAtLeast(entry);
  }
}
