package dev.headstart.broker.cluster.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.headstart.broker.cluster.core.RejoinGuard;
import dev.headstart.broker.cluster.core.ReplicaRun;
import dev.headstart.broker.cluster.topology.Recovery;
import dev.headstart.core.net.Incarnation;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.GroupMembers;
import dev.headstart.replication.LogState;
import dev.headstart.replication.replica.ReplicaCommand;
import dev.headstart.replication.replica.ReplicaReport;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** One run of a minimal Raft replica, with the election rules of Ratis, behind the real guard. */
final class SimulatedReplica {
  private static final long ELECTION_TIMEOUT_NS = MILLISECONDS.toNanos(200);
  private static final long MAX_SILENCE_NS = MILLISECONDS.toNanos(900);
  private static final EntryPosition LATEST_POSITION = new EntryPosition(Long.MAX_VALUE, 0);

  /** {@code snapshot} is the last entry of the stored state. */
  record Disk(
      long term, int votedFor, SimulatedEntry log, SimulatedEntry snapshot, boolean initialized) {
    static final Disk EMPTY =
        new Disk(0, -1, SimulatedEntry.EMPTY_LOG, SimulatedEntry.EMPTY_LOG, false);
  }

  final int id;
  final GroupHistory history;
  final SimulatedNetwork network;
  private final SimulatedBroker broker;
  private final GroupId group;
  private final long runId;
  private final Incarnation claimAtStart;
  private final Voters initialVoters;

  long term;
  SimulatedEntry log;
  SimulatedEntry synced;
  SimulatedEntry applied;
  SimulatedEntry snapshot;

  /** Null on a follower. */
  SimulatedLeader leader;

  /** When it last heard from a leader or, as the leader, committed an entry. */
  long heardAtNs = -MAX_SILENCE_NS;

  /** A Ratis server that starts outside either list of voters waits until a leader activates it. */
  private boolean voting;

  private Set<Integer> supporterIds = Set.of();
  private int votedFor;
  private boolean initialized;

  SimulatedReplica(SimulatedBroker broker, GroupId group, long runId, Disk disk) {
    this.broker = broker;
    this.group = group;
    this.runId = runId;
    id = broker.id;
    claimAtStart = broker.getMembership().ownIncarnation();
    network = broker.simulation.network;
    history = broker.simulation.histories.get(group);
    List<Integer> placedIds = broker.getView().getReplicaIds(group);
    initialVoters = placedIds.contains(id) ? Voters.of(placedIds) : Voters.NONE;
    term = disk.term();
    votedFor = disk.votedFor();
    log = disk.log();
    snapshot = disk.snapshot();
    initialized = disk.initialized();
    reopenLog();
    scheduleStep();
  }

  /** Returns what survives a power loss now. */
  Disk readDisk() {
    return new Disk(term, votedFor, synced, snapshot, initialized);
  }

  void checkZones(Voters voters) {
    broker.simulation.checkInvariant(
        "NoZoneHoldsAMajority",
        !broker.simulation.deployment.hasMajorityInOneZone(voters.newIds()));
  }

  boolean hasRejoined() {
    return getGuard().hasRejoined();
  }

  List<Recovery> listKnownRecoveries() {
    return broker.getView().findTopology().orElseThrow().getPlacement(group).recoveries();
  }

  Voters getVoters() {
    return log == SimulatedEntry.EMPTY_LOG ? initialVoters : log.voters;
  }

  ReplicaReport createReport() {
    Voters committed = applied.voters;
    return new ReplicaReport(
        group,
        runId,
        new LogState(
            term,
            log.position,
            getVoters().getAllIds(),
            initialized,
            List.of(getVoters().newIds(), getVoters().oldIds())),
        applied.position,
        snapshot.getIndex(),
        snapshot.getIndex(),
        new GroupMembers(
            applied.configurationPosition,
            committed.newIds(),
            committed.isJoint() ? committed.oldIds() : List.of()),
        leader != null,
        0,
        false,
        hasRejoined() && !isSilentFor(MAX_SILENCE_NS) ? null : "lagging");
  }

  void runCommand(ReplicaCommand command) {
    if (command instanceof ReplicaCommand.MarkInitialized) {
      initialized = true;
    } else if (command instanceof ReplicaCommand.RaiseTerm raise) {
      observeTerm(raise.term());
      reopenLog();
    } else if (command instanceof ReplicaCommand.CopyLog copy) {
      SimulatedReplica source = findPeer(copy.sourceId());
      if (source != null && !log.position.isAtLeast(source.synced.position)) {
        observeTerm(source.synced.position.term());
        log = source.synced;
        reopenLog();
      }
    } else {
      stepDown();
    }
  }

