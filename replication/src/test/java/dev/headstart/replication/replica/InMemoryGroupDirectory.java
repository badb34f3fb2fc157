package dev.headstart.replication.replica;

import dev.headstart.replication.GroupId;
import dev.headstart.replication.guard.RejoinGuard;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The directory of one group, which holds the reports that a test records. */
public final class InMemoryGroupDirectory implements GroupDirectory {
  private record Answer(ReplicaReport report, long requestedAtNs) {}

  private final Supplier<List<Integer>> replicaIds;
  private final Map<Integer, Answer> answers = new HashMap<>();

  public InMemoryGroupDirectory(Supplier<List<Integer>> replicaIds) {
    this.replicaIds = replicaIds;
  }

  /** Keeps the answer to the latest request. {@code report} is null if no replica runs there. */
  public void recordReport(int brokerId, ReplicaReport report, long requestedAtNs) {
    answers.merge(
        brokerId,
        new Answer(report, requestedAtNs),
        (previous, next) -> requestedAtNs > previous.requestedAtNs() ? next : previous);
  }

  @Override
  public List<Integer> getReplicaIds(GroupId group) {
    return replicaIds.get();
  }

  @Override
  public Recovery getRecovery(GroupId group) {
    return Recovery.NONE;
  }

  @Override
  public Map<Integer, ReplicaReport> getPeerReports(GroupId group, long sinceNs) {
    Map<Integer, ReplicaReport> reports = new TreeMap<>();
    answers.forEach(
        (brokerId, answer) -> {
          if (answer.report() != null && answer.requestedAtNs() > sinceNs) {
            reports.put(brokerId, answer.report());
          }
        });
    return reports;
  }

  @Override
  public void updateGuardReports(GroupId group, long sinceNs, RejoinGuard guard) {
    getPeerReports(group, sinceNs)
        .forEach(
            (brokerId, report) -> {
              if (report.log() != null) {
                guard.recordReport(brokerId, report.log());
              }
            });
  }
}
