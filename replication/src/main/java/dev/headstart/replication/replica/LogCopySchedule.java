package dev.headstart.replication.replica;

import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.ratis.RaftNode;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Decides when one replica copies a log after an {@link InterruptedMove}: only once ordinary
 * elections have had time to succeed. Runs on the replica's thread.
 */
final class LogCopySchedule {
  private static final int DELAY_IN_ELECTION_TIMEOUTS = 20;

  /** The replica with the most recent log. */
  record Source(int brokerId, long snapshotIndex, EntryPosition lastEntry) {}

  private final ReplicaContext context;
  private final GroupId group;
  private Optional<Source> source = Optional.empty();
  private long dueAtNs;

  LogCopySchedule(ReplicaContext context, GroupId group) {
    this.context = context;
    this.group = group;
  }

  /** Returns a source that has not changed for the delay, and then restarts the delay. */
  Optional<Source> pollSource(RaftNode node) {
    Optional<Source> previous = source;
    source = node.isLeader() ? Optional.empty() : findSource(node);
    boolean isUnchanged = source.equals(previous);
    long nowNs = System.nanoTime();
    if (isUnchanged && nowNs - dueAtNs < 0) {
      return Optional.empty();
    }
    dueAtNs = nowNs + context.config().electionTimeout().toNanos() * DELAY_IN_ELECTION_TIMEOUTS;
    return isUnchanged ? source : Optional.empty();
  }

  private Optional<Source> findSource(RaftNode node) {
    Map<Integer, ReplicaReport> reports =
        new TreeMap<>(
            context
                .groups()
                .getPeerReports(group, System.nanoTime() - GroupDirectory.MAX_REPORT_AGE_NS));
    Recovery recovery = context.groups().getRecovery(group);
    reports
        .entrySet()
        .removeIf(peer -> recovery.abandons(peer.getKey(), peer.getValue().getLastEntry()));
    return InterruptedMove.findLogSource(node.readLogState(false), reports)
        .map(
            brokerId -> {
              ReplicaReport report = Objects.requireNonNull(reports.get(brokerId));
              return new Source(brokerId, report.snapshotIndex(), report.getLastEntry());
            });
  }
}
