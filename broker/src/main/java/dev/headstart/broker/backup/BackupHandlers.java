package dev.headstart.broker.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.headstart.broker.backup.BackupMethods.Part;
import dev.headstart.broker.backup.BackupMethods.Progress;
import dev.headstart.broker.cluster.ClusterService;
import dev.headstart.broker.cluster.topology.RestoreState;
import dev.headstart.broker.rpc.PeerRpc;
import dev.headstart.broker.shard.ShardStatistics;
import dev.headstart.core.InvalidInputException;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.NotLeaderException;
import dev.headstart.replication.ratis.RaftNode;
import dev.headstart.replication.ratis.RestoreEntry;
import dev.headstart.replication.replica.Replica;
import dev.headstart.replication.snapshot.UploadedBackups;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** Serves {@link BackupMethods} from this broker's replicas. Thread-safe; no method blocks. */
record BackupHandlers(
    ClusterService cluster,
    RestoreGate gate,
    Supplier<List<ShardStatistics>> ledShards,
    IntFunction<List<Integer>> neededLanes,
    Executor diskExecutor) {

  private interface DiskTask<T> {
    T runTask() throws IOException;
  }

  void registerHandlers(PeerRpc rpc) {
    rpc.registerHandler(BackupMethods.PAUSE_LEADER, (sender, request) -> pauseLeader(request));
    rpc.registerHandler(
        BackupMethods.RESUME_LEADER,
        (sender, part) ->
            getReplica(part.group()).getExports().resumeLeader(part.backupId(), diskExecutor));
    rpc.registerHandler(BackupMethods.READ_CHUNK, (sender, request) -> readChunk(request));
    rpc.registerReceiver(
        BackupMethods.RENEW_BACKUP,
        id -> listReplicas().forEach(replica -> replica.getExports().renewExport(id)));
    rpc.registerReceiver(
        BackupMethods.CLOSE_BACKUP,
        id -> listReplicas().forEach(replica -> replica.getExports().closeExport(id)));

    rpc.registerHandler(BackupMethods.CONFIRM_RESTORE, (sender, state) -> confirmRestore(state));
    rpc.registerHandler(BackupMethods.COUNT_MESSAGES, (sender, shard) -> countMessages(shard));
    rpc.registerHandler(BackupMethods.WRITE_CHUNK, (sender, request) -> writeChunk(request));
    rpc.registerHandler(
        BackupMethods.COMPLETE_FILE,
        (sender, request) ->
            submitDiskTask(
                () ->
                    getUploads(request.part())
                        .completeFile(request.part().backupId(), request.file())));
    rpc.registerHandler(BackupMethods.READ_PROGRESS, (sender, part) -> readProgress(part));
    rpc.registerHandler(BackupMethods.INSTALL_BACKUP, (sender, part) -> installBackup(part));
  }

  private CompletableFuture<Boolean> pauseLeader(BackupMethods.PauseRequest request) {
    Part part = request.part();
    return getReplica(part.group())
        .getExports()
        .pauseLeader(part.backupId(), getNode(part.group()), Duration.ofMillis(request.timeoutMs()))
        .thenApply(
            paused -> {
              if (part.group().kind() == GroupId.Kind.SHARD
                  && !request.knownLanes().containsAll(neededLanes.apply(part.group().index()))) {
                throw new IllegalStateException("a lane has just been added");
              }
              return true;
            });
  }

  private CompletableFuture<byte[]> readChunk(BackupMethods.ReadRequest request) {
    Part part = request.part();
    CompletableFuture<Void> repair =
        request.repairsFirst()
            ? getNode(part.group()).repairFile(request.name())
            : CompletableFuture.allOf();
    return repair.thenCompose(
        repaired ->
            submitDiskTask(
                () ->
                    getReplica(part.group())
                        .getExports()
                        .readChunk(
                            part.backupId(),
                            request.name(),
                            request.offsetBytes(),
                            request.lengthBytes())));
  }

  private CompletableFuture<Boolean> confirmRestore(RestoreState state) {
    if (cluster
        .getView()
        .findSavedTopology()
        .filter(saved -> saved.restore().equals(state))
        .isEmpty()) {
      return failedFuture(new IOException("it has not saved the restore's latest step"));
    }
    return switch (state.phase()) {
      case CHECKING -> gate.endOpenRequests(state.version());
      case LOADING -> completedFuture(true);
      case SERVING -> submitDiskTask(this::deleteUploads);
    };
  }

  /** An interrupted restore of another backup leaves its files. */
  private boolean deleteUploads() throws IOException {
    for (Replica replica : listReplicas()) {
      if (gate.isOpen()) {
        replica.getUploads().deleteAllBackups();
      }
    }
    return true;
  }

  private CompletableFuture<Long> countMessages(GroupId shard) {
    return getNode(shard)
        .awaitReadBarrier(BackupCalls.TIMEOUT)
        .thenApply(
            applied ->
                ledShards.get().stream()
                    .filter(led -> led.shard() == shard.index())
                    .findAny()
                    .orElseThrow(() -> new NotLeaderException(shard))
                    .admittedCount());
  }

  private CompletableFuture<Boolean> writeChunk(BackupMethods.WriteRequest request) {
    if (cluster.getView().isOwnDiskFull()) {
      throw new InvalidInputException(
          "its disk has less than storage.min_free_disk left. Add space, and repeat the restore");
    }
    return submitDiskTask(
        () -> {
          getUploads(request.part())
              .writeChunk(
                  request.part().backupId(),
                  request.name(),
                  request.offsetBytes(),
                  request.chunk().duplicate());
          return true;
        });
  }

  private CompletableFuture<Progress> readProgress(Part part) {
    Replica replica = getReplica(part.group());
    return submitDiskTask(
        () -> {
          // In this order, because the upload is deleted before the new snapshot is loaded.
          boolean isUploaded = replica.getUploads().findCompleteBackup(part.backupId()).isPresent();
          if (!getNode(part.group()).isCaughtUp()) {
            throw new IOException("its replica of " + part.group() + " is not caught up");
          }
          if (replica
              .getSnapshots()
              .findBackupId()
              .equals(Optional.of(part.backupId().toString()))) {
            return Progress.INSTALLED;
          }
          return isUploaded ? Progress.UPLOADED : Progress.INCOMPLETE;
        });
  }

  /** The append never succeeds, because applying its entry restarts the node. */
  private CompletableFuture<Boolean> installBackup(Part part) {
    return readProgress(part)
        .thenApply(
            progress -> {
              if (progress == Progress.UPLOADED && gate.isLoading(part.backupId())) {
                var unused =
                    getNode(part.group())
                        .append(RestoreEntry.encodeEntry(part.backupId()), BackupCalls.TIMEOUT);
              }
              return true;
            });
  }

  private UploadedBackups getUploads(Part part) throws IOException {
    if (!gate.isLoading(part.backupId())) {
      throw new IOException("it is not restoring backup " + part.backupId());
    }
    return getReplica(part.group()).getUploads();
  }

  private List<Replica> listReplicas() {
    return cluster.getView().findTopology().stream()
        .flatMap(topology -> topology.placements().stream())
        .flatMap(placement -> cluster.findReplica(placement.group()).stream())
        .toList();
  }

  private Replica getReplica(GroupId group) {
    return cluster
        .findReplica(group)
        .orElseThrow(() -> new IllegalStateException("it runs no replica of " + group));
  }

  private RaftNode getNode(GroupId group) {
    return getReplica(group)
        .findNode()
        .orElseThrow(() -> new IllegalStateException("its replica of " + group + " is starting"));
  }

  private <T> CompletableFuture<T> submitDiskTask(DiskTask<T> task) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return task.runTask();
          } catch (IOException e) {
            throw new CompletionException(e);
          }
        },
        diskExecutor);
  }
}
