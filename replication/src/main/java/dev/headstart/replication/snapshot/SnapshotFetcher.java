package dev.headstart.replication.snapshot;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.headstart.core.io.DurableFiles;
import dev.headstart.core.io.FileTrees;
import dev.headstart.core.net.RemoteException;
import dev.headstart.replication.FileEraser;
import dev.headstart.replication.ReplicaTransport;
import dev.headstart.replication.StateFiles;
import dev.headstart.replication.snapshot.SnapshotManifest.StoredFile;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * Copies from another replica the files that this one lacks. Every copy is verified against its
 * checksum before it is used. Blocks, and runs on the thread that modifies the store.
 */
public final class SnapshotFetcher {
  private static final int MAX_CHUNKS_IN_FLIGHT = 16;

  /** After a longer pass the leader may have purged the log that follows the fetched snapshot. */
  private static final long MAX_FINAL_PASS_NS = SECONDS.toNanos(3);

  private final SnapshotStore store;
  private final BooleanSupplier cancelled;
  private final LongConsumer fetchedBytesCounter;

  /** Verified files in the staging directory, so that a failed transfer resumes where it ended. */
  private final Map<String, StoredFile> stagedFiles = new HashMap<>();

  /** Linux can drop a file's pages after a failed fsync, and let a second fsync succeed. */
  private final Set<Path> filesWithFailedSync = new HashSet<>();

  public SnapshotFetcher(
      SnapshotStore store, BooleanSupplier cancelled, LongConsumer fetchedBytesCounter) {
    this.store = store;
    this.cancelled = cancelled;
    this.fetchedBytesCounter = fetchedBytesCounter;
  }

  /**
   * Stages the source's latest snapshot for {@link SnapshotStore#commitStaged}.
   *
   * @param minIndex the lowest acceptable log index of the snapshot
   * @param damagedNames local files that must not be reused
   */
  public SnapshotManifest stageSnapshot(
      SnapshotSource source, long minIndex, Set<String> damagedNames) throws IOException {
    DurableFiles.createDirectories(store.getStagingDirectory());
    Set<StoredFile> localFiles = new HashSet<>(store.getFiles());
    while (true) {
      SnapshotManifest manifest = fetchManifest(source);
      if (manifest.position().index() < minIndex) {
        throw new IOException(
            "the snapshot of "
                + source
                + " ends at index "
                + manifest.position().index()
                + ", expected at least "
                + minIndex);
      }
      long startNs = System.nanoTime();
      if (stageMissingFiles(source, manifest.files(), localFiles, damagedNames)
          && System.nanoTime() - startNs <= MAX_FINAL_PASS_NS) {
        return manifest;
      }
    }
  }

