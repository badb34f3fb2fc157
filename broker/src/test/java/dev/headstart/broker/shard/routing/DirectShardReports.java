package dev.headstart.broker.shard.routing;

import dev.headstart.broker.BrokerContext;
import dev.headstart.broker.dispatch.Dispatcher;
import dev.headstart.broker.shard.LaneDirectory;
import dev.headstart.broker.shard.ShardReports;
import dev.headstart.broker.shard.ShardStatistics;
import dev.headstart.broker.shard.lane.NoLanes;
import dev.headstart.replication.Replication;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/** Reports {@code statistics} without any delay. */
public record DirectShardReports(Supplier<List<ShardStatistics>> statistics)
    implements ShardReports {
  /** Starts a router that knows only the shards that it leads itself. */
  public static ShardRouter startRouter(
      BrokerContext context, Replication replication, Dispatcher dispatcher) {
    AtomicReference<ShardRouter> router = new AtomicReference<>();
    ShardReports reports =
        new DirectShardReports(
            () ->
                router.get() == null
                    ? List.of()
                    : router.get().measureLedShards(context.address().id()));
    router.set(ShardRouter.start(context, replication, reports, dispatcher));
    return router.get();
  }

  @Override
  public List<Long> listLossIds(int shard) {
    return List.of();
  }

  @Override
  public Optional<String> findTimelineId() {
    return Optional.of("first");
  }

  @Override
  public LaneDirectory getLanes() {
    return NoLanes.DIRECTORY;
  }

  @Override
  public boolean isDiskFull() {
    return false;
  }

  @Override
  public List<ShardStatistics> getStatistics() {
    return statistics.get();
  }

  @Override
  public boolean isLocalReplicaReadable(int shard) {
    return true;
  }

  @Override
  public long getPreviousScoredCount(int shard) {
    return getStatistics().stream()
        .filter(row -> row.shard() == shard)
        .mapToLong(ShardStatistics::scoredCount)
        .sum();
  }
}
