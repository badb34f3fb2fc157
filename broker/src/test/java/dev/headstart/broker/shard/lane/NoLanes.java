package dev.headstart.broker.shard.lane;

import dev.headstart.broker.shard.ChunkSource;
import dev.headstart.broker.shard.LaneDirectory;
import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.core.membership.LaneStatus;
import dev.headstart.core.record.ChunkReference;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** The view of a cluster without lanes, in which no reference exists. */
public final class NoLanes {
  public static final ChunkSource CHUNKS =
      new ChunkSource() {
        @Override
        public CompletableFuture<Optional<byte[]>> loadChunk(ChunkReference reference) {
          return CompletableFuture.failedFuture(
              new ShardUnavailableException("the cluster has no lane " + reference.lane()));
        }

        @Override
        public List<Integer> listHolderIds(ChunkReference reference) {
          return List.of();
        }
      };

  public static final LaneDirectory DIRECTORY =
      new LaneDirectory() {
        @Override
        public Map<Integer, LaneStatus> getStatuses() {
          return Map.of();
        }

        @Override
        public OptionalLong findServingVersion() {
          return OptionalLong.of(0);
        }

        @Override
        public void advanceLane(int lane, LaneStatus status, long servingVersion) {}
      };

  private NoLanes() {}
}
