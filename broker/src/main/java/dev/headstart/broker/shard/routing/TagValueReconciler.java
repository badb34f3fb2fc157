package dev.headstart.broker.shard.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.broker.shard.MatchTag;
import dev.headstart.broker.shard.SeriesService;
import dev.headstart.broker.shard.leader.ShardLeader;
import dev.headstart.broker.shard.replica.LocalReplicas;
import dev.headstart.broker.shard.replica.ShardReplica;
import dev.headstart.broker.shard.state.ShardCommand;
import dev.headstart.core.Failures;
import dev.headstart.core.task.LoopGuard;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the shards that this broker leads which values of a tag were first in the whole match.
 * Until then, a shard with more than {@link TagValues#MAX_COUNT} values stores a row for each.
 * Readers get the same rows before and after, so this only saves space (journal/series-by-tag.md).
 */
final class TagValueReconciler implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TagValueReconciler.class);
  private static final long INTERVAL_MS = 200;
  private static final int MAX_TAGS_PER_COMMAND = 512;

  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("tag-values", true));
  private final LocalReplicas replicas;
  private final SeriesService series;
  private final CompletableFuture<?>[] pendingByShard;

  private TagValueReconciler(LocalReplicas replicas, SeriesService series, int shardCount) {
    this.replicas = replicas;
    this.series = series;
    pendingByShard = new CompletableFuture<?>[shardCount];
    Arrays.fill(pendingByShard, completedFuture(true));
  }

  /** An only shard needs no agreement, and gets no thread. */
  static TagValueReconciler start(LocalReplicas replicas, SeriesService series, int shardCount) {
    TagValueReconciler reconciler = new TagValueReconciler(replicas, series, shardCount);
    if (shardCount > 1) {
      LoopGuard.scheduleRepeating(reconciler.executor, INTERVAL_MS, reconciler::reconcileShards);
    }
    return reconciler;
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void reconcileShards() {
    for (int shard = 0; shard < pendingByShard.length; shard++) {
      ShardReplica replica = replicas.findReplica(shard).orElse(null);
      ShardLeader leader = replica == null ? null : replica.findLeader().orElse(null);
      if (replica != null && leader != null && pendingByShard[shard].isDone()) {
        pendingByShard[shard] =
            submitAgreement(
                    leader,
                    replica
                        .getState()
                        .getSeries()
                        .getTagValues()
                        .listUnagreedTags(MAX_TAGS_PER_COMMAND))
                .exceptionally(
                    failure -> {
                      LOG.debug(
                          "Retrying an agreement on tag values: {}",
                          Failures.describeFailure(failure));
                      return null;
                    });
      }
    }
  }

  private CompletableFuture<?> submitAgreement(ShardLeader leader, List<MatchTag> tags) {
    if (tags.isEmpty()) {
      return completedFuture(true);
    }
    return series
        .readTagValues(tags)
        .thenComposeAsync(
            page -> {
              ShardCommand.AgreeTagValues command =
                  ShardCommand.AgreeTagValues.ofFinalValues(tags, page);
              return command.valuesByTag().isEmpty()
                  ? completedFuture(true)
                  : leader.submit(command).thenApply(unused -> true);
            },
            executor);
  }
}
