package dev.headstart.replication.guard;

import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupMembers;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A minimal Raft replica around the real {@link RejoinGuard}. It changes voters by joint consensus,
 * with the restrictions of Ratis. A log is the list of its entries.
 */
final class SimulatedReplica {
  /** The guard's checks, which a test disables one at a time to show that each is needed. */
  enum Check {
    LEADER_TERM,
    VOTE_TERM,
    CANDIDATE_LOG
  }

  /** {@code voters} is the configuration in force from this entry on. */
  record Entry(long term, int value, Voters voters) {}

  /** A leader's state for one follower, which ends with its term or the follower's removal. */
  private static final class Appender {
    int matchCount;
  }

  record Disk(long term, int votedFor, List<Entry> log, boolean blank) {
    static final Disk EMPTY = new Disk(0, -1, List.of(), true);
  }

  /** An incoming replica becomes a voter within this many entries of the commit index. */
  private static final int CATCH_UP_GAP = 20;

  final int id;
  final RejoinGuard guard;
  private final Set<Check> checks;
  private final Voters initialVoters;
  private final Map<Integer, Appender> appenders = new TreeMap<>();
  private final Set<Integer> supporterIds = new HashSet<>();
  long term;
  List<Entry> log;
  int commitCount;
  boolean leader;

  /** A Ratis server that starts outside either list of voters waits until a leader activates it. */
  boolean voting;

  private Voters stagedVoters;
  private int votedFor;
  private int syncedCount;
  private boolean candidate;
  private boolean blank;

  SimulatedReplica(int id, Disk disk, Voters initialVoters, Set<Check> checks) {
    this.id = id;
    this.initialVoters = initialVoters;
    this.checks = checks;
    guard = new RejoinGuard(id);
    term = disk.term();
    votedFor = disk.votedFor();
    blank = disk.blank();
    openLog(disk.log());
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
    return new LogState(term, getEnd(log), getVoters().getAllIds(), blank);
  }

  Voters getVoters() {
    return log.isEmpty() ? initialVoters : log.get(log.size() - 1).voters();
  }

  /** Returns the latest committed configuration, unless it is joint. */
  Optional<GroupMembers> findCommittedMembers() {
    int index = findConfigurationIndex(commitCount);
    return index < 0 || log.get(index).voters().isJoint()
        ? Optional.empty()
        : Optional.of(
            new GroupMembers(
                getEnd(log.subList(0, index + 1)), log.get(index).voters().newIds(), List.of()));
  }

  Set<Integer> getFollowerIds() {
    return appenders.keySet();
  }

  /** Returns the follower that is not a voter yet, or null. */
  Integer getIncomingId() {
    return stagedVoters == null ? null : stagedVoters.getAllIds().get(stagedVoters.oldIds().size());
  }

  void updateGuard(List<Integer> placedIds) {
    if (!guard.hasRejoined()
        && guard.updateFloor(createReport(), placedIds, getEnd(log.subList(0, commitCount)))) {
      blank = false;
      guard.markRejoined();
    } else if (guard.isOutsideGroup()) {
      blank = false;
    }
  }

  /** Returns whether vote requests may go out. Like Ratis, it raises its term before it knows. */
  boolean startElection() {
    if (leader || !grantPreVote(id, getEnd(log))) {
      return false;
    }
    observeTerm(term + 1);
    votedFor = id;
    supporterIds.clear();
    supporterIds.add(id);
    candidate = supportsCandidate(term, getEnd(log));
    return candidate;
  }

  boolean grantPreVote(int candidateId, EntryPosition lastEntry) {
    return recognizesCandidate(candidateId) && guard.acceptsPreVote(getCheckedEnd(lastEntry));
  }

