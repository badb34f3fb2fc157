package dev.headstart.broker.membership;

import dev.headstart.core.InvalidInputException;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.guard.LogState;
import dev.headstart.replication.replica.Recovery;
import dev.headstart.replication.replica.ReplicaReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Decides which groups {@code recover --accept-data-loss} restarts, and from which log. Pure. */
final class RecoveryPlanner {
  /**
   * Exceeds the terms that only lost brokers and unreachable agents have seen. A term passes only
   * with a majority, so they would have needed this many elections without any survivor.
   */
  static final long TERM_MARGIN = 1_000_000;

  /**
   * The recovery of one group.
   *
   * @param brokerIds the brokers that carry it out
   * @param missingIds the replicas whose logs are unknown; if there are none, only the term rises
   */
  record Step(
      GroupId group, Recovery recovery, List<Integer> brokerIds, List<Integer> missingIds) {}

  private RecoveryPlanner() {}

  /**
   * Throws {@link InvalidInputException} if some group has no running majority to continue with.
   */
  static List<Step> planRecovery(Topology topology, Map<Integer, BrokerReport> reports) {
    long highestEpoch =
        reports.values().stream().mapToLong(BrokerReport::highestEpoch).max().orElse(0);
    return topology.placements().stream()
        .flatMap(
            placement ->
                planGroup(
                    placement,
                    reports,
                    placement.group().equals(GroupId.CONTROL) ? highestEpoch : 0)
                    .stream())
        .toList();
  }

  private static Optional<Step> planGroup(
      Topology.Placement placement, Map<Integer, BrokerReport> reports, long highestEpoch) {
    Map<Integer, LogState> logs = new TreeMap<>();
    List<Integer> missingIds = new ArrayList<>();
    boolean hasLeader = false;
    Set<Integer> voterIds = collectVoterIds(placement, reports);
    for (int id : voterIds) {
      Optional<ReplicaReport> replica =
          Optional.ofNullable(reports.get(id))
              .flatMap(report -> report.findReplica(placement.group()));
      hasLeader |= replica.filter(report -> report.leader() && report.isCaughtUp()).isPresent();
      replica.map(ReplicaReport::log).ifPresent(log -> logs.put(id, log));
      if (replica.map(ReplicaReport::log).map(LogState::blank).orElse(true)) {
        missingIds.add(id);
      }
    }
    // During a move, a restarted outgoing or incoming replica does not vote, so all must run.
    boolean isMoving = voterIds.size() > placement.replicaIds().size();
    int requiredCount =
        isMoving && !hasLeader ? voterIds.size() : placement.replicaIds().size() / 2 + 1;
    if (logs.size() < requiredCount) {
      throw new InvalidInputException(
          placement.group()
              + " has replicas on brokers "
              + voterIds
              + ", of which only "
              + logs.keySet()
              + " run; start a broker with a lost broker's id and an empty data directory, then recover again");
    }
    long term = logs.values().stream().mapToLong(LogState::term).max().orElseThrow();
    long newTerm =
        Math.max(
                Math.max(term, highestEpoch),
                Math.max(placement.version().term(), placement.recovery().term()))
            + TERM_MARGIN;
    List<Integer> brokerIds = List.copyOf(logs.keySet());
    if (!hasLeader && !missingIds.isEmpty()) {
      EntryPosition lastEntry =
          logs.values().stream()
              .map(LogState::lastEntry)
              .max(Comparator.naturalOrder())
              .orElseThrow();
      List<Integer> survivorIds =
          logs.entrySet().stream()
              .filter(log -> log.getValue().lastEntry().equals(lastEntry))
              .map(Map.Entry::getKey)
              .toList();
      Recovery recovery = new Recovery(newTerm, lastEntry, survivorIds, placement.recovery());
      return Optional.of(new Step(placement.group(), recovery, brokerIds, missingIds));
    }
    if (hasLeader && highestEpoch > term) {
      // Replicas that have passed their guards lose no protection when only their term rises.
      List<Integer> caughtUpIds =
          brokerIds.stream()
              .filter(
                  id ->
                      Objects.requireNonNull(reports.get(id))
                          .findReplica(placement.group())
                          .orElseThrow()
                          .isCaughtUp())
              .toList();
      return Optional.of(
          new Step(
              placement.group(),
              new Recovery(newTerm, EntryPosition.NONE, caughtUpIds, null),
              caughtUpIds,
              List.of()));
    }
    return Optional.empty();
  }

  /** Returns the brokers for which the rejoin guards wait. */
  private static Set<Integer> collectVoterIds(
      Topology.Placement placement, Map<Integer, BrokerReport> reports) {
    Set<Integer> voterIds = new TreeSet<>(placement.replicaIds());
    reports.values().stream()
        .flatMap(report -> report.findReplica(placement.group()).map(ReplicaReport::log).stream())
        .max(Comparator.comparing(LogState::lastEntry))
        .ifPresent(newest -> voterIds.addAll(newest.memberIds()));
    return voterIds;
  }
}
