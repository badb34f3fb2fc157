package dev.headstart.broker.cluster.core;

import dev.headstart.broker.cluster.topology.Recovery;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.RaftGuard;
import org.jspecify.annotations.Nullable;

/**
 * What one run of a local replica may do. Immutable, so Raft's threads read it without a lock.
 *
 * @param floor null while the replica must handle no Raft message
 * @param maxLeaderTerm a leader of a higher term follows a recovery that this broker has not heard
 *     of, and which may have abandoned the replica's log
 */
public record ReplicaRun(
    long runId, ReplicaState state, RejoinGuard.@Nullable Floor floor, long maxLeaderTerm)
    implements RaftGuard {
  static final ReplicaRun NONE = new ReplicaRun(0, ReplicaState.STOPPED, null, 0);

  /** A higher term has come from a Raft message, and may also follow an unknown recovery. */
  public long getMaxElectionTerm() {
    return floor == null
        ? Long.MAX_VALUE
        : Math.max(maxLeaderTerm, floor.term() + Recovery.MAX_ELECTION_GAP);
  }

  @Override
  public boolean acceptsLeader(long term) {
    return floor != null && term >= floor.term() && term <= maxLeaderTerm;
  }

  /** A pre-vote binds nobody, so only the candidate's log counts. */
  @Override
  public boolean acceptsPreVote(EntryPosition candidateLastEntry) {
    return floor != null
        && !floor.abstains()
        && candidateLastEntry.isAtLeast(floor.entry())
        && (floor.recovery() == null || !floor.recovery().excludes(candidateLastEntry));
  }

  @Override
  public boolean acceptsCandidate(long term, EntryPosition candidateLastEntry) {
    return floor != null
        && term > floor.term()
        && term <= getMaxElectionTerm()
        && acceptsPreVote(candidateLastEntry);
  }

  @Override
  public boolean hasRejoined() {
    return state == ReplicaState.ACTIVE;
  }
}
