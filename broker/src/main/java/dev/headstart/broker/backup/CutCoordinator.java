package dev.headstart.broker.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.headstart.broker.backup.BackupMethods.Part;
import dev.headstart.broker.cluster.topology.BackupLanes;
import dev.headstart.broker.cluster.topology.Lane;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.broker.http.ApiException;
import dev.headstart.core.membership.LaneStatus;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Captures the state of all groups at one instant.
 *
 * <p>Every leader stops applying entries, and captures its state. Once all have stopped, all
 * resume, and confirm with a majority that they still lead. A client learns of an entry only after
 * a leader has applied it, so whatever a captured entry depends on was applied before that instant,
 * and is captured too. That includes the chunk behind a reference, and the expiry behind a release.
 * Thread-safe; no method blocks.
 */
record CutCoordinator(BackupCalls calls, LongSupplier clusterTimeMs) {
  /** Fails, and may be repeated, if a leader changes or is paused for {@code pauseTimeoutMs}. */
  CompletableFuture<BackupCut> takeCut(long pauseTimeoutMs) {
    Topology topology = calls.getTopology();
    if (!topology.restore().isServing()) {
      throw new ApiException(409, "a restore of this cluster is incomplete; repeat it first");
    }
    UUID id = UUID.randomUUID();
    long timeMs = clusterTimeMs.getAsLong();
    Map<Part, Integer> leaderIds = new LinkedHashMap<>();
    topology.placements().stream()
        .map(Topology.Placement::group)
        .forEach(group -> leaderIds.put(new Part(id, group), calls.getLeaderId(group)));
    List<Integer> knownLanes =
        topology.lanes().stream()
            .filter(lane -> lane.status() != LaneStatus.PROPOSED)
            .map(Lane::id)
            .toList();
    return pauseLeaders(leaderIds, knownLanes, pauseTimeoutMs)
        .thenCompose(paused -> resumeLeaders(leaderIds))
        .thenApply(
            groups -> {
              if (!calls.getTopology().restore().equals(topology.restore())) {
                throw ApiException.ofUnavailable("a restore of this cluster has begun");
              }
              return new BackupCut(
                  id,
                  topology.clusterId(),
                  topology.restore().sourceClusterId(),
                  calls.getTopology().version().required(),
                  timeMs,
                  topology.getShardCount(),
                  BackupLanes.describeLanes(topology),
                  groups);
            })
        .whenComplete(
            (cut, failure) -> {
              if (failure != null) {
                calls.rpc().broadcast(BackupMethods.CLOSE_BACKUP, id);
              }
            });
  }

  /** Fails with the first call that does, so that the other leaders resume early. */
  private CompletableFuture<?> pauseLeaders(
      Map<Part, Integer> leaderIds, List<Integer> knownLanes, long timeoutMs) {
    CompletableFuture<Boolean> firstFailure = new CompletableFuture<>();
    Stream<CompletableFuture<Boolean>> pauses =
        leaderIds.entrySet().stream()
            .map(
                leader ->
                    calls
                        .callBroker(
                            leader.getValue(),
                            BackupMethods.PAUSE_LEADER,
                            new BackupMethods.PauseRequest(leader.getKey(), knownLanes, timeoutMs))
                        .whenComplete(
                            (paused, failure) -> {
                              if (failure != null) {
                                firstFailure.completeExceptionally(failure);
                              }
                            }));
    return CompletableFuture.anyOf(firstFailure, BackupCalls.collectResults(pauses))
        .orTimeout(timeoutMs, MILLISECONDS);
  }

  private CompletableFuture<List<BackupCut.Group>> resumeLeaders(Map<Part, Integer> leaderIds) {
    return BackupCalls.collectResults(
        leaderIds.entrySet().stream()
            .map(
                leader ->
                    calls
                        .callBroker(leader.getValue(), BackupMethods.RESUME_LEADER, leader.getKey())
                        .thenApply(
                            manifest ->
                                new BackupCut.Group(
                                    leader.getKey().group().toString(),
                                    leader.getValue(),
                                    manifest))));
  }
}
