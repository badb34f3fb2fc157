package dev.headstart.cli.backup;

import dev.headstart.broker.backup.BackupCut;
import dev.headstart.broker.backup.RestorePlan;
import dev.headstart.broker.control.SavedSettings;
import dev.headstart.cli.backup.BackupDirectory.GroupFile;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.RequestRejectedException;
import dev.headstart.client.Role;
import dev.headstart.core.Json;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.snapshot.SnapshotManifest.StoredFile;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Loads a verified backup into an empty cluster. Every step may be repeated. */
final class RestoreUpload {
  static final int THREAD_COUNT = 8;

  /** Covers a broker's verification and fsync of the largest file. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(25);

  /** Another attempt is needed only if a replica moves or loses its disk during an upload. */
  private static final int MAX_UPLOAD_ATTEMPTS = 5;

  private static final int MIN_CHUNK_BYTES = 4096;

  private final AtomicInteger chunkBytes = new AtomicInteger();
  private final HeadstartClient client;
  private final BackupDirectory directory;
  private final BackupCut cut;

  RestoreUpload(HeadstartClient client, BackupDirectory directory, BackupCut cut) {
    this.client = client;
    this.directory = directory;
    this.cut = cut;
  }

  /** {@code files} are all files of the backup, including the groups' manifests. */
  void restoreBackup(SavedSettings settings, List<GroupFile> files) throws IOException {
    System.err.println("Preparing the cluster");
    RestorePlan plan =
        new RestorePlan(
            cut.clusterId(), cut.protocolVersion(), cut.shardCount(), cut.lanes(), settings);
    chunkBytes.set(
        Json.decode(sendRequest("PUT", "", Json.encode(plan)), RestorePlan.Acceptance.class)
            .maxChunkBytes());
    List<String> pendingGroups =
        installGroups(
            cut.groups().stream()
                .map(BackupCut.Group::name)
                .filter(name -> !name.equals(GroupId.CONTROL.toString()))
                .toList());
    for (int attempt = 0; !pendingGroups.isEmpty(); attempt++) {
      if (attempt == MAX_UPLOAD_ATTEMPTS) {
        throw new IOException(
            "the replicas of " + pendingGroups + " lack files after " + attempt + " uploads");
      }
      uploadFiles(selectFiles(files, pendingGroups));
      System.err.println("Loading the shards");
      pendingGroups = installGroups(pendingGroups);
    }
    var unused = runStep("POST", "/finish", null);
  }

  private static List<GroupFile> selectFiles(List<GroupFile> files, List<String> groups) {
    return files.stream().filter(entry -> groups.contains(entry.group())).toList();
  }

  /** Returns the groups whose replicas lack files. */
  private List<String> installGroups(List<String> groups) throws IOException {
    List<String> incomplete = new CopyOnWriteArrayList<>();
    ParallelTasks.runTasks(
        groups,
        groups.size(),
        group -> {
          if (!runStep("POST", "/groups/" + group, null)) {
            incomplete.add(group);
          }
        });
    return incomplete;
  }

  private void uploadFiles(List<GroupFile> files) throws IOException {
    try (TransferProgress progress = new TransferProgress("Uploading", files)) {
      ParallelTasks.runTasks(files, THREAD_COUNT, entry -> uploadFile(entry, progress));
    }
  }

  /** The group's installation finds a file that has stayed incomplete. */
  private void uploadFile(GroupFile entry, TransferProgress progress) throws IOException {
    StoredFile file = entry.file();
    String target = "/groups/" + entry.group() + "/files/" + file.name();
    byte[] summary =
        Json.encode(Map.of("length_bytes", file.lengthBytes(), "checksum", file.checksum()));
    if (runStep("POST", target, summary)) {
      progress.addBytes(file.lengthBytes());
      return;
    }
    try (RandomAccessFile input = new RandomAccessFile(directory.getPath(entry).toFile(), "r")) {
      long offsetBytes = 0;
      do {
        byte[] chunk = new byte[(int) Math.min(chunkBytes.get(), file.lengthBytes() - offsetBytes)];
        input.seek(offsetBytes);
        input.readFully(chunk);
        if (tryUploadChunk(target + "?offset=" + offsetBytes, chunk)) {
          offsetBytes += chunk.length;
          progress.addBytes(chunk.length);
        }
      } while (offsetBytes < file.lengthBytes());
    }
    var unused = runStep("POST", target, summary);
  }

  /** Returns false, and lowers {@link #chunkBytes}, if a proxy or a broker has a lower limit. */
  private boolean tryUploadChunk(String target, byte[] chunk) throws IOException {
    try {
      var unused = runStep("PUT", target, chunk);
      return true;
    } catch (RequestRejectedException e) {
      if (e.getStatus() != 413 || chunk.length <= MIN_CHUNK_BYTES) {
        throw e;
      }
      chunkBytes.accumulateAndGet(chunk.length / 2, Math::min);
      return false;
    }
  }

  private boolean runStep(String method, String suffix, byte @Nullable [] body) throws IOException {
    return Json.decode(sendRequest(method, suffix, body), RestorePlan.StepResult.class).complete();
  }

  private byte[] sendRequest(String method, String suffix, byte @Nullable [] body)
      throws IOException {
    return client.requestJson(
        Role.ADMIN, method, "/v1/admin/restores/" + cut.id() + suffix, body, ATTEMPT_TIMEOUT);
  }
}
