package dev.headstart.broker.cluster.core;

import dev.headstart.broker.cluster.disk.DiskReport;
import dev.headstart.broker.cluster.disk.DiskStatus;
import dev.headstart.broker.cluster.topology.Recovery;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.core.config.ReplicationConfig;
import dev.headstart.core.net.Incarnation;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.LogState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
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
 * included, whose log ends before the floor. An uninitialized replica does not vote at all until
 * its log has reached the floor.
 *
 * <p>This is safe while at most a minority has lost data and not yet caught up. The {@link
 * DiskCensus} blocks the group if more may have.
 *
 * <p>A replica with a {@linkplain DiskStatus#PROVEN proof} has forgotten nothing, and needs only a
 * majority. The others in it must have rejoined, because two that start together could be the ones
 * that a recovery has given up. Among five voters, a commit can replace one report: see {@link
 * CommitObserver}.
 */
public final class RejoinGuard {
  /**
   * The term and log that a replica must assume it once had.
   *
   * @param abstains whether it may not vote yet
   * @param recovery the one that stands in for missing reports
   */
  public record Floor(
      long term, EntryPosition entry, boolean abstains, @Nullable Recovery recovery) {}

  private record Report(
      Incarnation sender,
      LogState latest,
      DiskStatus status,
      long lowestTerm,
      EntryPosition lowestEntry) {}

  private final int selfId;
  private final ReplicationConfig.Rejoin mode;
  private final Map<Integer, Report> reports = new TreeMap<>();
  private List<Incarnation> requiredClaims = List.of();
  private CommitObserver observer = new CommitObserver();
  private String waitReason = "waiting for the other replicas";
  private boolean outsideGroup;
  private boolean startsRecovery;
  private DiskStatus ownStatus = DiskStatus.UNPROVEN;
  private EntryPosition latestCommit = EntryPosition.NONE;

  /** The latest floor from outside the group. It still covers the earlier runs after joining. */
  private @Nullable Floor outsideFloor;

  RejoinGuard(int selfId, ReplicationConfig.Rejoin mode) {
    this.selfId = selfId;
    this.mode = mode;
  }

  void recordOwnDisk(DiskReport.ReplicaDisk disk) {
    ownStatus = disk.status();
    latestCommit = disk.latestCommit();
  }

  /**
   * Records a report that was requested after the replica started. Every such report covers the
   * forgotten promises, so the lowest counts: a higher one can name unsynced entries that a power
   * loss then removes from every log.
   */
  void recordReport(Incarnation sender, LogState log, DiskStatus status) {
    reports.merge(
        sender.brokerId(),
        new Report(sender, log, status, log.term(), log.lastEntry()),
        (previous, next) ->
            previous.sender().equals(sender)
                ? new Report(
                    sender,
                    log,
                    status,
                    Math.min(previous.lowestTerm(), log.term()),
                    Collections.min(List.of(previous.lowestEntry(), log.lastEntry())))
                : next);
  }

  /**
   * Sets the claims that a peer must have saved for its report to count. Where two voters may have
   * lost their disks, a peer that has heard of only one can still complete a majority for the two
   * previous processes. So a new claim voids the earlier reports.
   */
  void requireClaims(List<Incarnation> claims) {
    if (!claims.equals(requiredClaims)) {
      requiredClaims = claims;
      reports.clear();
      observer = new CommitObserver();
    }
  }

  boolean hasRequiredClaims(Topology savedByPeer) {
    return savedByPeer.incarnations().containsAll(requiredClaims);
  }

  CommitObserver getObserver() {
    return observer;
  }

  void discardReports(Predicate<Incarnation> isObsolete) {
    reports.values().removeIf(report -> isObsolete.test(report.sender()));
  }

  /**
   * Returns the floor, or null if the reports do not suffice.
   *
   * @param placement the latest committed members that any broker knows
   * @param recovery one that this run of the replica takes part in; it replaces missing reports
   */
  @Nullable Floor computeFloor(
      LogState own, Topology.Placement placement, @Nullable Recovery recovery) {
    LogState newest = own;
    for (Report report : reports.values()) {
      newest = newest.lastEntry().isAtLeast(report.latest().lastEntry()) ? newest : report.latest();
    }
    Set<Integer> otherIds = new TreeSet<>(placement.replicaIds());
    otherIds.addAll(newest.memberIds());
    outsideGroup = !otherIds.remove(selfId);

    List<Integer> missingIds = new ArrayList<>();
    DiskCensus census = new DiskCensus(placement, newest);
    if (!outsideGroup) {
      census.addDisk(selfId, own, ownStatus);
    }
    // A former member, or one that this replica has not heard from, can hold a later commit.
    if (!outsideGroup && outsideFloor == null) {
      census.addCommit(latestCommit);
    }

    long term = recovery == null ? 0 : recovery.term();
    EntryPosition entry = recovery == null ? EntryPosition.NONE : recovery.lastEntry();
    int vouchingCount = 0;
    for (int id : otherIds) {
      Report report = reports.get(id);
      if (report == null) {
        missingIds.add(id);
        continue;
      }
      census.addDisk(id, report.latest(), report.status());
      vouchingCount += isVouching(report) ? 1 : 0;
      term = Math.max(term, report.lowestTerm());
      entry = Collections.max(List.of(entry, report.lowestEntry()));
    }
    // The loss of the disks that stored a pending recovery's term has been accepted.
    Recovery pending = placement.findPendingRecovery().orElse(null);
    if (pending != null && !outsideGroup && census.acceptRecoveredDisks(pending.term())) {
      entry = Collections.max(List.of(entry, pending.lastEntry()));
    }
    // A replica outside the group may be a former member. Its removal has committed, so a majority
    // with intact disks covers its promises, and a lost member does not block its own replacement.
    boolean lacksReports =
        outsideGroup
            ? missingIds.size() + census.listSuspectIds().size() > (otherIds.size() - 1) / 2
            : !missingIds.isEmpty()
                && !(isCurrent(own, ownStatus)
                    && otherIds.size() - vouchingCount <= census.getFaultLimit());
    EntryPosition commit = observer.findCommit().orElse(null);
    if (lacksReports
        && commit != null
        && !outsideGroup
        && census.getFaultLimit() > 1
        && missingIds.size() == 1
        && otherIds.size() < placement.replicaIds().size()) {
      lacksReports = false;
      term = Math.max(term, commit.term());
      entry = Collections.max(List.of(entry, commit));
    }
    startsRecovery = false;
    if (recovery == null && lacksReports) {
      if (outsideGroup || outsideFloor == null) {
        waitReason = "waiting for the replicas on brokers " + missingIds;
        return null;
      }
      term = Math.max(term, outsideFloor.term());
      entry = Collections.max(List.of(entry, outsideFloor.entry()));
    }
    boolean isNewGroup =
        newest.lastEntry().equals(EntryPosition.NONE) && placement.getHighestTerm() == 0;
    if (recovery == null
        && census.getVerdict() != DiskCensus.Verdict.INTACT
        && (!isNewGroup || census.lacksCommit())) {
      waitReason = census.describeVerdict();
      startsRecovery =
          census.getVerdict() == DiskCensus.Verdict.DOUBTFUL
              && census.listSuspectIds().get(0) == selfId;
      return null;
    }
    if (ownStatus == DiskStatus.PROVEN
        && !missingIds.isEmpty()
        && !outsideGroup
        && pending == null
        && recovery == null) {
      // It has forgotten nothing, and must be able to vouch if its only peer restarts next.
      return new Floor(0, EntryPosition.NONE, false, null);
    }
    waitReason = "catching up to log index " + entry.index();
    Floor floor =
        new Floor(
            term,
            entry,
            recovery == null && !own.initialized() && !own.lastEntry().isAtLeast(entry),
            recovery);
    if (outsideGroup) {
      outsideFloor = floor;
    }
    return floor;
  }

  /** True if the latest floor was computed for a replica that is not a voter. */
  boolean isOutsideGroup() {
    return outsideGroup;
  }

  /** True if the group's disks are doubtful, and this broker is the one to recover it. */
  boolean mustStartRecovery() {
    return startsRecovery;
  }

  String getWaitReason() {
    return waitReason;
  }

  private boolean isCurrent(LogState log, DiskStatus status) {
    return log.initialized()
        && (status == DiskStatus.PROVEN
            || (mode == ReplicationConfig.Rejoin.WITNESSED && status == DiskStatus.UNPROVEN));
  }

  private boolean isVouching(Report report) {
    return report.status() == DiskStatus.REJOINED
        || (mode == ReplicationConfig.Rejoin.WITNESSED
            && isCurrent(report.latest(), report.status()));
  }
}
