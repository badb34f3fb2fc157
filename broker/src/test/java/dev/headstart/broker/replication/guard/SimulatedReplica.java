package dev.headstart.broker.replication.guard;

import dev.headstart.broker.replication.EntryPosition;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A minimal Raft replica around the real {@link RejoinGuard}. A log is the list of its entries. */
final class SimulatedReplica {
  /** The guard's checks, which a test disables one at a time to show that each is needed. */
  enum Check {
    LEADER_TERM,
    VOTE_TERM,
    CANDIDATE_LOG
  }

  record Entry(long term, int value) {}

  record Disk(long term, int votedFor, List<Entry> log, boolean blank) {
    static final Disk EMPTY = new Disk(0, -1, List.of(), true);
  }

  static final List<Integer> MEMBER_IDS = List.of(0, 1, 2);

  final int id;
  final RejoinGuard guard;
  private final Set<Check> checks;
  private final int[] matchCounts = new int[MEMBER_IDS.size()];
  long term;
  List<Entry> log;
  int commitCount;
  boolean leader;
  private int votedFor;
  private int syncedCount;
  private boolean candidate;
  private boolean blank;

  SimulatedReplica(int id, Disk disk, Set<Check> checks) {
    this.id = id;
    this.checks = checks;
    guard = new RejoinGuard(id);
    term = disk.term();
    votedFor = disk.votedFor();
    log = disk.log();
    syncedCount = log.size();
    blank = disk.blank();
  }

  static EntryPosition getEnd(List<Entry> entries) {
    return entries.isEmpty()
        ? EntryPosition.NONE
        : new EntryPosition(entries.get(entries.size() - 1).term(), entries.size() - 1L);
  }

  /** Returns what survives a power loss now. */
  Disk readDisk() {
    return new Disk(term, votedFor, log.subList(0, syncedCount), blank);
  }

  LogState createReport() {
    return new LogState(term, getEnd(log), MEMBER_IDS, blank);
  }

  void updateGuard() {
    if (!guard.hasRejoined()
        && guard.updateFloor(createReport(), MEMBER_IDS, getEnd(log.subList(0, commitCount)))) {
      blank = false;
      guard.markRejoined();
    }
  }

  /** Returns whether vote requests may go out. Like Ratis, it raises its term before it knows. */
  boolean startElection() {
    if (leader || !grantPreVote(getEnd(log))) {
      return false;
    }
    observeTerm(term + 1);
    votedFor = id;
    candidate = supportsCandidate(term, getEnd(log));
    return candidate;
  }

  boolean grantPreVote(EntryPosition lastEntry) {
    return guard.acceptsPreVote(getCheckedEnd(lastEntry));
  }

  boolean grantVote(int candidateId, long candidateTerm, EntryPosition lastEntry) {
    if (!supportsCandidate(candidateTerm, lastEntry)) {
      return false;
    }
    observeTerm(candidateTerm);
    boolean granted =
        candidateTerm == term
            && (votedFor < 0 || votedFor == candidateId)
            && lastEntry.isAtLeast(getEnd(log));
    votedFor = granted ? candidateId : votedFor;
    return granted;
  }

  /** Returns true if the vote makes this replica the leader. */
  boolean receiveVote(long voteTerm) {
    if (!candidate || voteTerm != term) {
      return false;
    }
    candidate = false;
    leader = true;
    Arrays.fill(matchCounts, 0);
    return true;
  }

  void appendValue(int value) {
    log = Stream.concat(log.stream(), Stream.of(new Entry(term, value))).toList();
  }

  /** Returns true if the leader's whole log is now on this replica's disk. */
  boolean acceptLog(long leaderTerm, List<Entry> leaderLog, int leaderCommitCount) {
    if (!guard.acceptsLeader(checks.contains(Check.LEADER_TERM) ? leaderTerm : Long.MAX_VALUE)
        || leaderTerm < term) {
      return false;
    }
    observeTerm(leaderTerm);
    candidate = false;
    if (log.size() < leaderLog.size() || !log.subList(0, leaderLog.size()).equals(leaderLog)) {
      log = leaderLog;
    }
    syncedCount = log.size();
    commitCount = Math.max(commitCount, leaderCommitCount);
    return true;
  }

  void receiveAcknowledgement(int followerId, long followerTerm, int entryCount) {
    if (leader && followerTerm == term) {
      matchCounts[followerId] = Math.max(matchCounts[followerId], entryCount);
      advanceCommit();
    }
  }

  /** A leader sends entries before it has synced them itself. */
  void syncLog() {
    syncedCount = log.size();
    advanceCommit();
  }

  void stepDown() {
    leader = false;
    candidate = false;
  }

  private void advanceCommit() {
    int count = Math.min(syncedCount, Arrays.stream(matchCounts).max().orElseThrow());
    if (leader && count > commitCount && log.get(count - 1).term() == term) {
      commitCount = count;
    }
  }

  private void observeTerm(long otherTerm) {
    if (otherTerm > term) {
      term = otherTerm;
      votedFor = -1;
      stepDown();
    }
  }

  private boolean supportsCandidate(long candidateTerm, EntryPosition lastEntry) {
    return guard.acceptsCandidate(
        checks.contains(Check.VOTE_TERM) ? candidateTerm : Long.MAX_VALUE,
        getCheckedEnd(lastEntry));
  }

  private EntryPosition getCheckedEnd(EntryPosition lastEntry) {
    return checks.contains(Check.CANDIDATE_LOG) ? lastEntry : new EntryPosition(Long.MAX_VALUE, 0);
  }
}
