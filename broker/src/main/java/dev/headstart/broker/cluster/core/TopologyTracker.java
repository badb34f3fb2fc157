package dev.headstart.broker.cluster.core;

import static java.util.Objects.requireNonNull;

import dev.headstart.broker.cluster.topology.RestoreState;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.ClusterConfig;
import dev.headstart.core.version.VersionRange;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This broker's copy of the topology, and the part of it that is on disk. */
final class TopologyTracker {
  private static final Logger LOG = LoggerFactory.getLogger(TopologyTracker.class);

  /**
   * Starts the id of a shadow cluster, so that neither its disks nor its brokers can join another.
   */
  static final String SHADOW_ID_PREFIX = "shadow-";

  private final VersionRange supportedVersions;
  private final int shardCount;
  private final boolean isShardCountConfigured;
  private final boolean isShadow;
  private final Consumer<ClusterAction> actions;
  private final Set<Integer> rejectedIds = new HashSet<>();
  private @Nullable Topology current;
  private @Nullable Topology saved;
  private boolean saving;

  TopologyTracker(
      ClusterConfig config,
      VersionRange supportedVersions,
      @Nullable Topology saved,
      Consumer<ClusterAction> actions) {
    this.supportedVersions = supportedVersions;
    shardCount = config.shards();
    isShardCountConfigured = config.configuredShards().isPresent();
    isShadow = config.shadow();
    this.saved = saved;
    this.actions = actions;
    if (saved != null) {
      mergeTopology(saved);
    }
  }

  /** Returns null before the cluster has formed or this broker has heard of it. */
  @Nullable Topology getCurrent() {
    return current;
  }

  @Nullable Topology getSaved() {
    return saved;
  }

  boolean hasSaved(@Nullable Topology other) {
    return saved != null && other != null && saved.contains(other);
  }

  /** Throws {@link InvalidInputException} if {@code other} cannot be part of this cluster. */
  void mergeTopology(Topology other) {
    // An unsupported version is never saved, so a saved one proves that the broker supports it.
    (current == null ? other.version() : current.version().merge(other.version()))
        .requireSupport("this broker", supportedVersions);
    if (isShadow(other) != isShadow) {
      throw new InvalidInputException(
          "cluster.shadow is %s, but the cluster was created with %s"
              .formatted(isShadow, !isShadow));
    }
    if (other.getShardCount() != shardCount) {
      adoptIfAllowed(other);
      throw new InvalidInputException(
          "cluster.shards is %d, but the cluster was created with %d"
              .formatted(shardCount, other.getShardCount()));
    }
    if (current == null) {
      current = other;
    } else if (!current.equals(other)) {
      current.checkCompatible(other);
      current = current.merge(other);
    }
  }

  /** Every subsystem depends on the shard count, so this core never uses another one itself. */
  private void adoptIfAllowed(Topology other) {
    RestoreState known = current == null ? RestoreState.NONE : current.restore();
    if (acceptsAnyShardCount()
        || (other.restore().shardCount() > 0
            && RestoreState.ORDER.compare(other.restore(), known) > 0)) {
      if (current != null) {
        current.checkCompatible(other);
      }
      actions.accept(
          new ClusterAction.AdoptShardCount(current == null ? other : current.merge(other)));
    }
  }

  private static boolean isShadow(Topology topology) {
    return topology.clusterId().startsWith(SHADOW_ID_PREFIX);
  }

  private boolean acceptsAnyShardCount() {
    return current == null && !isShardCountConfigured;
  }

  /** Returns false, and changes nothing, unless the restore is still at {@code expected}. */
  boolean changeRestore(RestoreState expected, Topology changed) {
    if (current == null || !current.restore().equals(expected)) {
      return false;
    }
    if (changed.getShardCount() == shardCount) {
      mergeTopology(changed);
    } else {
      adoptIfAllowed(changed);
    }
    return true;
  }

  /** Returns false if the broker must be ignored. */
  boolean mergePeerTopology(int brokerId, @Nullable Topology other) {
    try {
      if (other != null) {
        mergeTopology(other);
      }
      rejectedIds.remove(brokerId);
      return true;
    } catch (InvalidInputException e) {
      boolean isAdopting =
          other != null
              && (current == null
                  ? acceptsAnyShardCount()
                      && isShadow(other) == isShadow
                      && other.getShardCount() != shardCount
                  : other.clusterId().equals(current.clusterId())
                      && !other.restore().equals(current.restore()));
      if (!isAdopting && rejectedIds.add(brokerId)) {
        LOG.error("Ignoring broker {}: {}", brokerId, e.getMessage());
      }
      return false;
    }
  }

  void updateTopology(UnaryOperator<Topology> change) {
    current = change.apply(requireNonNull(current));
  }

  void saveIfChanged() {
    if (!saving && current != null && !current.equals(saved)) {
      saving = true;
      actions.accept(new ClusterAction.SaveTopology(current));
    }
  }

  void completeSave(@Nullable Topology written) {
    saving = false;
    saved = written == null ? saved : written;
  }
}
