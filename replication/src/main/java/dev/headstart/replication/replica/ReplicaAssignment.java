package dev.headstart.replication.replica;

import dev.headstart.replication.GroupId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Decides whether one broker runs, stops or deletes its replica of one group. It has no I/O or
 * clock, so the simulation runs it too. Not thread-safe.
 */
public final class ReplicaAssignment {
  /** What the broker does with its replica. */
  public enum Action {
    RUN,
    STOP,
    DELETE,
    NONE
  }

  private final int selfId;
  private final GroupId group;
  private final GroupDirectory groups;
  private OptionalLong stoppedSinceNs = OptionalLong.empty();

  public ReplicaAssignment(int selfId, GroupId group, GroupDirectory groups) {
    this.selfId = selfId;
    this.group = group;
    this.groups = groups;
  }

  /**
   * Chooses the next action, which the caller completes before it calls again.
   *
   * @param savedIds the placement that is on this broker's disk
   * @param minLeaderTerm the highest term that this broker knows; a deposed leader proves nothing
   */
  public Action chooseAction(
      List<Integer> savedIds, long minLeaderTerm, boolean isRunning, long nowNs) {
    stoppedSinceNs =
        isRunning ? OptionalLong.empty() : OptionalLong.of(stoppedSinceNs.orElse(nowNs));
    Map<Integer, ReplicaReport> reports =
        groups.getPeerReports(group, nowNs - GroupDirectory.MAX_REPORT_AGE_NS);
    Optional<ReplicaReport> leader = ReplicaReport.findLeader(reports).map(Map.Entry::getValue);
    // A group that stopped in the middle of a move needs its incoming replica in order to rejoin.
    boolean isRequested =
        leader
            .map(report -> report.includesBroker(selfId))
            .orElseGet(
                () -> reports.values().stream().anyMatch(report -> report.includesBroker(selfId)));
    if (savedIds.contains(selfId) || isRequested) {
      return Action.RUN;
    }
    if (leader.isEmpty()
        || leader.get().getTerm() < minLeaderTerm
        || groups.getReplicaIds(group).contains(selfId)) {
      return Action.NONE;
    }
    if (isRunning) {
      return Action.STOP;
    }
    // A leader may have added the running replica again since its report, and counted on its log.
    // Only a report that was requested after the replica stopped rules that out.
    return groups.getPeerReports(group, stoppedSinceNs.getAsLong()).containsValue(leader.get())
        ? Action.DELETE
        : Action.NONE;
  }
}
