package dev.headstart.replication.guard;

import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.guard.SimulatedReplica.Entry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Carries Raft's messages between replicas, and checks Raft's invariants. A violation throws an
 * {@link AssertionError} that names the invariant and the seed.
 */
final class SimulatedGroup {
  /** By broker id; null where no replica runs. */
  final SimulatedReplica[] replicas;

  final List<Entry> committed = new ArrayList<>();
  private final long seed;
  private final SimulatedNetwork network;
  private final Map<Long, SimulatedReplica> leaderByTerm = new HashMap<>();
  private final List<Long> commitTerms = new ArrayList<>();
  private int lastValue;

  SimulatedGroup(long seed, SimulatedNetwork network, int brokerCount) {
    this.seed = seed;
    this.network = network;
    replicas = new SimulatedReplica[brokerCount];
  }

  void startElection(SimulatedReplica candidate) {
    EntryPosition lastEntry = SimulatedReplica.getEnd(candidate.log);
    Voters voters = candidate.getVoters();
    boolean passesPreVote =
        voters.hasMajority(
            id -> replicas[id] != null && replicas[id].grantPreVote(candidate.id, lastEntry));
    if (!passesPreVote || !candidate.startElection()) {
      return;
    }
    long term = candidate.term;
    for (int offset = 1; offset < replicas.length; offset++) {
      int voterId = (candidate.id + offset) % replicas.length;
      if (voters.getAllIds().contains(voterId)) {
        sendRequest(
            candidate,
            voterId,
            voter -> voter.grantVote(candidate.id, term, lastEntry),
            () -> countVote(candidate, voterId, term));
      }
    }
  }

  void appendValue(SimulatedReplica leader) {
    leader.appendValue(++lastValue);
  }

  /** Sends the first {@code entryCount} entries of the leader's log. */
  void replicateLog(SimulatedReplica leader, int followerId, int entryCount) {
    long term = leader.term;
    List<Entry> log = leader.log.subList(0, entryCount);
    int commitCount = Math.min(leader.commitCount, entryCount);
    boolean isVoter = leader.getVoters().getAllIds().contains(followerId);
    sendRequest(
        leader,
        followerId,
        follower -> follower.acceptLog(term, log, commitCount, isVoter),
        leader.createAcknowledgementHandler(followerId, entryCount));
  }

  void checkCommittedPrefixes() {
    for (SimulatedReplica replica : replicas) {
      if (replica != null) {
        checkCommittedPrefix(replica);
      }
    }
  }

  void checkInvariant(String name, boolean holds) {
    if (!holds) {
      throw new AssertionError(
          name + " is violated with seed " + seed + ": " + Stream.of(replicas).toList());
    }
  }

  private void countVote(SimulatedReplica candidate, int voterId, long term) {
    if (candidate.receiveVote(voterId, term)) {
      checkInvariant("OneLeaderPerTerm", leaderByTerm.put(term, candidate) == null);
      for (int index = 0; index < committed.size() && commitTerms.get(index) < term; index++) {
        checkInvariant(
            "LeaderHoldsEveryCommittedEntry",
            index < candidate.log.size() && candidate.log.get(index).equals(committed.get(index)));
      }
      appendValue(candidate);
    }
  }

  /** A reply belongs to its request's connection, which a restart of the requester closes. */
  private void sendRequest(
      SimulatedReplica requester,
      int receiverId,
      Predicate<SimulatedReplica> requestHandler,
      Runnable successHandler) {
    Runnable replyHandler =
        () -> {
          if (replicas[requester.id] == requester) {
            successHandler.run();
          }
        };
    network.sendPacket(
        requester.id,
        receiverId,
        () -> {
          if (replicas[receiverId] != null && requestHandler.test(replicas[receiverId])) {
            network.sendPacket(receiverId, requester.id, replyHandler);
          }
        });
  }

  private void checkCommittedPrefix(SimulatedReplica replica) {
    int sharedCount = Math.min(replica.commitCount, committed.size());
    checkInvariant(
        "CommittedEntriesNeverChange",
        replica.commitCount <= replica.log.size()
            && replica.log.subList(0, sharedCount).equals(committed.subList(0, sharedCount)));
    while (committed.size() < replica.commitCount) {
      committed.add(replica.log.get(committed.size()));
      commitTerms.add(replica.term);
    }
  }
}
