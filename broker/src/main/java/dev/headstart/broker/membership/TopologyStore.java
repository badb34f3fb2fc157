package dev.headstart.broker.membership;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.Json;
import dev.headstart.core.io.CorruptDataException;
import dev.headstart.core.io.DurableFiles;
import dev.headstart.core.net.Incarnation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This broker's copy of the {@link Topology}. Thread-safe; only {@link #save} blocks. */
final class TopologyStore {
  private static final Logger LOG = LoggerFactory.getLogger(TopologyStore.class);
  private static final int FORMAT_VERSION = 2;

  private final Path file;
  private final int shardCount;
  private final Object saveLock = new Object();
  private volatile Optional<Topology> current = Optional.empty();
  private volatile Optional<Topology> saved;
  private Runnable changeListener = () -> {};

  TopologyStore(Path file, int shardCount) throws IOException {
    this.file = file;
    this.shardCount = shardCount;
    try {
      saved =
          DurableFiles.read(file, FORMAT_VERSION).map(json -> Json.decode(json, Topology.class));
    } catch (CorruptDataException e) {
      LOG.warn("Fetching the topology from the other brokers: {}", e.getMessage());
      saved = Optional.empty();
    }
    saved.ifPresent(this::merge);
  }

  /**
   * Returns the topology, or empty before the cluster has formed or this broker has heard of it.
   */
  Optional<Topology> get() {
    return current;
  }

  List<Incarnation> getIncarnations() {
    return current.map(Topology::incarnations).orElse(List.of());
  }

  List<Incarnation> getSavedIncarnations() {
    return saved.map(Topology::incarnations).orElse(List.of());
  }

  Topology getRequired() throws IOException {
    return current.orElseThrow(() -> new IOException("this broker has not joined a cluster yet"));
  }

  /** Merges {@code other}, or throws {@link InvalidInputException} if it is another cluster's. */
  synchronized void merge(Topology other) {
    Topology own = current.orElse(other);
    if (!own.clusterId().equals(other.clusterId())) {
      throw new InvalidInputException(
          "the data directories belong to different clusters, "
              + own.clusterId()
              + " and "
              + other.clusterId());
    }
    if (other.getShardCount() != shardCount) {
      throw new InvalidInputException(
          "cluster.shards is "
              + shardCount
              + ", but the cluster was created with "
              + other.getShardCount());
    }
    current = Optional.of(own.equals(other) ? own : own.merge(other));
    changeListener.run();
  }

  synchronized void update(UnaryOperator<Topology> change) {
    current = current.map(change);
    changeListener.run();
  }

  synchronized void setChangeListener(Runnable listener) {
    changeListener = listener;
  }

  /** Writes the topology if it has changed, and returns what is on disk. */
  Optional<Topology> save() throws IOException {
    synchronized (saveLock) {
      Optional<Topology> latest;
      synchronized (this) {
        latest = current; // The listener has fenced every incarnation that this one supersedes.
      }
      if (!latest.equals(saved)) {
        DurableFiles.write(file, FORMAT_VERSION, Json.encode(latest.orElseThrow()));
        saved = latest;
      }
      return latest;
    }
  }
}