  /** Restarts the Raft server, which syncs the log and restores the snapshot. */
  void reopenLog() {
    stepDown();
    synced = log;
    applied = snapshot;
    voting = getVoters().oldIds().contains(id) && getVoters().newIds().contains(id);
  }

  void stepDown() {
    if (leader != null) {
      leader.completeMove("no longer the leader");
    }
    leader = null;
    supporterIds = Set.of();
  }

  /** Returns true if the log up to {@code sent} is now on this replica's disk. */
  boolean acceptLog(
      long leaderTerm, SimulatedEntry sent, long commitIndex, SimulatedEntry leaderSnapshot) {
    if (!acceptsLeader(leaderTerm) || leaderTerm < term) {
      return false;
    }
    history.checkState(applied, sent);
    observeTerm(leaderTerm);
    stepDown();
    heardAtNs = network.getNowNs();
    if (!log.contains(leaderSnapshot)) {
      log = leaderSnapshot;
      snapshot = leaderSnapshot;
      reopenLog();
      return false;
    }
    log = log.contains(sent) ? log : sent;
    synced = log;
    voting |= sent.voters.getAllIds().contains(id);
    recordPromise(PlantedBug.RECORDS_NO_ACKNOWLEDGEMENT, sent.position);
    applyEntries(sent.getPrefix(commitIndex));
    return true;
  }

  void applyEntries(SimulatedEntry committed) {
    applied = committed.getIndex() > applied.getIndex() ? committed : applied;
    if (broker.simulation.bug != PlantedBug.RECORDS_NO_COMMIT) {
      broker.promises.recordCommit(group, applied.position);
    }
  }

  /** Like Ratis, it raises its term before the guard sees its vote requests. */
  boolean startElection() {
    observeTerm(term + 1);
    votedFor = id;
    long electionTerm = term;
    EntryPosition lastEntry = log.position;
    if (!acceptsCandidate(id, electionTerm, lastEntry)) {
      return false;
    }
    recordPromise(PlantedBug.RECORDS_NO_VOTE, EntryPosition.NONE);
    supporterIds = new HashSet<>(Set.of(id));
    for (int voterId : getVoters().getAllIds()) {
      sendRequest(
          voterId,
          voter -> voter.grantVote(id, electionTerm, lastEntry),
          () -> countVote(voterId, electionTerm));
    }
    return true;
  }

  /** Runs {@code successHandler} if the receiver agrees, and its reply reaches this run. */
  void sendRequest(int receiverId, Predicate<SimulatedReplica> handler, Runnable successHandler) {
    SimulatedReplica peer = findPeer(receiverId);
    if (peer == null) {
      return;
    }
    SimulatedBroker receiver = peer.broker;
    Incarnation own = broker.getMembership().ownIncarnation();
    Incarnation remote = receiver.getMembership().ownIncarnation();
    Runnable replyHandler =
        () -> {
          if (isRunning() && broker.acceptsSession(own, remote)) {
            successHandler.run();
          }
        };
    network.sendPacket(
        broker,
        receiver,
        () -> {
          SimulatedReplica current = receiver.replicas.get(group);
          if (current != null && receiver.acceptsSession(remote, own) && handler.test(current)) {
            network.sendPacket(receiver, broker, replyHandler);
          }
        });
  }

  /** Returns the other replica if a Raft message would reach it now, or null. */
  SimulatedReplica findPeer(int brokerId) {
    SimulatedBroker peer = brokerId == id ? null : network.findProcess(broker, brokerId);
    return peer != null
            && broker.acceptsSession(
                broker.getMembership().ownIncarnation(), peer.getMembership().ownIncarnation())
        ? peer.replicas.get(group)
        : null;
  }

  @Override
  public String toString() {
    return "%n    %s %s voting=%b %s".formatted(createReport(), getVoters(), voting, getGuard());
  }

  private void scheduleStep() {
    network.schedule(broker, 20 + network.random.nextInt(120), this::runStep);
  }

