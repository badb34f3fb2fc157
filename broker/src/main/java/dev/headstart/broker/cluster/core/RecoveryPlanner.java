package dev.headstart.broker.cluster.core;

import static java.util.Objects.requireNonNull;

import dev.headstart.broker.cluster.topology.Recovery;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.core.InvalidInputException;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.LogState;
import dev.headstart.replication.replica.ReplicaReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Decides which groups {@code recover --accept-data-loss} restarts, and from which log. Pure. */
final class RecoveryPlanner {
  private RecoveryPlanner() {}

  /**
   * Throws {@link InvalidInputException} if some group has no running majority to continue with.
   */
  static List<RecoveryStep> planRecovery(ClusterView view, long recoveryId) {
    return requireNonNull(view.topology).placements().stream()
        .flatMap(placement -> planGroup(view, placement, recoveryId).stream())
        .toList();
  }

  private static Optional<RecoveryStep> planGroup(
      ClusterView view, Topology.Placement placement, long recoveryId) {
    GroupId group = placement.group();
    Map<Integer, ReplicaReport> replicas = view.collectReplicas(group);
    replicas.values().removeIf(replica -> replica.log() == null);
    // These are the brokers for which the rejoin guards wait.
    Set<Integer> voterIds = new TreeSet<>(placement.replicaIds());
    findNewestLog(replicas).ifPresent(newest -> voterIds.addAll(newest.memberIds()));
    replicas.keySet().retainAll(voterIds);
    boolean hasLeader =
        replicas.values().stream().anyMatch(replica -> replica.leader() && replica.isCaughtUp());
    checkMajority(view, placement, voterIds, replicas.keySet(), hasLeader);

    long term = replicas.values().stream().mapToLong(ReplicaReport::getTerm).max().orElseThrow();
    long highestEpoch = group.equals(GroupId.CONTROL) ? findHighestEpoch(view) : 0;
    List<Integer> missingIds = new ArrayList<>();
    if (hasLeader) {
      // Replicas that have passed their guards lose no protection when only their term rises.
      replicas.values().removeIf(replica -> !replica.isCaughtUp());
    } else {
      voterIds.stream()
          .filter(id -> !replicas.containsKey(id) || !replicas.get(id).isInitialized())
          .forEach(missingIds::add);
    }
    if (hasLeader ? highestEpoch <= term : missingIds.isEmpty()) {
      return Optional.empty();
    }
    Map<Integer, Long> runIds = new TreeMap<>();
    replicas.forEach((id, replica) -> runIds.put(id, replica.runId()));
    Recovery recovery =
        new Recovery(
            recoveryId,
            Math.max(Math.max(term, highestEpoch), placement.getHighestTerm())
                + Recovery.TERM_MARGIN,
            hasLeader ? EntryPosition.NONE : findNewestLog(replicas).orElseThrow().lastEntry());
    return Optional.of(new RecoveryStep(group, recovery, runIds, missingIds));
  }

  private static void checkMajority(
      ClusterView view,
      Topology.Placement placement,
      Set<Integer> voterIds,
      Set<Integer> runningIds,
      boolean hasLeader) {
    // During a move, a restarted outgoing or incoming replica does not vote, so all must run.
    boolean isMoving = voterIds.size() > placement.replicaIds().size();
    int majority = placement.replicaIds().size() / 2 + 1;
    if (runningIds.size() < (isMoving && !hasLeader ? voterIds.size() : majority)) {
      throw new InvalidInputException(
          "%s has replicas on brokers %s, of which only %s run; start a broker with a lost broker's id and an empty data directory, then recover again"
              .formatted(placement.group(), voterIds, runningIds));
    }
    if (view.countMachines(runningIds) < majority) {
      throw new InvalidInputException(
          "the running replicas of %s, on brokers %s, share one machine; start one on another machine, then recover again"
              .formatted(placement.group(), runningIds));
    }
  }

  private static Optional<LogState> findNewestLog(Map<Integer, ReplicaReport> replicas) {
    return replicas.values().stream()
        .max(Comparator.comparing(ReplicaReport::getLastEntry))
        .map(ReplicaReport::log);
  }

  private static long findHighestEpoch(ClusterView view) {
    return view.peers.values().stream()
        .mapToLong(peer -> peer.response().sample().health().highestEpoch())
        .max()
        .orElse(0);
  }
}