  /** Overwrites the listed prefix of a local file with the source's identical, intact bytes. */
  public void repairInPlace(SnapshotSource source, StoredFile file) throws IOException {
    DurableFiles.createDirectories(store.getStagingDirectory());
    DurableFiles.createDirectories(store.getStateDirectory());
    Path staged = stageFile(source, file);
    Path local = store.getStateDirectory().resolve(file.name());
    try (OutputStream output =
        Files.newOutputStream(local, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      Files.copy(staged, output);
    }
    syncFile(local);
    FileEraser.deleteTemporary(staged);
  }

  /** True if the state file must be written again, even if its content appears intact. */
  public boolean hasFailedSync(StoredFile file) {
    return filesWithFailedSync.contains(store.getStateDirectory().resolve(file.name()));
  }

  /** Must be called after a staged snapshot is installed, which has replaced those files. */
  public void forgetFailedSyncs() {
    filesWithFailedSync.clear();
  }

  private void syncFile(Path file) throws IOException {
    filesWithFailedSync.add(file);
    StateFiles.syncFile(file);
    filesWithFailedSync.remove(file);
  }

  private static SnapshotManifest fetchManifest(SnapshotSource source) throws IOException {
    return SnapshotManifest.decode(ReplicaTransport.awaitResponse(source.fetchManifest()));
  }

  /**
   * Starts with the newest file, because the oldest may expire during the transfer. Returns false
   * if one has, which makes {@code files} obsolete.
   */
  private boolean stageMissingFiles(
      SnapshotSource source,
      List<StoredFile> files,
      Set<StoredFile> localFiles,
      Set<String> damagedNames)
      throws IOException {
    for (int index = files.size() - 1; index >= 0; index--) {
      StoredFile file = files.get(index);
      Path staged = store.getStagingDirectory().resolve(file.name());
      if (file.equals(stagedFiles.get(file.name())) && FileTrees.exists(staged)) {
        continue;
      }
      if (!damagedNames.contains(file.name())
          && !hasFailedSync(file)
          && (localFiles.contains(file) || syncIfIntact(file))) {
        localFiles.add(file);
        FileEraser.deleteTemporary(staged);
        continue;
      }
      try {
        stageFile(source, file);
      } catch (RemoteException e) {
        if (fetchManifest(source).findFile(file.name()).isEmpty()) {
          return false;
        }
        throw e;
      }
    }
    return true;
  }

  /** A file that was written after the local snapshot is reusable, but may not be on disk yet. */
  private boolean syncIfIntact(StoredFile file) throws IOException {
    if (!store.isIntact(file)) {
      return false;
    }
    syncFile(store.getStateDirectory().resolve(file.name()));
    return true;
  }

  /** Files only grow, so a shorter staged or local copy saves the transfer of its bytes. */
  private Path stageFile(SnapshotSource source, StoredFile file) throws IOException {
    Path staged = store.getStagingDirectory().resolve(file.name());
    Path local = store.getStateDirectory().resolve(file.name());
    stagedFiles.remove(file.name());
    if (filesWithFailedSync.contains(staged)) {
      FileEraser.deleteTemporary(staged);
    }
    if (!FileTrees.exists(staged)
        && FileTrees.exists(local)
        && Files.size(local) < file.lengthBytes()) {
      Files.copy(local, staged);
    }
    boolean isExtended = FileTrees.exists(staged) && downloadRemainder(source, file, staged);
    if (!isExtended && !downloadRemainder(source, file, staged)) {
      throw new IOException(file.name() + " from " + source + " fails its checksum");
    }
    syncFile(staged);
    stagedFiles.put(file.name(), file);
    return staged;
  }

  /** Completes {@code target}. If it then fails its checksum, deletes it and returns false. */
  private boolean downloadRemainder(SnapshotSource source, StoredFile file, Path target)
      throws IOException {
    Deque<CompletableFuture<byte[]>> inFlight = new ArrayDeque<>();
    if (FileTrees.exists(target) && Files.size(target) > file.lengthBytes()) {
      FileEraser.deleteTemporary(target);
    }
    try (OutputStream output =
        Files.newOutputStream(target, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      long requestedBytes = Files.size(target);
      while (requestedBytes < file.lengthBytes() || !inFlight.isEmpty()) {
        if (cancelled.getAsBoolean()) {
          throw new InterruptedIOException("the transfer of " + file.name() + " was cancelled");
        }
        while (requestedBytes < file.lengthBytes() && inFlight.size() < MAX_CHUNKS_IN_FLIGHT) {
          int lengthBytes =
              (int) Math.min(SnapshotStore.MAX_CHUNK_BYTES, file.lengthBytes() - requestedBytes);
          inFlight.add(source.fetchChunk(file.name(), requestedBytes, lengthBytes));
          requestedBytes += lengthBytes;
        }
        byte[] chunk = ReplicaTransport.awaitResponse(inFlight.remove());
        output.write(chunk);
        fetchedBytesCounter.accept(chunk.length);
      }
    }
    boolean isIntact = PrefixChecksum.matchesFile(target, file);
    if (!isIntact) {
      FileEraser.deleteTemporary(target);
    }
    return isIntact;
  }
}
