package dev.headstart.replication.guard;

import dev.headstart.core.net.Incarnation;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.RaftGuard;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a restarted replica from breaking promises that its disk may have forgotten.
 *
 * <p>Raft assumes that a replica remembers its term, its vote and the entries that it acknowledged.
 * A replica cannot tell that its disk is an old copy, so every start is guarded. Each of those
 * promises was made to another member, whose own term and log are at least as recent. The guard
 * blocks all Raft messages until every other member has reported, and takes the highest term and
 * last entry as its floor. From then on the replica behaves as if its own disk held that floor: it
 * follows no leader of a lower term, votes only in higher terms, and supports no candidate, itself
 * included, whose log ends before the floor. A blank replica does not vote at all until its log has
 * reached the floor.
 *
 * <p>This is safe while at most one member has lost data and not yet caught up. Two blank members
 * are detected, and block the group. Pure logic without I/O or clock; thread-safe.
 */
public final class RejoinGuard implements RaftGuard {
  private record Floor(long term, EntryPosition entry) {}

  private final int selfId;
  private final Map<Integer, LogState> latestReports = new TreeMap<>();
  private final Map<Integer, Floor> lowestReports = new TreeMap<>();
  private List<Incarnation> incarnations = List.of();
  private @Nullable Floor floor;
  private long reachedTerm;
  private boolean abstains;
  private boolean outsideGroup;
  private boolean rejoined;
  private String waitReason = "waiting for the other replicas";

  public RejoinGuard(int selfId) {
    this.selfId = selfId;
  }

  /**
   * Records a report that was requested after this guard was created. Every such report covers the
   * forgotten promises, so the lowest counts: a higher one can name unsynced entries that a power
   * loss then removes from every log.
   */
  public synchronized void recordReport(int brokerId, LogState report) {
    latestReports.put(brokerId, report);
    lowestReports.merge(
        brokerId,
        new Floor(report.term(), report.lastEntry()),
        (a, b) ->
            new Floor(
                Math.min(a.term(), b.term()), Collections.min(List.of(a.entry(), b.entry()))));
  }

  /**
   * Discards the reports of brokers that are in neither collection. An incoming replica does not
   * restart if only its own log names it, and nobody could reach the floor that it had reported.
   */
  public synchronized void discardStoppedReports(Set<Integer> runningIds, List<Integer> placedIds) {
    latestReports.keySet().removeIf(id -> !runningIds.contains(id) && !placedIds.contains(id));
    lowestReports.keySet().retainAll(latestReports.keySet());
  }

  /**
   * Discards the reports of each broker whose incarnation has changed since the previous call. They
   * may be from a replaced process, which lacks the promises made to its replacement.
   */
  public synchronized void discardSupersededReports(List<Incarnation> latestIncarnations) {
    for (Incarnation incarnation : latestIncarnations) {
      if (!incarnations.contains(incarnation)) {
        latestReports.remove(incarnation.brokerId());
        lowestReports.remove(incarnation.brokerId());
      }
    }
    incarnations = latestIncarnations;
  }

  /**
   * Recomputes the floor from the recorded reports.
   *
   * @param placedIds the latest committed members that any broker knows
   * @return true if the replica's term and {@code applied} have reached the floor. The caller then
   *     durably clears its blank flag and calls {@link #markRejoined}.
   */
  public synchronized boolean updateFloor(
      LogState own, List<Integer> placedIds, EntryPosition applied) {
    Floor next = computeFloor(own, placedIds);
    abstains = own.blank() && (next == null || !own.lastEntry().isAtLeast(next.entry()));
    if (next != null && own.term() >= next.term() && applied.isAtLeast(next.entry())) {
      reachedTerm = next.term();
      return true;
    }
    floor = next;
    return false;
  }

  /** Leaves only the term of the floor in force: the replica's own log now covers its entry. */
  public synchronized void markRejoined() {
    acceptFloor(reachedTerm, EntryPosition.NONE);
  }

  /** Sets the floor without the missing reports, for an operator who accepts data loss. */
  public synchronized void acceptFloor(long term, EntryPosition entry) {
    floor = new Floor(term, entry);
    abstains = false;
    rejoined = true;
  }

  /**
   * True if the latest floor was computed for a replica that is not a voter. The caller then clears
   * its blank flag, so that an incoming replica does not count as a lost disk. The floor stays in
   * force.
   */
  public synchronized boolean isOutsideGroup() {
    return outsideGroup && floor != null;
  }

  /** False while the guard blocks every Raft message. */
  public synchronized boolean hasFloor() {
    return floor != null;
  }

  @Override
  public synchronized boolean hasRejoined() {
    return rejoined;
  }

  public synchronized String getWaitReason() {
    return waitReason;
  }

  @Override
  public synchronized boolean acceptsLeader(long term) {
    return floor != null && term >= floor.term();
  }

  /** A pre-vote binds nobody, so only the candidate's log counts. */
  @Override
  public synchronized boolean acceptsPreVote(EntryPosition candidateLastEntry) {
    return floor != null && !abstains && candidateLastEntry.isAtLeast(floor.entry());
  }

  @Override
  public synchronized boolean acceptsCandidate(long term, EntryPosition candidateLastEntry) {
    return floor != null && term > floor.term() && acceptsPreVote(candidateLastEntry);
  }

  private @Nullable Floor computeFloor(LogState own, List<Integer> placedIds) {
    LogState newest =
        Stream.concat(Stream.of(own), latestReports.values().stream())
            .max(Comparator.comparing(LogState::lastEntry))
            .orElseThrow();
    Set<Integer> otherIds = new TreeSet<>(placedIds);
    otherIds.addAll(newest.memberIds());
    boolean isMember = otherIds.remove(selfId);
    outsideGroup = !isMember;

    List<Integer> missingIds = new ArrayList<>();
    int blankCount = isMember && own.blank() ? 1 : 0;
    long term = 0;
    EntryPosition entry = EntryPosition.NONE;
    for (int id : otherIds) {
      Floor reported = lowestReports.get(id);
      if (reported == null) {
        missingIds.add(id);
        continue;
      }
      blankCount += Objects.requireNonNull(latestReports.get(id)).blank() ? 1 : 0;
      term = Math.max(term, reported.term());
      entry = Collections.max(List.of(entry, reported.entry()));
    }
    // A replica outside the group may be a former member. Its removal has committed, so a majority
    // with intact disks covers its promises, and a lost member does not block its own replacement.
    if (isMember
        ? !missingIds.isEmpty()
        : missingIds.size() + blankCount > (otherIds.size() - 1) / 2) {
      waitReason = "waiting for the replicas on brokers " + missingIds;
      return null;
    }
    if (blankCount > 1 && !newest.lastEntry().equals(EntryPosition.NONE)) {
      waitReason = blankCount + " replicas have lost their disks";
      return null;
    }
    waitReason = "catching up to log index " + entry.index();
    return new Floor(term, entry);
  }
}
