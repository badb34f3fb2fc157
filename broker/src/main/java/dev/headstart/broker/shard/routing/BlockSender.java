package dev.headstart.broker.shard.routing;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.headstart.broker.rpc.ClusterClock;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.PartResult;
import dev.headstart.broker.shard.ProducerEvictedException;
import dev.headstart.broker.shard.Receipt;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.broker.shard.ShardService;
import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.broker.shard.lane.LaneService;
import dev.headstart.broker.shard.state.ShardCommand;
import dev.headstart.core.task.PauseDetector;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Sends a block to its shard's leader, through a lane if one is active. Thread-safe. */
final class BlockSender {
  private final LaneService lanes;
  private final ShardClient leaders;
  private final ClusterClock clock;
  private final PauseDetector pauses;

  BlockSender(LaneService lanes, ShardClient leaders, ClusterClock clock, PauseDetector pauses) {
    this.lanes = lanes;
    this.leaders = leaders;
    this.clock = clock;
    this.pauses = pauses;
  }

  /** See {@link ShardService#appendPart}. */
  CompletableFuture<PartResult> appendPart(
      BatchId batch, Receipt receipt, ShardBlock block, int firstIndex, int endIndex) {
    return submitAppend(
        batch,
        block,
        new ShardCommand.AppendPart(
            firstIndex,
            block.getMessageCount(),
            batch,
            block.sliceChunks(firstIndex, endIndex),
            receipt));
  }

  /** Completes a block of which another attempt has saved a part. */
  CompletableFuture<Void> appendRemainder(
      BatchId batch, Receipt receipt, ShardBlock block, int savedCount) {
    return savedCount == block.getMessageCount()
        ? CompletableFuture.completedFuture(null)
        : appendPart(batch, receipt, block, savedCount, block.getMessageCount())
            .thenCompose(result -> appendRemainder(batch, receipt, block, result.savedCount()));
  }

  CompletableFuture<Registration> callAppend(ShardBlock block, ShardCommand.ChunkCarrier command) {
    return lanes
        .getWriter()
        .appendChunks(block.shard(), command, stored -> sendAppend(block, stored));
  }

  private CompletableFuture<Registration> sendAppend(ShardBlock block, ShardCommand command) {
    if (pauses.hasPausedSince(TimeUnit.NANOSECONDS.toMillis(block.attemptNs()))) {
      return failedFuture(
          new ShardUnavailableException("this broker was paused while it saved the batch"));
    }
    long arrivalTimeMs =
        clock.getTimeMs() - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - block.arrivalNs());
    return leaders.call(
        LeaderOperation.APPEND,
        block.shard(),
        new LeaderOperation.AppendRequest(arrivalTimeMs, command));
  }

  CompletableFuture<PartResult> submitAppend(
      BatchId batch, ShardBlock block, ShardCommand.ChunkCarrier command) {
    return callAppend(block, command)
        .thenApply(
            result -> {
              if (result.outcome() == Registration.Outcome.CONFLICT) {
                // The shard cannot tell whether it saved this batch before the later one.
                throw new ShardUnavailableException(
                    "sequence %d was superseded on shard %d by a batch with sequence %d"
                        .formatted(batch.sequence(), block.shard(), result.latestSequence()));
              }
              if (result.outcome() == Registration.Outcome.EVICTED) {
                throw new ProducerEvictedException(
                    "shard %d has evicted producers that were registered after this batch"
                        .formatted(block.shard()));
              }
              return new PartResult(
                  result.isAccepted() ? block.getMessageCount() : result.savedCount(),
                  result.outcome() == Registration.Outcome.RETRY
                      || result.outcome() == Registration.Outcome.PART_SKIPPED);
            });
  }
}
