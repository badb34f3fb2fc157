package dev.headstart.broker.shard.lane;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.headstart.broker.shard.LaneBounds;
import dev.headstart.broker.shard.state.ShardCommand;
import dev.headstart.core.membership.LaneStatus;
import dev.headstart.replication.GroupId;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the frames that no shard needs, during one leadership of a lane.
 *
 * <p>Each round raises every shard's floor to where the lane ended one round earlier, which leaves
 * writers that long to append their references. It then releases what <em>all</em> shards have
 * released; see {@link dev.headstart.broker.shard.state.LaneFloors}. Rounds never overlap.
 */
final class LaneReleaser {
  static final long INTERVAL_NS = SECONDS.toNanos(3);

  private static final Logger LOG = LoggerFactory.getLogger(LaneReleaser.class);

  private final int lane;
  private final LaneState state;
  private final LaneBatcher batcher;
  private final LaneNetwork network;
  private final ReferringShards shards;
  private long nextFloor;
  private long releasedPosition;
  private volatile boolean isStopped;

  LaneReleaser(
      int lane, LaneState state, LaneBatcher batcher, LaneNetwork network, ReferringShards shards) {
    this.lane = lane;
    this.state = state;
    this.batcher = batcher;
    this.network = network;
    this.shards = shards;
  }

  void start() {
    nextFloor = state.getEndPosition();
    network.schedule(INTERVAL_NS, this::runRound);
  }

  void stop() {
    isStopped = true;
  }

  /** An idle lane commits too, because only further snapshots purge texts from its Raft log. */
  private void runRound() {
    if (isStopped) {
      return;
    }
    long endPosition = state.getEndPosition();
    long floor = nextFloor;
    boolean isSealed = network.getDirectory().getStatuses().get(lane) == LaneStatus.SEALED;
    nextFloor = isSealed ? LaneBounds.CLOSED : endPosition;
    CompletableFuture<?> query =
        !isSealed && releasedPosition == endPosition
            ? CompletableFuture.allOf()
            : queryShards(floor, endPosition);
    var unused =
        query
            .handle((result, failure) -> releasedPosition)
            .thenCompose(batcher::releaseFrames)
            .whenComplete((result, failure) -> network.schedule(INTERVAL_NS, this::runRound));
  }

  private CompletableFuture<?> queryShards(long floor, long endPosition) {
    OptionalLong servingVersion = network.getDirectory().findServingVersion();
    if (servingVersion.isEmpty()) {
      return CompletableFuture.allOf();
    }
    List<CompletableFuture<LaneBounds>> calls =
        IntStream.range(0, shards.getShardCount())
            .mapToObj(shard -> shards.raiseFloor(shard, new ShardCommand.RaiseFloor(lane, floor)))
            .toList();
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .thenRun(
            () -> {
              if (!isStopped
                  && network.getDirectory().findServingVersion().equals(servingVersion)) {
                applyBounds(
                    calls.stream().map(CompletableFuture::join).toList(),
                    endPosition,
                    servingVersion.getAsLong());
              }
            });
  }

  private void applyBounds(List<LaneBounds> bounds, long endPosition, long servingVersion) {
    long released = bounds.stream().mapToLong(LaneBounds::releasedPosition).min().orElseThrow();
    // After a recovery the shards can be ahead of the lane, which must keep its later frames.
    releasedPosition = Math.min(released, endPosition);
    if (released == LaneBounds.CLOSED) {
      LOG.info("Retiring {}, whose messages have expired", GroupId.ofLane(lane));
      network.getDirectory().advanceLane(lane, LaneStatus.RETIRED, servingVersion);
    } else if (nextFloor != LaneBounds.CLOSED
        && bounds.stream().anyMatch(shard -> shard.floor() == LaneBounds.CLOSED)) {
      // The shards come from the backup of a cluster that had sealed this lane.
      network.getDirectory().advanceLane(lane, LaneStatus.SEALED, servingVersion);
    }
  }
}
