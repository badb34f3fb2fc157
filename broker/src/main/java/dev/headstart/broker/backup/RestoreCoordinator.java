package dev.headstart.broker.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.broker.backup.BackupMethods.Part;
import dev.headstart.broker.backup.BackupMethods.Progress;
import dev.headstart.broker.cluster.topology.BackupLanes;
import dev.headstart.broker.cluster.topology.InitialPlacement;
import dev.headstart.broker.cluster.topology.Lane;
import dev.headstart.broker.cluster.topology.RestoreState;
import dev.headstart.broker.cluster.topology.RestoreState.Phase;
import dev.headstart.broker.cluster.topology.Site;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.broker.control.SavedSettings;
import dev.headstart.broker.http.ApiException;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.membership.LaneStatus;
import dev.headstart.core.version.VersionRange;
import dev.headstart.replication.GroupId;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The steps of a restore. It keeps no state: each step reads the {@link RestoreState}, and fails
 * with 503 while it waits, so any broker continues what another has begun. No phase is left before
 * every broker has saved it. Thread-safe; no method blocks.
 */
record RestoreCoordinator(
    RestoreCalls calls,
    HeadstartConfig config,
    BiFunction<SavedSettings, Boolean, CompletableFuture<?>> restoreSettings,
    Function<Long, CompletableFuture<Void>> commitGap) {

  /** Completes once no broker serves messages, and the cluster has the backup's shard count. */
  CompletableFuture<?> beginRestore(UUID backupId, RestorePlan plan) {
    checkPlan(plan);
    RestoreState state = getState();
    // Before the first change, this also shows that every broker is reachable.
    return calls
        .callAllBrokers(BackupMethods.CONFIRM_RESTORE, state)
        .thenCompose(
            confirmed ->
                isLoading(state, backupId)
                    ? restoreSettings
                        .apply(plan.settings(), state.replacesIncomplete())
                        .thenApply(applied -> true)
                    : chooseNextState(state, backupId, plan)
                        .thenCompose(next -> changeState(state, next))
                        .thenApply(
                            changed -> {
                              throw ApiException.ofUnavailable("the restore is being prepared");
                            }));
  }

  /**
   * Returns false if a replica lacks a file, and true once all replicas have the backup's state.
   */
  CompletableFuture<Boolean> installGroup(Part part) {
    requireLoading(part.backupId());
    return advanceInstallation(part);
  }

  private CompletableFuture<Boolean> advanceInstallation(Part part) {
    requireUnretired(part.group());
    return calls
        .callReplicas(part.group(), BackupMethods.READ_PROGRESS, part)
        .thenCompose(
            replicas -> {
              if (replicas.stream().allMatch(Progress.INSTALLED::equals)) {
                return completedFuture(true);
              } else if (replicas.contains(Progress.INSTALLED)) {
                throw createPendingError(part);
              } else if (replicas.contains(Progress.INCOMPLETE)) {
                return completedFuture(false);
              }
              return calls
                  .callBroker(calls.getLeaderId(part.group()), BackupMethods.INSTALL_BACKUP, part)
                  .thenApply(
                      started -> {
                        throw createPendingError(part);
                      });
            });
  }

  /** Completes once every broker serves the restored state. */
  CompletableFuture<?> finishRestore(UUID backupId) {
    RestoreState state = getState();
    if (isRestored(state, backupId)) {
      return calls.callAllBrokers(BackupMethods.CONFIRM_RESTORE, state);
    }
    // The state is read once, because another broker may finish the restore meanwhile.
    requireLoading(state, backupId);
    return BackupCalls.collectResults(
            calls.listDataGroups().stream()
                .map(group -> advanceInstallation(new Part(backupId, group))))
        .thenCompose(
            installed -> {
              if (installed.contains(false)) {
                throw new ApiException(409, "not every group of the backup has been uploaded");
              }
              return commitGap.apply(calls.getTopology().findRestoreLossId().orElseThrow());
            })
        .thenCompose(committed -> changeState(state, state.enterPhase(Phase.SERVING)))
        .thenApply(
            changed -> {
              throw ApiException.ofUnavailable("the brokers are resuming");
            });
  }

  void requireLoading(UUID backupId) {
    requireLoading(getState(), backupId);
  }

  private static void requireLoading(RestoreState state, UUID backupId) {
    if (isRestored(state, backupId)) {
      throw new ApiException(409, "another command has completed the restore of this backup");
    } else if (!isLoading(state, backupId)) {
      throw new ApiException(
          409, "backup " + backupId + " is not being restored; another restore may have begun");
    }
  }

  static boolean isLoading(RestoreState state, UUID backupId) {
    return state.phase() == Phase.LOADING && state.backupId().equals(backupId.toString());
  }

  private static boolean isRestored(RestoreState state, UUID backupId) {
    return state.isServing() && state.backupId().equals(backupId.toString());
  }

  private void checkPlan(RestorePlan plan) {
    if (config.cluster().shadow()) {
      throw new ApiException(409, "a shadow cluster stores no messages");
    }
    if (plan.protocolVersion() > VersionRange.getSupported().max()) {
      throw new ApiException(409, "the backup is from a later release than this cluster's");
    }
    int clusterVersion = calls.getTopology().version().getWrittenVersion();
    if (plan.protocolVersion() > clusterVersion) {
      throw new ApiException(
          409,
          "the backup has version %d, and this cluster %d. Run 'headstart upgrade finalize' first"
              .formatted(plan.protocolVersion(), clusterVersion));
    }
    var unused = config.with("cluster.shards", Integer.toString(plan.shardCount()));
    plan.lanes().ids().forEach(id -> requireUnretired(GroupId.ofLane(id)));
  }

  private void requireUnretired(GroupId group) {
    if (calls.getTopology().isRetired(group)) {
      throw new ApiException(
          409,
          "the backup has "
              + group
              + ", which this cluster has retired. Restore to brokers with empty data directories");
    }
  }

  /** The messages are counted twice, because clients can write until the first phase is saved. */
  private CompletableFuture<RestoreState> chooseNextState(
      RestoreState state, UUID backupId, RestorePlan plan) {
    RestoreState loading =
        new RestoreState(
            state.version() + 1,
            Phase.LOADING,
            plan.shardCount(),
            backupId.toString(),
            plan.clusterId(),
            state.phase() == Phase.LOADING,
            plan.lanes());
    if (state.phase() == Phase.LOADING) {
      return completedFuture(loading);
    }
    return countMessages()
        .thenApply(
            count -> {
              if (count == 0) {
                return state.isServing() ? state.enterPhase(Phase.CHECKING) : loading;
              } else if (!state.isServing()) {
                return state.enterPhase(Phase.SERVING);
              }
              throw new ApiException(
                  409,
                  "the cluster is not empty: it has saved %d messages%s. Restore to brokers with empty data directories"
                      .formatted(
                          count,
                          state.backupId().equals(backupId.toString())
                              ? ", and this backup is already restored"
                              : ""));
            });
  }

  private CompletableFuture<Long> countMessages() {
    return BackupCalls.collectResults(
            IntStream.range(0, calls.getTopology().getShardCount())
                .mapToObj(GroupId::ofShard)
                .map(
                    shard ->
                        calls.callBroker(
                            calls.getLeaderId(shard), BackupMethods.COUNT_MESSAGES, shard)))
        .thenApply(counts -> counts.stream().mapToLong(Long::longValue).sum());
  }

  private CompletableFuture<Boolean> changeState(RestoreState current, RestoreState next) {
    Topology topology = calls.getTopology();
    Topology changed = topology.withRestore(next, placeAddedShards(topology, next));
    if (next.phase() == Phase.LOADING) {
      changed = addLanes(changed, next);
    } else if (current.phase() == Phase.LOADING) {
      changed = retireOmittedLanes(changed, next.lanes());
    }
    return calls.changeRestore(current, changed);
  }

  /** References name their lanes, so each keeps its id. The cluster later seals those in excess. */
  private Topology addLanes(Topology topology, RestoreState next) {
    Topology changed = topology;
    for (int id : next.lanes().ids()) {
      GroupId group = GroupId.ofLane(id);
      // Another broker may have activated a proposed lane, so its replicas stay as they are.
      List<Integer> replicaIds =
          topology
              .findLane(group)
              .map(Lane::firstReplicaIds)
              .orElseGet(
                  () ->
                      InitialPlacement.placeGroups(
                              listSites(topology),
                              topology.getReplicaCount(),
                              next.shardCount(),
                              id + 1)
                          .get(next.shardCount() + id + 1)
                          .replicaIds());
      changed = changed.withLane(new Lane(id, LaneStatus.ACTIVE, replicaIds));
    }
    return changed;
  }

  /** The restored shards have closed these ids. */
  private static Topology retireOmittedLanes(Topology topology, BackupLanes lanes) {
    Topology changed = topology;
    for (int id = 0; id < lanes.idLimit(); id++) {
      if (!lanes.ids().contains(id)) {
        changed = changed.withLane(new Lane(id, LaneStatus.RETIRED, List.of()));
      }
    }
    return changed;
  }

  private List<Topology.Placement> placeAddedShards(Topology topology, RestoreState next) {
    if (next.shardCount() <= topology.getShardCount()) {
      return List.of();
    }
    return InitialPlacement.placeGroups(
            listSites(topology), topology.getReplicaCount(), next.shardCount(), 0)
        .stream()
        .filter(placement -> placement.group().index() >= topology.getShardCount())
        .toList();
  }

  private Map<Integer, Site> listSites(Topology topology) {
    Map<Integer, Site> sites = new TreeMap<>();
    for (Topology.Member member : topology.members()) {
      int id = member.address().id();
      if (member.state() == Topology.MemberState.ACTIVE) {
        sites.put(
            id,
            calls
                .findSite(id)
                .orElseThrow(() -> ApiException.ofUnavailable("broker " + id + " is unreachable")));
      }
    }
    return sites;
  }

  private RestoreState getState() {
    return calls.getTopology().restore();
  }

  private static ApiException createPendingError(Part part) {
    return ApiException.ofUnavailable(
        "the replicas of " + part.group() + " are loading the backup");
  }
}
