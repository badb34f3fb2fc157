package dev.headstart.broker.cluster.core;

import dev.headstart.broker.cluster.disk.DiskStatus;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.core.membership.ZoneSpread;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.LogState;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Decides whether a group's disks, taken together, surely hold every committed entry. A majority
 * holds each one, so they do while at most a minority is lost or doubtful.
 */
final class DiskCensus {
  /** What the group needs before it may continue. */
  enum Verdict {
    INTACT,
    /** Entries may be missing, and nothing shows it. The brokers commit a gap by themselves. */
    DOUBTFUL,
    /** Only an operator may accept the loss. */
    LOST
  }

  private final Map<Integer, LogState> suspectLogs = new TreeMap<>();
  private final Set<Integer> lostIds = new TreeSet<>();
  private final int faultLimit;
  private EntryPosition lastEntry = EntryPosition.NONE;
  private EntryPosition latestCommit = EntryPosition.NONE;

  /**
   * During a resize, the smallest set of voters in {@code placement} and {@code newest} counts. A
   * joint configuration's new voters can have committed later entries that no other log holds.
   */
  DiskCensus(Topology.Placement placement, LogState newest) {
    int voterCount =
        newest.voterSets().stream()
            .map(List::size)
            .reduce(placement.replicaIds().size(), Math::min);
    faultLimit = Math.max(1, ZoneSpread.getFaultLimit(voterCount));
  }

  int getFaultLimit() {
    return faultLimit;
  }

  void addDisk(int brokerId, LogState log, DiskStatus status) {
    lastEntry = Collections.max(List.of(lastEntry, log.lastEntry()));
    if (!log.initialized() || status == DiskStatus.OLD) {
      lostIds.add(brokerId);
    }
    if (lostIds.contains(brokerId) || status == DiskStatus.DOUBTFUL) {
      suspectLogs.put(brokerId, log);
    }
  }

  void addCommit(EntryPosition commit) {
    latestCommit = Collections.max(List.of(latestCommit, commit));
  }

  /** Accepts the disks that took part in the recovery of {@code term}, if that is needed. */
  boolean acceptRecoveredDisks(long term) {
    boolean isChanged =
        suspectLogs.size() > faultLimit && suspectLogs.values().removeIf(log -> log.term() >= term);
    lostIds.retainAll(suspectLogs.keySet());
    return isChanged;
  }

  Verdict getVerdict() {
    if (lostIds.size() > faultLimit || lacksCommit()) {
      return Verdict.LOST;
    }
    return suspectLogs.size() > faultLimit ? Verdict.DOUBTFUL : Verdict.INTACT;
  }

  /** Requires a verdict other than {@link Verdict#INTACT}. */
  String describeVerdict() {
    if (lostIds.size() > faultLimit) {
      return lostIds.size() + " replicas have lost their disks";
    }
    return lacksCommit()
        ? "the disks are old: none holds the committed log index " + latestCommit.index()
        : "the disks of brokers " + suspectLogs.keySet() + " may be old copies; committing a gap";
  }

  boolean lacksCommit() {
    return !lastEntry.isAtLeast(latestCommit);
  }

  EntryPosition getLatestCommit() {
    return latestCommit;
  }

  Set<Integer> getLostIds() {
    return lostIds;
  }

  /** Returns the lost and the doubtful disks, by ascending broker id. */
  List<Integer> listSuspectIds() {
    return List.copyOf(suspectLogs.keySet());
  }
}
