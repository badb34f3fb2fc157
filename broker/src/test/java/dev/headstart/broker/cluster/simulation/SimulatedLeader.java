package dev.headstart.broker.cluster.simulation;

import dev.headstart.broker.cluster.core.Move;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** One term of a {@link SimulatedReplica}'s leadership. It changes voters by joint consensus. */
final class SimulatedLeader {
  /** An incoming replica becomes a voter within this many entries of the commit index. */
  private static final int CATCH_UP_GAP = 20;

  private final SimulatedReplica replica;
  private final Random random;

  /** A follower that is added again gets a new value, which its earlier replies do not change. */
  private final Map<Integer, AtomicLong> matchIndexes = new TreeMap<>();

  /** Null unless a change of voters waits for the incoming replicas. */
  private Move stagedMove;

  private Consumer<String> moveCompletion;

  SimulatedLeader(SimulatedReplica replica) {
    this.replica = replica;
    random = replica.network.random;
    replica.getVoters().getAllIds().forEach(id -> matchIndexes.put(id, new AtomicLong(-1)));

    replica.history.recordLeader(replica.term, replica.log, replica.listKnownRecoveries());
    replica.history.checkState(replica.applied, replica.log);
  }

  /** A leader sends entries before it has synced them itself. */
  void runStep() {
    appendEntry(chooseVoters());
    matchIndexes.forEach(this::replicateLog);
    if (random.nextInt(4) > 0) {
      replica.synced = replica.log;
      recordMatch(matchIndexes.get(replica.id), replica.log.getIndex());
    }
  }

  /** {@code completion} receives the reason of a failure, or null. */
  void startMove(Move move, Consumer<String> completion) {
    List<Integer> voterIds = replica.getVoters().newIds();
    if (move.kind() == Move.Kind.LEADERSHIP) {
      replica.sendRequest(
          move.toId(), target -> target.hasRejoined() && target.startElection(), () -> {});
      completion.accept(null);
    } else if (moveCompletion != null
        || !isConfigurationCommitted()
        || replica.getVoters().isJoint()
        || move.fromIds().contains(replica.id)
        || move.applyTo(voterIds).isEmpty()) {
      completion.accept("the voters have changed");
    } else {
      stagedMove = move;
      move.toIds().forEach(id -> matchIndexes.put(id, new AtomicLong(-1)));
      moveCompletion = completion;
    }
  }

  void completeMove(String failure) {
    if (moveCompletion != null) {
      moveCompletion.accept(failure);
      moveCompletion = null;
    }
  }

  /** Returns the joint configuration or the final one, once its precondition holds. */
  private Voters chooseVoters() {
    Voters voters = replica.getVoters();
    if (stagedMove != null) {
      long matchIndex =
          stagedMove.toIds().stream()
              .mapToLong(id -> matchIndexes.get(id).get())
              .min()
              .orElse(replica.log.getIndex());
      if (matchIndex + CATCH_UP_GAP > replica.applied.getIndex()
          && matchIndex >= replica.log.configurationPosition.index()) {
        List<Integer> newIds = stagedMove.applyTo(voters.newIds()).orElseThrow();
        stagedMove = null;
        return new Voters(voters.newIds(), newIds);
      }
    } else if (isConfigurationCommitted() && voters.isJoint()) {
      matchIndexes.keySet().retainAll(voters.newIds());
      return Voters.of(voters.newIds());
    } else if (isConfigurationCommitted()) {
      completeMove(null);
    }
    return voters;
  }

  private void replicateLog(int followerId, AtomicLong matchIndex) {
    long term = replica.term;
    long omittedCount = random.nextInt(4) == 0 ? random.nextInt(6) : 0;
    SimulatedEntry sent = replica.log.getPrefix(replica.log.getIndex() - omittedCount);
    SimulatedEntry snapshot = replica.snapshot;
    long commitIndex = replica.applied.getIndex();
    replica.sendRequest(
        followerId,
        follower -> follower.acceptLog(term, sent, commitIndex, snapshot),
        () -> recordMatch(matchIndex, sent.getIndex()));
  }

  private void recordMatch(AtomicLong matchIndex, long index) {
    matchIndex.accumulateAndGet(index, Math::max);
    for (SimulatedEntry entry = replica.synced;
        replica.leader == this
            && entry.position.term() == replica.term
            && entry.getIndex() > replica.applied.getIndex();
        entry = entry.previous) {
      long entryIndex = entry.getIndex();
      if (replica.getVoters().hasMajority(id -> matchIndexes.get(id).get() >= entryIndex)) {
        replica.history.recordCommit(replica.term, entry);
        replica.checkZones(entry.voters);
        replica.applyEntries(entry);
        replica.heardAtNs = replica.network.getNowNs();
      }
    }
  }

  private void appendEntry(Voters voters) {
    replica.log = replica.log.appendEntry(replica.term, voters);
    replica.history.recordEntry(replica.log);
  }

  private boolean isConfigurationCommitted() {
    return replica.applied.position.term() == replica.term
        && replica.applied.getIndex() >= replica.log.configurationPosition.index();
  }
}