  boolean grantVote(int candidateId, long candidateTerm, EntryPosition lastEntry) {
    if (!recognizesCandidate(candidateId) || !supportsCandidate(candidateTerm, lastEntry)) {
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
  boolean receiveVote(int voterId, long voteTerm) {
    if (!candidate || voteTerm != term) {
      return false;
    }
    supporterIds.add(voterId);
    if (getVoters().hasMajority(supporterIds::contains)) {
      candidate = false;
      leader = true;
      getVoters().getAllIds().forEach(followerId -> appenders.put(followerId, new Appender()));
      appenders.remove(id);
    }
    return leader;
  }

  void appendValue(int value) {
    appendEntry(value, getVoters());
  }

  /** Starts to copy the log to {@code toId}, unless a move is running or this one is invalid. */
  void startMove(int fromId, int toId) {
    List<Integer> ids = getVoters().newIds();
    if (stagedVoters == null
        && isConfigurationCommitted()
        && !getVoters().isJoint()
        && fromId != id
        && !ids.contains(toId)) {
      stagedVoters =
          new Voters(ids, ids.stream().map(each -> each == fromId ? toId : each).toList());
      appenders.put(toId, new Appender());
    }
  }

  /** Appends the joint configuration or the final one, once its precondition holds. */
  void advanceMove() {
    if (stagedVoters != null) {
      int matchCount = appenders.get(getIncomingId()).matchCount;
      if (matchCount + CATCH_UP_GAP > commitCount
          && matchCount > findConfigurationIndex(log.size())) {
        appendEntry(0, stagedVoters);
        stagedVoters = null;
      }
    } else if (getVoters().isJoint() && isConfigurationCommitted()) {
      appendEntry(0, Voters.of(getVoters().newIds()));
      appenders.keySet().retainAll(getVoters().newIds());
    }
  }

  /** Returns true if {@code leaderLog} is now on this replica's disk. */
  boolean acceptLog(
      long leaderTerm, List<Entry> leaderLog, int leaderCommitCount, boolean isVoter) {
    if (!guard.acceptsLeader(checks.contains(Check.LEADER_TERM) ? leaderTerm : Long.MAX_VALUE)
        || leaderTerm < term) {
      return false;
    }
    observeTerm(leaderTerm);
    voting |= isVoter;
    candidate = false;
    if (log.size() < leaderLog.size() || !log.subList(0, leaderLog.size()).equals(leaderLog)) {
      log = leaderLog;
    }
    syncedCount = log.size();
    commitCount = Math.max(commitCount, leaderCommitCount);
    return true;
  }

  Runnable createAcknowledgementHandler(int followerId, int entryCount) {
    Appender appender = appenders.get(followerId);
    return () -> {
      appender.matchCount = Math.max(appender.matchCount, entryCount);
      advanceCommit();
    };
  }

  /** A leader sends entries before it has synced them itself. */
  void syncLog() {
    syncedCount = log.size();
    advanceCommit();
  }

  /** Restarts with {@code otherLog} if that is more recent. The guard continues. */
  void replaceLog(List<Entry> otherLog) {
    if (!getEnd(log).isAtLeast(getEnd(otherLog))) {
      stepDown();
      observeTerm(getEnd(otherLog).term());
      openLog(otherLog);
    }
  }

  void stepDown() {
    leader = false;
    candidate = false;
    stagedVoters = null;
    appenders.clear();
  }

  @Override
  public String toString() {
    return "%n%d: %s %s voting=%b leader=%b %s"
        .formatted(
            id,
            createReport(),
            getVoters(),
            voting,
            leader,
            guard.hasRejoined() ? "rejoined" : guard.getWaitReason());
  }

  private void openLog(List<Entry> storedLog) {
    log = storedLog;
    syncedCount = log.size();
    voting = getVoters().oldIds().contains(id) && getVoters().newIds().contains(id);
  }

  private void appendEntry(int value, Voters voters) {
    log = Stream.concat(log.stream(), Stream.of(new Entry(term, value, voters))).toList();
  }

  private void advanceCommit() {
    for (int count = syncedCount; leader && count > commitCount; count--) {
      int requiredCount = count;
      if (log.get(count - 1).term() == term
          && getVoters()
              .hasMajority(
                  voterId -> voterId == id || appenders.get(voterId).matchCount >= requiredCount)) {
        commitCount = count;
      }
    }
  }

  private boolean isConfigurationCommitted() {
    return commitCount > findConfigurationIndex(log.size());
  }

  /** Searches the first {@code entryCount} entries. Each term starts with a configuration entry. */
  private int findConfigurationIndex(int entryCount) {
    int index = entryCount - 1;
    while (index > 0
        && log.get(index - 1).term() == log.get(index).term()
        && log.get(index - 1).voters().equals(log.get(index).voters())) {
      index--;
    }
    return index;
  }

  private boolean recognizesCandidate(int candidateId) {
    return voting && getVoters().newIds().contains(candidateId);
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
