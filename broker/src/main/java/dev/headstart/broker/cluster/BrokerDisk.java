package dev.headstart.broker.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.headstart.broker.cluster.core.BrokerHealth.DiskState;
import dev.headstart.broker.cluster.core.ClusterCore;
import dev.headstart.broker.cluster.disk.DiskRecord;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.broker.cluster.topology.TopologyFile;
import dev.headstart.core.config.ByteSize;
import dev.headstart.core.task.LoopGuard;
import dev.headstart.replication.StateFiles;
import dev.headstart.replication.replica.DiskSpace;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves the topology and the disk record, and probes the data directory, on one thread that may
 * block. Thread-safe.
 */
final class BrokerDisk implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerDisk.class);
  private static final long WRITE_PROBE_INTERVAL_NS = SECONDS.toNanos(1);

  private static final long HANG_TIMEOUT_NS = SECONDS.toNanos(20);

  /** {@code sinceNs} is when {@code state} last changed. */
  record Measurement(DiskState state, long sinceNs, long freeBytes, long measuredAtNs) {}

  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("cluster-disk", true));
  private final Path dataDirectory;
  private final Path topologyFile;
  private final DiskRecordFile recordFile;
  private final RuntimeDirectory runtimeDirectory;
  private final ByteSize minFreeDisk;
  private volatile Measurement measurement =
      new Measurement(DiskState.WRITABLE, System.nanoTime(), 0, 0);
  private volatile List<String> lostDataNames = List.of();
  private long nextWriteProbeNs = System.nanoTime();
  private String lastSaveFailure = "";

  BrokerDisk(
      Path dataDirectory,
      Path topologyFile,
      DiskRecordFile recordFile,
      RuntimeDirectory runtimeDirectory,
      ByteSize minFreeDisk) {
    this.recordFile = recordFile;
    this.runtimeDirectory = runtimeDirectory;
    this.dataDirectory = dataDirectory;
    this.topologyFile = topologyFile;
    this.minFreeDisk = minFreeDisk;
    measureDisk();
    LoopGuard.scheduleRepeating(executor, ClusterCore.TICK_INTERVAL_MS, this::measureDisk);
  }

  /** A disk that blocks the probe counts as failed. */
  Measurement getMeasurement(long nowNs) {
    Measurement latest = measurement;
    return nowNs - latest.measuredAtNs() < HANG_TIMEOUT_NS
        ? latest
        : new Measurement(DiskState.FAILED, latest.measuredAtNs(), latest.freeBytes(), nowNs);
  }

  /** See {@link LostDataMarkers}. */
  List<String> getLostDataNames() {
    return lostDataNames;
  }

  CompletableFuture<Topology> saveTopology(Topology topology) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            TopologyFile.writeTopology(topologyFile, topology);
            runtimeDirectory.rememberTopology(topology);
            lastSaveFailure = "";
            return topology;
          } catch (IOException e) {
            if (!lastSaveFailure.equals(e.toString())) {
              lastSaveFailure = e.toString();
              LOG.error("Cannot save {}: {}", topologyFile, lastSaveFailure);
            }
            throw new UncheckedIOException(e);
          }
        },
        executor);
  }

  /** The probe reports a disk that fails. */
  CompletableFuture<DiskRecord> saveRecord(DiskRecord record) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            recordFile.writeRecord(record);
            return record;
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        executor);
  }

  CompletableFuture<DrainCheck.DiskUsage> measureUsage() {
    return CompletableFuture.supplyAsync(
        () -> {
          Path directory = topologyFile.resolveSibling(".");
          Map<String, Long> bytesByGroup = new HashMap<>();
          try {
            for (String name : StateFiles.listFileNames(directory)) {
              bytesByGroup.put(name, sumFileBytes(directory.resolve(name)));
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          return new DrainCheck.DiskUsage(
              measurement.freeBytes() - minFreeDisk.bytes(), bytesByGroup);
        },
        executor);
  }

  /** A file that is deleted meanwhile counts as empty. */
  private static long sumFileBytes(Path path) throws IOException {
    try {
      BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
      long bytes = attributes.size();
      for (String name :
          attributes.isDirectory() ? StateFiles.listFileNames(path) : List.<String>of()) {
        bytes += sumFileBytes(path.resolve(name));
      }
      return bytes;
    } catch (NoSuchFileException e) {
      return 0;
    }
  }

  /** Waits for a write in progress, because the next process may open the directory at once. */
  @Override
  public void close() {
    executor.shutdown();
    try {
      executor.awaitTermination(30, SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void measureDisk() {
    long freeBytes = dataDirectory.toFile().getUsableSpace();
    boolean isFull = freeBytes < Math.max(minFreeDisk.bytes(), DiskSpace.MIN_FREE_BYTES);
    try {
      // A missing file system also reports 0 bytes, and only a write tells the two apart.
      if ((isFull && measurement.state() != DiskState.FULL)
          || System.nanoTime() - nextWriteProbeNs >= 0) {
        Files.write(
            dataDirectory.resolve("disk-probe"),
            new byte[1],
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE,
            StandardOpenOption.DSYNC);
        nextWriteProbeNs = System.nanoTime() + WRITE_PROBE_INTERVAL_NS;
        findLostData();
      }
      recordState(
          isFull ? DiskState.FULL : DiskState.WRITABLE,
          freeBytes,
          "%s of disk space is free, which is %s storage.min_free_disk (%s)"
              .formatted(new ByteSize(freeBytes), isFull ? "below" : "above", minFreeDisk));
    } catch (IOException | RuntimeException e) {
      recordState(
          DiskState.FAILED, freeBytes, "The disk has failed, and the other brokers continue: " + e);
    }
  }

  private void findLostData() {
    try {
      lostDataNames = LostDataMarkers.listMarkedNames(topologyFile.resolveSibling("."));
    } catch (IOException e) {
      LOG.debug("Keeping the previous list of directories with lost data", e);
    }
  }

  private void recordState(DiskState state, long freeBytes, String description) {
    Measurement previous = measurement;
    if (state != previous.state()) {
      LOG.warn(description);
    }
    long nowNs = System.nanoTime();
    measurement =
        new Measurement(
            state, state == previous.state() ? previous.sinceNs() : nowNs, freeBytes, nowNs);
  }
}
