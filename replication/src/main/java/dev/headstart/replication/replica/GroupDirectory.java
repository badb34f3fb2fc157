package dev.headstart.replication.replica;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.headstart.replication.GroupId;
import dev.headstart.replication.guard.RejoinGuard;
import java.util.List;
import java.util.Map;

/** What a replica knows about the rest of its group. Thread-safe; no method blocks. */
public interface GroupDirectory {
  /** A broker whose latest report is older counts as unreachable. */
  long MAX_REPORT_AGE_NS = SECONDS.toNanos(1);

  /** Returns the latest committed members that this broker has heard of. */
  List<Integer> getReplicaIds(GroupId group);

  /** Returns the latest recovery, which is at least as recent as any report already returned. */
  Recovery getRecovery(GroupId group);

  /** Returns, by broker id, the other replicas' latest reports requested after {@code sinceNs}. */
  Map<Integer, ReplicaReport> getPeerReports(GroupId group, long sinceNs);

  /**
   * Passes {@code guard} the reports requested after {@code sinceNs} that can set its floor: each
   * is from its broker's latest incarnation, which had already saved this process's incarnation.
   */
  void updateGuardReports(GroupId group, long sinceNs, RejoinGuard guard);
}
