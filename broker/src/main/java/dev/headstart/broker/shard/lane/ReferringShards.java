package dev.headstart.broker.shard.lane;

import dev.headstart.broker.shard.LaneBounds;
import dev.headstart.broker.shard.OffsetRange;
import dev.headstart.broker.shard.state.ShardCommand;
import java.util.concurrent.CompletableFuture;

/** What the lanes' code needs of the shards' leaders. Thread-safe; no method blocks. */
public interface ReferringShards {
  int getShardCount();

  /** Commits {@code command}, and returns the shard's bounds for its lane afterwards. */
  CompletableFuture<LaneBounds> raiseFloor(int shard, ShardCommand.RaiseFloor command);

  /** See {@link dev.headstart.broker.shard.ShardService#getOffsets}. */
  CompletableFuture<OffsetRange> getOffsets(int shard);
}
