package dev.headstart.broker.cluster.core;

import dev.headstart.core.config.ClusterConfig;
import dev.headstart.core.config.ReplicationConfig;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.LogState;
import dev.headstart.replication.replica.ReplicaCommand;
import dev.headstart.replication.replica.ReplicaReport;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Detects a group that lost its leader during a move, and has been unable to elect another.
 *
 * <p>Ratis elects no outgoing replica, and no incoming one that the voters' logs do not name yet.
 * If such a replica has the most recent log, the rejoin guard refuses every other candidate. The
 * others therefore copy that log. That is safe at any time: a more recent log holds every committed
 * entry of the one that it replaces, which is also why Raft may vote for it.
 */
final class LogCopySchedule {
  private static final int DELAY_IN_ELECTION_TIMEOUTS = 20;

  private final GroupId group;
  private final long delayNs;
  private Optional<ReplicaCommand> copy = Optional.empty();
  private long dueAtNs;

  LogCopySchedule(GroupId group, ReplicationConfig config) {
    this.group = group;
    delayNs = config.electionTimeout().toNanos() * DELAY_IN_ELECTION_TIMEOUTS;
  }

  /** Returns a copy whose source has not changed for the delay, and then restarts the delay. */
  Optional<ReplicaCommand> pollCopy(ClusterView view, LogState own) {
    Optional<ReplicaCommand> previous = copy;
    copy = view.findLeaderId(group).isPresent() ? Optional.empty() : findCopy(view, own);
    boolean isUnchanged = copy.equals(previous);
    if (isUnchanged && view.nowNs - dueAtNs < 0) {
      return Optional.empty();
    }
    dueAtNs = view.nowNs + delayNs;
    return isUnchanged ? copy : Optional.empty();
  }

  private Optional<ReplicaCommand> findCopy(ClusterView view, LogState own) {

    Set<Integer> memberIds = new HashSet<>(own.memberIds());
    EntryPosition newest = own.lastEntry();
    ReplicaCommand command = null;
    for (Map.Entry<Integer, ReplicaReport> peer : view.collectSources(group).entrySet()) {
      ReplicaReport report = peer.getValue();
      LogState log = report.log();

      if (log != null) {
        memberIds.addAll(log.memberIds());
        if (!newest.isAtLeast(log.lastEntry())) {
          newest = log.lastEntry();
          command = new ReplicaCommand.CopyLog(peer.getKey(), report.snapshotIndex(), newest);
        }
      }
    }
    // An uninitialized replica does not vote until its log has reached the floor.
    boolean mayBlockElection = memberIds.size() > ClusterConfig.REPLICA_COUNT || !own.initialized();
    return Optional.ofNullable(mayBlockElection ? command : null);
  }
}
