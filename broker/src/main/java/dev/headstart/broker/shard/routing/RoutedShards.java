package dev.headstart.broker.shard.routing;

import dev.headstart.broker.shard.LaneBounds;
import dev.headstart.broker.shard.OffsetRange;
import dev.headstart.broker.shard.PositionCheck;
import dev.headstart.broker.shard.ShardPosition;
import dev.headstart.broker.shard.lane.ReferringShards;
import dev.headstart.broker.shard.state.ShardCommand;
import java.util.concurrent.CompletableFuture;

/** Sends the lanes' calls to the shards' leaders. */
record RoutedShards(ShardClient leaders, int shardCount) implements ReferringShards {
  @Override
  public int getShardCount() {
    return shardCount;
  }

  @Override
  public CompletableFuture<LaneBounds> raiseFloor(int shard, ShardCommand.RaiseFloor command) {
    return leaders.call(LeaderOperation.RAISE_FLOOR, shard, command);
  }

  @Override
  public CompletableFuture<OffsetRange> getOffsets(int shard) {
    return leaders
        .call(LeaderOperation.CHECK_POSITION, shard, ShardPosition.START)
        .thenApply(PositionCheck::available);
  }
}