  private void runStep() {
    if (!isRunning()) {
      return;
    }
    scheduleStep();
    RejoinGuard.Floor floor = getGuard().floor();
    if (floor != null && floor.recovery() != null) {
      // Between two claims, another process can make promises that the recovery has not waived.
      broker.simulation.checkInvariant(
          "WaiverLastsForOneClaim", claimAtStart.equals(broker.getMembership().ownIncarnation()));
    }
    snapshot = network.random.nextInt(8) == 0 ? applied : snapshot;
    synced = leader == null ? log : synced;
    if (leader != null) {
      // Safety must not depend on how soon a deposed leader steps down.
      if (network.isReliable()
          ? isDeposed()
          : network.random.nextInt(broker.simulation.meanLeaderStepCount) == 0) {
        stepDown();
      } else {
        leader.runStep();
      }
    } else if (voting && isSilentFor(ELECTION_TIMEOUT_NS) && network.random.nextBoolean()) {
      if (!getVoters().newIds().contains(id)) {
        // Ratis closes a candidate that its own log has removed.
        reopenLog();
      } else if (grantPreVote(this) && getVoters().hasMajority(this::requestPreVote)) {
        startElection();
      }
    }
  }

  private boolean isDeposed() {
    return isSilentFor(MAX_SILENCE_NS)
        || network.processes.stream()
            .map(process -> findPeer(process.id))
            .anyMatch(peer -> peer != null && peer.term > term && peer.acceptsLeader(term));
  }

  private boolean requestPreVote(int voterId) {
    SimulatedReplica voter = voterId == id ? this : findPeer(voterId);
    return voter != null && voter.grantPreVote(this);
  }

  private boolean grantPreVote(SimulatedReplica candidate) {
    if (!acceptsPreVote(candidate.id, candidate.log.position)) {
      return false;
    }
    candidate.observeTerm(term);
    return isSilentFor(ELECTION_TIMEOUT_NS) && candidate.log.position.isAtLeast(log.position);
  }

  private boolean grantVote(int candidateId, long candidateTerm, EntryPosition lastEntry) {
    if (!acceptsCandidate(candidateId, candidateTerm, lastEntry)) {
      return false;
    }
    observeTerm(candidateTerm);
    boolean granted =
        candidateTerm == term
            && (votedFor < 0 || votedFor == candidateId)
            && lastEntry.isAtLeast(log.position);
    votedFor = granted ? candidateId : votedFor;
    if (granted) {
      recordPromise(PlantedBug.RECORDS_NO_VOTE, EntryPosition.NONE);
    }
    return granted;
  }

  private void recordPromise(PlantedBug omittingBug, EntryPosition entry) {
    if (broker.simulation.bug != omittingBug) {
      broker.promises.recordPromise(group, term, entry);
    }
  }

  private void countVote(int voterId, long electionTerm) {
    if (electionTerm == term
        && !supporterIds.isEmpty()
        && supporterIds.add(voterId)
        && getVoters().hasMajority(supporterIds::contains)) {
      supporterIds = Set.of();
      heardAtNs = network.getNowNs();
      leader = new SimulatedLeader(this);
    }
  }

  private void observeTerm(long otherTerm) {
    if (otherTerm > term) {
      term = otherTerm;
      votedFor = -1;
      stepDown();
    }
  }

  private boolean acceptsLeader(long leaderTerm) {
    ReplicaRun guard = getGuard();
    return switch (broker.simulation.bug) {
      case FOLLOWS_LEADER_BELOW_FLOOR ->
          guard.floor() != null && leaderTerm <= guard.maxLeaderTerm();
      case FOLLOWS_LEADER_OF_UNKNOWN_RECOVERY ->
          guard.floor() != null && leaderTerm >= guard.floor().term();
      default -> guard.acceptsLeader(leaderTerm);
    };
  }

  private boolean acceptsCandidate(int candidateId, long candidateTerm, EntryPosition lastEntry) {
    return acceptsPreVote(candidateId, lastEntry)
        && (broker.simulation.bug == PlantedBug.VOTES_IN_FORGOTTEN_TERM
            || getGuard().acceptsCandidate(candidateTerm, LATEST_POSITION));
  }

  private boolean acceptsPreVote(int candidateId, EntryPosition lastEntry) {
    boolean ignoresLog = broker.simulation.bug == PlantedBug.VOTES_FOR_LOG_BELOW_FLOOR;
    return voting
        && getVoters().newIds().contains(candidateId)
        && getGuard().acceptsPreVote(ignoresLog ? LATEST_POSITION : lastEntry);
  }

  private ReplicaRun getGuard() {
    return broker.getView().getRun(group, runId);
  }

  private boolean isRunning() {
    return broker.replicas.get(group) == this;
  }

  private boolean isSilentFor(long durationNs) {
    return network.getNowNs() - heardAtNs >= durationNs;
  }
}
