package dev.headstart.replication.replica;

import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.GroupMembers;
import dev.headstart.replication.LogState;
import org.jspecify.annotations.Nullable;

/**
 * The state of one run of a replica.
 *
 * @param log null while the log is closed
 * @param fetchedBytes how much of other replicas' snapshots the broker has received for the group
 * @param leaderAgeMs how long it has led, if {@code leader}
 * @param failed whether the run has ended, because its disk has lost synced entries
 * @param problem why the replica is not caught up; null if it is
 */
public record ReplicaReport(
    GroupId group,
    long runId,
    @Nullable LogState log,
    EntryPosition applied,
    long snapshotIndex,
    long fetchedBytes,
    @Nullable GroupMembers committedMembers,
    boolean leader,
    long leaderAgeMs,
    boolean failed,
    @Nullable String problem) {
  public static ReplicaReport ofClosedLog(
      GroupId group, long runId, long snapshotIndex, boolean failed, String problem) {
    return new ReplicaReport(
        group, runId, null, EntryPosition.NONE, snapshotIndex, 0, null, false, 0, failed, problem);
  }

  public ReplicaReport withProblem(String newProblem) {
    return new ReplicaReport(
        group,
        runId,
        log,
        applied,
        snapshotIndex,
        fetchedBytes,
        committedMembers,
        leader,
        leaderAgeMs,
        failed,
        newProblem);
  }

  public boolean isCaughtUp() {
    return problem == null;
  }

  public boolean isInitialized() {
    return log != null && log.initialized();
  }

  public EntryPosition getLastEntry() {
    return log == null ? EntryPosition.NONE : log.lastEntry();
  }

  public long getTerm() {
    return log == null ? 0 : log.term();
  }
}
