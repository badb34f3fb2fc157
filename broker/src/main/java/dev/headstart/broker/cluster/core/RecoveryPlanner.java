package dev.headstart.broker.cluster.core;

import static java.util.Objects.requireNonNull;

import dev.headstart.broker.cluster.disk.DiskReport;
import dev.headstart.broker.cluster.topology.Recovery;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.core.InvalidInputException;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.LogState;
import dev.headstart.replication.replica.ReplicaReport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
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
   * Returns a step for each group that needs one.
   *
   * @throws InvalidInputException if some group has too few running replicas to continue with, or
   *     would become empty although {@code scope} does not name it
   * @throws IOException if a plan would omit the log of a broker that is not lost
   */
  static List<RecoveryStep> planRecovery(
      ClusterView view, long recoveryId, long wallClockMs, RecoveryScope scope) throws IOException {
    List<RecoveryStep> steps = new ArrayList<>();
    for (Topology.Placement placement : requireNonNull(view.topology).placements()) {
      if (scope.doubtfulGroups() == null || scope.doubtfulGroups().contains(placement.group())) {
        planGroup(view, placement, recoveryId, wallClockMs, scope).ifPresent(steps::add);
      }
    }
    checkEmptyGroups(view.topology, steps, scope.emptyGroups());
    return steps;
  }

  /** A group that has never had a leader has nothing to lose. */
  private static void checkEmptyGroups(
      Topology topology, List<RecoveryStep> steps, Set<String> acceptedNames) {
    List<String> names =
        steps.stream()
            .filter(step -> !step.missingIds().isEmpty())
            .filter(step -> step.recovery().lastEntry().equals(EntryPosition.NONE))
            .filter(step -> topology.getPlacement(step.group()).getHighestTerm() > 0)
            .map(step -> step.group().toString())
            .toList();
    if (!acceptedNames.containsAll(names)) {
      throw new InvalidInputException(
          "no running replica holds any data of %s, so the recovery would leave each of these groups empty, and nothing was changed. Start a broker with a disk that holds their data, or give all of it up with --accept-empty-groups %s (over HTTP, the field \"accept_empty_groups\")"
              .formatted(String.join(", ", names), String.join(",", names)));
    }
  }

  private static Optional<RecoveryStep> planGroup(
      ClusterView view,
      Topology.Placement placement,
      long recoveryId,
      long wallClockMs,
      RecoveryScope scope)
      throws IOException {
    GroupId group = placement.group();
    Map<Integer, ReplicaReport> replicas = view.collectReplicas(group);
    replicas.values().removeIf(replica -> replica.log() == null);
    // These are the brokers for which the rejoin guards wait.
    Set<Integer> voterIds = new TreeSet<>(placement.replicaIds());
    Optional<LogState> newestLog = findNewestLog(replicas);
    newestLog.ifPresent(log -> voterIds.addAll(log.memberIds()));
    replicas.keySet().retainAll(voterIds);
    boolean hasLeader =
        replicas.values().stream().anyMatch(replica -> replica.leader() && replica.isCaughtUp());
    List<Integer> omittedIds = voterIds.stream().filter(id -> !replicas.containsKey(id)).toList();
    if (!hasLeader) {
      checkOmittedBrokers(view, group, omittedIds, scope.lostIds());
    }
    checkMajority(view, placement, voterIds, replicas.keySet(), hasLeader);
    if (!hasLeader) {
      for (List<Integer> electorIds : newestLog.orElseThrow().voterSets()) {
        checkElectors(view, group, electorIds, replicas.keySet());
      }
    }
    if (!omittedIds.isEmpty() && replicas.values().stream().noneMatch(RecoveryPlanner::holdsData)) {
      throw new InvalidInputException(
          "the running replicas of %s, on brokers %s, have lost their disks, so only brokers %s can hold its data; start those, with an empty data directory if theirs is lost too, then recover again"
              .formatted(group, replicas.keySet(), omittedIds));
    }

    DiskCensus census = takeCensus(view, placement, replicas);
    boolean isAutomatic = scope.doubtfulGroups() != null;
    if (isAutomatic && (hasLeader || census.getVerdict() != DiskCensus.Verdict.DOUBTFUL)) {
      return Optional.empty();
    }
    long term =
        Math.max(
            census.getLatestCommit().term(),
            replicas.values().stream().mapToLong(ReplicaReport::getTerm).max().orElseThrow());
    long highestEpoch = group.equals(GroupId.CONTROL) ? findHighestEpoch(view) : 0;
    List<Integer> missingIds = new ArrayList<>();
    if (hasLeader) {
      // Replicas that have passed their guards lose no protection when only their term rises.
      replicas.values().removeIf(replica -> !replica.isCaughtUp());
    } else {
      Collection<Integer> suspectIds =
          census.getVerdict() == DiskCensus.Verdict.INTACT
              ? census.getLostIds()
              : census.listSuspectIds();
      voterIds.stream()
          .filter(
              id ->
                  !replicas.containsKey(id)
                      || suspectIds.contains(id)
                      || (census.lacksCommit() && omittedIds.isEmpty() && suspectIds.isEmpty()))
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
            Recovery.chooseTerm(
                Math.max(Math.max(term, highestEpoch), placement.getHighestTerm()), wallClockMs),
            hasLeader ? EntryPosition.NONE : findNewestLog(replicas).orElseThrow().lastEntry(),
            isAutomatic ? Recovery.Origin.COPIED_DISKS : Recovery.Origin.OPERATOR);
    return Optional.of(new RecoveryStep(group, recovery, runIds, missingIds));
  }

  private static DiskCensus takeCensus(
      ClusterView view, Topology.Placement placement, Map<Integer, ReplicaReport> replicas) {
    DiskCensus census = new DiskCensus(placement, findNewestLog(replicas).orElseThrow());
    replicas.forEach(
        (id, replica) -> {
          DiskReport.ReplicaDisk disk =
              requireNonNull(view.peers.get(id)).response().disk().getReplica(placement.group());
          census.addDisk(id, requireNonNull(replica.log()), disk.status());
          census.addCommit(disk.latestCommit());
        });
    return census;
  }

  private static void checkOmittedBrokers(
      ClusterView view, GroupId group, List<Integer> omittedIds, Set<Integer> lostIds)
      throws IOException {
    for (int brokerId : omittedIds) {
      if (view.isReachable(brokerId)) {
        throw new IOException(
            "broker %d has not opened its log of %s (%s); wait for it, or stop it if its disk is lost, then recover again"
                .formatted(
                    brokerId,
                    group,
                    view.findReplica(brokerId, group)
                        .map(ReplicaReport::problem)
                        .orElse("starting")));
      }
      if (!lostIds.contains(brokerId)) {
        throw new IOException(
            "broker %d holds a replica of %s and is unreachable, but the lost brokers are %s; start it, then recover again"
                .formatted(brokerId, group, new TreeSet<>(lostIds)));
      }
    }
  }

  private static boolean holdsData(ReplicaReport replica) {
    return replica.isInitialized() && !replica.getLastEntry().equals(EntryPosition.NONE);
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
    checkMachines(view, placement.group(), runningIds, majority);
  }

  /** During a resize, the newest log can require a majority of three of the five voters. */
  private static void checkElectors(
      ClusterView view, GroupId group, List<Integer> electorIds, Set<Integer> runningIds) {
    List<Integer> runningElectorIds = electorIds.stream().filter(runningIds::contains).toList();
    int majority = electorIds.size() / 2 + 1;
    if (runningElectorIds.size() < majority) {
      throw new InvalidInputException(
          "an election of %s needs a majority of brokers %s, of which only %s run; start a broker with a lost broker's id and an empty data directory, then recover again"
              .formatted(group, electorIds, runningElectorIds));
    }
    checkMachines(view, group, runningElectorIds, majority);
  }

  private static void checkMachines(
      ClusterView view, GroupId group, Collection<Integer> runningIds, int majority) {
    if (view.countMachines(runningIds) < majority) {
      throw new InvalidInputException(
          "the running replicas of %s, on brokers %s, share one machine; start one on another machine, then recover again"
              .formatted(group, runningIds));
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
