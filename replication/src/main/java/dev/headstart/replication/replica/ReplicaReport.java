package dev.headstart.replication.replica;

import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.guard.LogState;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The state of one replica, as its broker tells the others.
 *
 * @param log null while the replica is not running
 * @param leaderAgeMs how long it has led, if {@code leader}
 * @param incomingId the broker that this leader is adding to the group
 * @param problem why the replica is not caught up; null if it is
 */
public record ReplicaReport(
    GroupId group,
    @Nullable LogState log,
    long appliedIndex,
    long snapshotIndex,
    boolean leader,
    long leaderAgeMs,
    @Nullable Integer incomingId,
    @Nullable String problem) {
  /** Returns the broker id and report of the replica that claims to lead in the highest term. */
  public static Optional<Map.Entry<Integer, ReplicaReport>> findLeader(
      Map<Integer, ReplicaReport> reportsByBrokerId) {
    return reportsByBrokerId.entrySet().stream()
        .filter(entry -> entry.getValue().leader())
        .max(Comparator.comparingLong(entry -> entry.getValue().getTerm()));
  }

  public boolean isCaughtUp() {
    return problem == null;
  }

  /** True if the replica's log names {@code brokerId} as a voter, or it is adding that broker. */
  public boolean includesBroker(int brokerId) {
    return Objects.equals(incomingId, brokerId)
        || (log != null && log.memberIds().contains(brokerId));
  }

  public EntryPosition getLastEntry() {
    return log == null ? EntryPosition.NONE : log.lastEntry();
  }

  public long getTerm() {
    return log == null ? 0 : log.term();
  }
}
