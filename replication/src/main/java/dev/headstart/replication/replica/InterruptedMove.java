package dev.headstart.replication.replica;

import dev.headstart.core.config.ClusterConfig;
import dev.headstart.replication.guard.LogState;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Detects a group that lost its leader during a move, and may be unable to elect another. Pure.
 *
 * <p>Ratis elects no outgoing replica, and no incoming one that the voters' logs do not name yet.
 * If such a replica has the most recent log, the rejoin guard refuses every other candidate. The
 * others therefore copy that log. That is safe at any time: a more recent log holds every committed
 * entry of the one that it replaces, which is also why Raft may vote for it.
 */
public final class InterruptedMove {
  private InterruptedMove() {}

  /** Returns the broker whose log should replace {@code own}, given the other replicas' reports. */
  public static Optional<Integer> findLogSource(LogState own, Map<Integer, ReplicaReport> reports) {
    Set<Integer> memberIds = new HashSet<>(own.memberIds());
    Optional<Integer> sourceId = Optional.empty();
    LogState newest = own;
    for (Map.Entry<Integer, ReplicaReport> peer : reports.entrySet()) {
      LogState log = peer.getValue().log();
      if (peer.getValue().leader()) {
        return Optional.empty();
      }
      if (log != null) {
        memberIds.addAll(log.memberIds());
        if (!newest.lastEntry().isAtLeast(log.lastEntry())) {
          newest = log;
          sourceId = Optional.of(peer.getKey());
        }
      }
    }
    return memberIds.size() > ClusterConfig.REPLICA_COUNT ? sourceId : Optional.empty();
  }
}
