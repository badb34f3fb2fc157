package dev.headstart.replication.snapshot;

import dev.headstart.core.io.DurableFiles;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.StateFiles;
import dev.headstart.replication.StateSnapshot;
import dev.headstart.replication.StateSnapshot.FilePrefix;
import dev.headstart.replication.snapshot.SnapshotManifest.StoredFile;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * One replica's latest snapshot. Its files are the state machine's own, so saving copies nothing:
 * it syncs and checksums the bytes appended since the last snapshot, then replaces the manifest.
 *
 * <p>One thread modifies the store. {@link #getLatest} and {@link #readChunk} are thread-safe.
 */
public final class SnapshotStore {
  static final int MAX_CHUNK_BYTES = 1 << 20;
  private static final int FORMAT_VERSION = 1;

  private final Path manifestFile;
  private final Path stagedManifestFile;
  private final Path stateDirectory;
  private final Path stagingDirectory;
  private final Map<String, PrefixChecksum> runningChecksums = new HashMap<>();
  private volatile Optional<SnapshotManifest> latest = Optional.empty();

  public SnapshotStore(Path replicaDirectory) {
    manifestFile = replicaDirectory.resolve("snapshot");
    stagedManifestFile = replicaDirectory.resolve("snapshot.staged");
    stateDirectory = replicaDirectory.resolve("state");
    stagingDirectory = replicaDirectory.resolve("staging");
  }

  public Path getStateDirectory() {
    return stateDirectory;
  }

  Path getStagingDirectory() {
    return stagingDirectory;
  }

  public Optional<SnapshotManifest> getLatest() {
    return latest;
  }

  public EntryPosition getPosition() {
    return latest.map(SnapshotManifest::position).orElse(EntryPosition.NONE);
  }

  public List<StoredFile> getFiles() {
    return latest.map(SnapshotManifest::files).orElse(List.of());
  }

  /** Reads the manifest, or throws {@link CorruptDataException}. */
  public void load() throws IOException {
    runningChecksums.clear();
    latest = DurableFiles.read(manifestFile, FORMAT_VERSION).map(SnapshotManifest::decode);
  }

  public void deleteManifests() throws IOException {
    latest = Optional.empty();
    Files.deleteIfExists(manifestFile);
    Files.deleteIfExists(stagedManifestFile);
  }

  /**
   * Syncs the files of {@code captured}. After a failure the state machine must be restored: the
   * kernel may have dropped the unwritten pages, and a second fsync would report success.
   */
  public SnapshotManifest syncFiles(CapturedState captured) throws IOException {
    StateSnapshot state = captured.state();
    Map<String, StoredFile> previous =
        getFiles().stream().collect(Collectors.toMap(StoredFile::name, file -> file));
    List<StoredFile> files = new ArrayList<>();
    for (FilePrefix prefix : state.files()) {
      StoredFile stored = previous.get(prefix.name());
      files.add(
          stored != null && stored.lengthBytes() == prefix.lengthBytes()
              ? stored
              : syncFile(prefix));
    }
    DurableFiles.syncDirectory(stateDirectory);
    return new SnapshotManifest(captured.position(), captured.members(), files, state.checkpoint());
  }

  /** Replaces the manifest, then deletes the files that it no longer lists. May be retried. */
  public void saveManifest(SnapshotManifest manifest) throws IOException {
    DurableFiles.write(manifestFile, FORMAT_VERSION, manifest.encode());
    List<FilePrefix> previousPrefixes =
        latest.map(old -> old.toStateSnapshot().files()).orElse(List.of());
    latest = Optional.of(manifest);
    StateFiles.deleteDropped(stateDirectory, previousPrefixes, manifest.toStateSnapshot().files());
    runningChecksums
        .keySet()
        .retainAll(manifest.files().stream().map(StoredFile::name).collect(Collectors.toSet()));
  }

  /** True if the file is at least as long as listed. Reads no content. */
  public boolean hasListedLength(StoredFile file) throws IOException {
    Path path = stateDirectory.resolve(file.name());
    return Files.exists(path) && Files.size(path) >= file.lengthBytes();
  }

  /** Reads the file's prefix and compares its checksum. */
  public boolean isIntact(StoredFile file) throws IOException {
    return PrefixChecksum.matchesFile(stateDirectory.resolve(file.name()), file);
  }

  /** Reads bytes of a listed file for another replica, which verifies them. */
  public byte[] readChunk(String name, long offsetBytes, int lengthBytes) throws IOException {
    if (lengthBytes > MAX_CHUNK_BYTES
        || latest.flatMap(manifest -> manifest.findFile(name)).isEmpty()) {
      throw new IOException("the snapshot has no chunk of " + lengthBytes + " bytes in " + name);
    }
    try (RandomAccessFile file = new RandomAccessFile(stateDirectory.resolve(name).toFile(), "r")) {
      byte[] chunk = new byte[lengthBytes];
      file.seek(offsetBytes);
      file.readFully(chunk);
      return chunk;
    }
  }

  /**
   * Commits to a snapshot whose files have been staged. The state machine must be closed. After a
   * crash, {@link #readStaged} finds it and {@link #installStaged} can be repeated.
   */
  public void commitStaged(SnapshotManifest manifest) throws IOException {
    DurableFiles.syncDirectory(stagingDirectory);
    DurableFiles.write(stagedManifestFile, FORMAT_VERSION, manifest.encode());
  }

  public Optional<SnapshotManifest> readStaged() throws IOException {
    return DurableFiles.read(stagedManifestFile, FORMAT_VERSION).map(SnapshotManifest::decode);
  }

  public void installStaged(SnapshotManifest manifest) throws IOException {
    DurableFiles.createDirectories(stateDirectory);
    for (StoredFile file : manifest.files()) {
      Path staged = stagingDirectory.resolve(file.name());
      if (Files.exists(staged)) {
        Files.move(staged, stateDirectory.resolve(file.name()), StandardCopyOption.ATOMIC_MOVE);
      }
    }
    DurableFiles.syncDirectory(stateDirectory);
    Files.move(stagedManifestFile, manifestFile, StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncDirectory(Objects.requireNonNull(manifestFile.getParent()));
    StateFiles.truncateTo(stagingDirectory, List.of());
  }

  private StoredFile syncFile(FilePrefix prefix) throws IOException {
    try (FileChannel channel = FileChannel.open(stateDirectory.resolve(prefix.name()))) {
      int checksum =
          runningChecksums
              .computeIfAbsent(prefix.name(), name -> new PrefixChecksum())
              .extendTo(channel, prefix.lengthBytes());
      channel.force(false);
      return new StoredFile(prefix.name(), prefix.lengthBytes(), checksum);
    }
  }
}
