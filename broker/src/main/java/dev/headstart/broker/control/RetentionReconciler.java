package dev.headstart.broker.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.broker.shard.RetentionOverride;
import dev.headstart.broker.shard.SettingVersion;
import dev.headstart.broker.shard.ShardService;
import dev.headstart.broker.shard.ShardStatistics;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Keeps the retention equal in the control log and in every shard's log, where it takes effect. The
 * copy with the highest version wins. That is the control log's, except after an upgrade from
 * release 0.1, which stored it only in the shards, and after a recovery of the control group.
 */
final class RetentionReconciler {
  /** Follows release 0.1's changes, and precedes all later ones. */
  private static final SettingVersion UPGRADE_VERSION = new SettingVersion(0, 1);

  private final ShardService shards;
  private final long configuredMs;
  private final Function<RetentionOverride, CompletableFuture<?>> appendToControlLog;
  private CompletableFuture<?> pendingChange = completedFuture(true);

  RetentionReconciler(
      ShardService shards,
      long configuredMs,
      Function<RetentionOverride, CompletableFuture<?>> appendToControlLog) {
    this.shards = shards;
    this.configuredMs = configuredMs;
    this.appendToControlLog = appendToControlLog;
  }

  /** Returns the cluster's retention, or empty while it is unknown. Thread-safe. */
  Optional<Long> findRetentionMs(RetentionOverride controlCopy) {
    return findLatest(controlCopy).map(latest -> latest.resolveRetentionMs(configuredMs));
  }

  /** Starts updating the outdated copies. One thread of the control group's leader calls it. */
  void reconcileCopies(RetentionOverride controlCopy) {
    RetentionOverride latest = findLatest(controlCopy).orElse(null);
    if (latest == null || !pendingChange.isDone()) {
      return;
    }
    if (latest.version().isAfter(controlCopy.version())) {
      pendingChange = appendToControlLog.apply(latest);
    } else if (!listShardCopies().stream().allMatch(controlCopy::equals)) {
      pendingChange = shards.setRetention(controlCopy);
    }
  }

  private Optional<RetentionOverride> findLatest(RetentionOverride controlCopy) {
    List<RetentionOverride> shardCopies = listShardCopies();
    RetentionOverride latest =
        Stream.concat(Stream.of(controlCopy), shardCopies.stream())
            .max(Comparator.comparing(RetentionOverride::version))
            .orElseThrow();
    if (latest.version().isAfter(SettingVersion.INITIAL)) {
      return Optional.of(latest);
    } else if (shardCopies.size() < shards.getShardCount()) {
      return Optional.empty();
    } else if (shardCopies.stream().allMatch(RetentionOverride.NONE::equals)) {
      return Optional.of(RetentionOverride.NONE);
    }
    // Release 0.1 could leave the shards with different values. The longest deletes nothing.
    return shardCopies.stream()
        .max(Comparator.comparingLong(copy -> copy.resolveRetentionMs(configuredMs)))
        .map(longest -> new RetentionOverride(longest.retentionMs(), UPGRADE_VERSION));
  }

  private List<RetentionOverride> listShardCopies() {
    return shards.getStatistics().stream().map(ShardStatistics::retention).toList();
  }
}
