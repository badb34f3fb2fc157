package dev.headstart.replication.replica;

import dev.headstart.core.Json;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.FileEraser;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.ReplicaMessage;
import dev.headstart.replication.ReplicaMessage.ChunkRequest;
import dev.headstart.replication.ReplicaTransport;
import dev.headstart.replication.StateFiles;
import dev.headstart.replication.ratis.RaftLogFiles;
import dev.headstart.replication.snapshot.SnapshotStore;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Replaces a replica's log with another replica's, after an interrupted move. The copy is verified
 * first and committed by one rename, so a crash leaves one complete log. Methods block. The public
 * ones serve other replicas and are thread-safe; the others run on the replica's thread.
 */
public final class LogTransfer {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);
  private static final int CHUNK_BYTES = 1 << 20;

  private final GroupId group;
  private final ReplicaTransport transport;
  private final BooleanSupplier cancelled;

  private final Path downloadDirectory;

  private final RaftLogFiles localLog;
  private final RaftLogFiles downloadedLog;

  LogTransfer(ReplicaContext context, GroupId group, BooleanSupplier cancelled) {
    this.group = group;
    this.transport = context.transport();
    this.cancelled = cancelled;
    Path replicaDirectory = context.getDirectory(group);
    downloadDirectory = replicaDirectory.resolve("raft.download");

    localLog = new RaftLogFiles(replicaDirectory, group);
    downloadedLog = new RaftLogFiles(downloadDirectory, group);
  }

  public List<String> listSegmentNames() throws IOException {
    return localLog.listSegmentNames();
  }

  /** Returns fewer bytes than requested at the end of the segment. */
  public byte[] readChunk(ChunkRequest chunk) throws IOException {
    try (InputStream input = Files.newInputStream(localLog.resolveSegment(chunk.name()))) {
      input.skipNBytes(chunk.offsetBytes());
      return input.readNBytes(Math.min(chunk.lengthBytes(), CHUNK_BYTES));
    }
  }

  /** Copies the segments of broker {@code sourceId}. The local node can keep running. */
  void downloadLog(int sourceId) throws IOException {
    deleteDownload();
    downloadedLog.createDirectory();
    byte[] names = sendRequest(sourceId, ReplicaMessage.LIST_LOG_SEGMENTS, group);
    for (String name : Json.decode(names, String[].class)) {
      Path segment = downloadedLog.resolveSegment(name);
      try (OutputStream output = Files.newOutputStream(segment, StandardOpenOption.CREATE_NEW)) {
        int receivedBytes = CHUNK_BYTES;
        for (long offsetBytes = 0; receivedBytes == CHUNK_BYTES; offsetBytes += receivedBytes) {
          ChunkRequest request = new ChunkRequest(group, name, offsetBytes, CHUNK_BYTES);
          byte[] chunk = sendRequest(sourceId, ReplicaMessage.FETCH_LOG_CHUNK, request);
          output.write(chunk);
          receivedBytes = chunk.length;
        }
      }
      StateFiles.syncFile(segment);
    }
  }

  /**
   * Verifies, syncs, commits and installs the download. The replica keeps its own term and vote,
   * unless the new log ends in a higher term. No node may be open.
   *
   * @throws IOException unless the download is intact from the snapshot to {@code lastEntry}
   */
  void commitDownload(SnapshotStore snapshots, EntryPosition lastEntry) throws IOException {
    EntryPosition snapshot = snapshots.getPosition();
    downloadedLog.copyTermAndVote(localLog);
    downloadedLog.raiseTerm(downloadedLog.truncateAtDamage(snapshot, snapshots.readProof()).term());
    if (!downloadedLog.findEntry(lastEntry.index()).equals(Optional.of(lastEntry))) {
      throw new IOException(
          "the copy is not intact from log index " + snapshot.index() + " to " + lastEntry.index());
    }
    localLog.getStagedLog().stageLog(downloadedLog);
    installStaged();
  }

  /** Completes a committed replacement. Repeatable after a crash. No node may be open. */
  void installStaged() throws IOException {
    deleteDownload();
    localLog.getStagedLog().installLog();
  }

  void deleteDownload() throws IOException {
    FileEraser.deleteTemporary(downloadDirectory);
  }

  private byte[] sendRequest(int sourceId, ReplicaMessage type, Object request) throws IOException {
    if (cancelled.getAsBoolean()) {
      throw new InterruptedIOException("the transfer of the log was cancelled");
    }
    return ReplicaTransport.awaitResponse(
        transport.request(sourceId, type, Json.encode(request), REQUEST_TIMEOUT));
  }
}
