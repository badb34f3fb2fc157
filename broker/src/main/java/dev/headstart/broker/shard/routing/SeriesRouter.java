package dev.headstart.broker.shard.routing;

import dev.headstart.broker.rpc.ClusterClock;
import dev.headstart.broker.shard.NamePage;
import dev.headstart.broker.shard.SeriesPage;
import dev.headstart.broker.shard.SeriesQuery;
import dev.headstart.broker.shard.SeriesService;
import dev.headstart.broker.shard.replica.SeriesReader;
import dev.headstart.core.message.ShardHash;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * The {@link SeriesService} of one broker. Equal queries share one call to the shards. All
 * followers of a series wait for the same second, so the shards' work does not grow with their
 * number.
 */
final class SeriesRouter implements SeriesService {
  private final Map<SeriesQuery, CompletableFuture<SeriesPage>> pendingReads =
      new ConcurrentHashMap<>();
  private final ShardClient leaders;
  private final ClusterClock clock;
  private final int shardCount;

  SeriesRouter(ShardClient leaders, ClusterClock clock, int shardCount) {
    this.leaders = leaders;
    this.clock = clock;
    this.shardCount = shardCount;
  }

  @Override
  public long getTimeMs() {
    return clock.getTimeMs();
  }

  @Override
  public CompletableFuture<SeriesPage> readSeries(SeriesQuery query) {
    CompletableFuture<SeriesPage> result = new CompletableFuture<>();
    CompletableFuture<SeriesPage> pending = pendingReads.putIfAbsent(query, result);
    if (pending != null) {
      return pending;
    }
    IntStream shards =
        query.player() == null
            ? IntStream.range(0, shardCount)
            : IntStream.of(ShardHash.getShard(query.match(), query.player(), shardCount));
    var unused =
        leaders
            .callShards(LeaderOperation.READ_SERIES, shards, query, SeriesReader.MAX_WAIT_MS)
            .thenApply(SeriesPage::merge)
            .whenComplete(
                (page, failure) -> {
                  pendingReads.remove(query);
                  if (failure == null) {
                    result.complete(page);
                  } else {
                    result.completeExceptionally(failure);
                  }
                });
    return result;
  }

  @Override
  public CompletableFuture<List<String>> listMatches(NamePage page) {
    return leaders
        .callShards(LeaderOperation.LIST_MATCHES, IntStream.range(0, shardCount), page, 0)
        .thenApply(
            lists ->
                page.selectElements(
                    lists.stream().flatMap(List::stream).distinct(), match -> match));
  }
}
