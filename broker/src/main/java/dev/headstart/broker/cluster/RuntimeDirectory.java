package dev.headstart.broker.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.broker.cluster.disk.DiskRecord;
import dev.headstart.broker.cluster.disk.PromiseTable;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.broker.cluster.topology.TopologyFile;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.NodeConfig;
import dev.headstart.core.io.DurableFiles;
import dev.headstart.core.io.FileTrees;
import dev.headstart.core.io.UserFiles;
import dev.headstart.replication.FileEraser;
import dev.headstart.replication.StateFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The memory-backed files of one broker: its {@link PromiseTable} and its last saved topology. They
 * outlive the process but not a reboot, and no backup or snapshot of a disk contains them. Without
 * them a broker is as safe, and waits for all other replicas after a crash. The methods block.
 */
final class RuntimeDirectory implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RuntimeDirectory.class);
  private static final Path SHARED_MEMORY = Path.of("/dev/shm");
  private static final Set<String> MEMORY_FILE_SYSTEMS = Set.of("tmpfs", "ramfs");
  private static final String TOPOLOGY_FILE = "topology";
  private static final String DATA_LINK = "data";

  /** An operator who replaces a data directory leaves its path empty for a while. */
  private static final Duration MIN_ORPHAN_AGE = Duration.ofHours(1);

  private final @Nullable Path directory;
  private final @Nullable FileChannel lockedFile;
  private final PromiseTable promises;

  private RuntimeDirectory(
      @Nullable Path directory, @Nullable FileChannel lockedFile, ByteBuffer rows) {
    this.directory = directory;
    this.lockedFile = lockedFile;
    promises = new PromiseTable(rows);
  }

  /** Throws {@link InvalidInputException} if a configured directory is unusable. */
  static RuntimeDirectory open(NodeConfig config, int brokerId, int shardCount) {
    int tableBytes = PromiseTable.computeSize(shardCount);
    try {
      Path root =
          config.runtimeDirectory().isPresent()
              ? config.runtimeDirectory().get()
              : createDefaultRoot();
      DurableFiles.createDirectories(root);
      String type = Files.getFileStore(root).type();
      if (!MEMORY_FILE_SYSTEMS.contains(type)) {
        throw new IOException(
            "%s is on a file system of type %s, expected tmpfs".formatted(root, type));
      }
      deleteOrphans(root);
      return openFiles(
          root, config.dataDirectory().toAbsolutePath().normalize(), brokerId, tableBytes);
    } catch (IOException | UnsupportedOperationException e) {
      if (config.runtimeDirectory().isPresent()) {
        throw new InvalidInputException(
            "cannot use node.runtime_directory: " + UserFiles.describeCause(e), e);
      }
      LOG.warn(
          "After a crash, this broker will wait for all other replicas. Set node.runtime_directory to a tmpfs directory: {}",
          e.toString());
      return new RuntimeDirectory(null, null, ByteBuffer.allocate(tableBytes));
    }
  }

  PromiseTable getPromises() {
    return promises;
  }

  /** See {@link PromiseTable#inheritPromises}. */
  PromiseTable.Inheritance inheritPromises(
      int brokerId, @Nullable Topology saved, DiskRecord record) throws IOException {
    Optional<Topology> remembered =
        directory == null
            ? Optional.empty()
            : TopologyFile.readTopology(directory.resolve(TOPOLOGY_FILE));
    return promises.inheritPromises(brokerId, saved, remembered.orElse(null), record);
  }

  /** Must follow each save of the topology, before the broker relies on that. */
  void rememberTopology(Topology saved) throws IOException {
    if (directory != null) {
      try {
        TopologyFile.writeTopology(directory.resolve(TOPOLOGY_FILE), saved);
      } catch (IOException e) {
        LOG.warn("After a crash, this broker will wait for all other replicas: {}", e.toString());
        FileEraser.deleteEvidence(directory.resolve(TOPOLOGY_FILE));
      }
    }
  }

  /** No replica may run any more, because the next process can then map the table. */
  @Override
  public void close() throws IOException {
    if (lockedFile != null) {
      lockedFile.close();
    }
  }

  /** Every user can write to /dev/shm, and so could have prepared the directory. */
  private static Path createDefaultRoot() throws IOException {
    Path probe = Files.createTempFile(SHARED_MEMORY, "headstart", null);
    Object userId = Files.getAttribute(probe, "unix:uid");
    FileEraser.deleteEvidence(probe);
    Path root = SHARED_MEMORY.resolve("headstart-" + userId);
    DurableFiles.createDirectories(root);
    if (!userId.equals(Files.getAttribute(root, "unix:uid", LinkOption.NOFOLLOW_LINKS))) {
      throw new IOException(root + " belongs to another user");
    }
    return root;
  }

  private static RuntimeDirectory openFiles(
      Path root, Path dataDirectory, int brokerId, int tableBytes) throws IOException {
    Path directory =
        root.resolve(
            "broker-"
                + brokerId
                + "-"
                + UUID.nameUUIDFromBytes(dataDirectory.toString().getBytes(UTF_8)));
    DurableFiles.createDirectories(directory);
    FileChannel channel =
        FileChannel.open(
            directory.resolve("promises"),
            StandardOpenOption.CREATE,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE);
    try {
      if (channel.tryLock() == null) {
        throw new IOException("another process uses " + directory);
      }
      if (!Files.isSymbolicLink(directory.resolve(DATA_LINK))) {
        Files.createSymbolicLink(directory.resolve(DATA_LINK), dataDirectory);
      }
      // On a full file system, a store to a page that no write has allocated would raise SIGBUS.
      while (channel.size() < tableBytes) {
        channel.write(ByteBuffer.allocate(tableBytes - (int) channel.size()), channel.size());
      }
      return new RuntimeDirectory(
          directory, channel, channel.map(FileChannel.MapMode.READ_WRITE, 0, tableBytes));
    } catch (IOException | OverlappingFileLockException e) {
      channel.close();
      throw new IOException("cannot map the promises in " + directory + ": " + e, e);
    }
  }

  /** Frees the memory of brokers whose data directories have been deleted. */
  private static void deleteOrphans(Path root) throws IOException {
    Instant limit = Instant.now().minus(MIN_ORPHAN_AGE);
    for (String name : StateFiles.listFileNames(root)) {
      Path link = root.resolve(name).resolve(DATA_LINK);
      try {
        if (name.startsWith("broker-")
            && Files.isSymbolicLink(link)
            && !FileTrees.exists(Files.readSymbolicLink(link))
            && Files.getLastModifiedTime(root.resolve(name)).toInstant().isBefore(limit)) {
          FileEraser.deleteEvidence(root.resolve(name));
        }
      } catch (IOException e) {
        LOG.debug("Cannot delete {} in {}", name, root, e);
      }
    }
  }
}
