package dev.headstart.broker.shard.routing;

import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.Receipt;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.RequestIds;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.broker.shard.SmallBlock;
import dev.headstart.broker.shard.state.ShardCommand;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A broker's {@link BlockCombiner}s, and the thread that compresses for them. Each shard has one
 * for producers and one for {@link RequestIds}, because their tables give different receipts.
 */
final class BlockCombiners implements AutoCloseable {
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("combiner", true));
  private final List<BlockCombiner> combiners;

  BlockCombiners(
      int shardCount,
      BiFunction<ShardBlock, ShardCommand.CombinedAppend, CompletableFuture<Registration>> sender) {
    BlockCombiner.FlushScheduler scheduler =
        (task, delayNs) -> {
          var unused = executor.schedule(task, delayNs, TimeUnit.NANOSECONDS);
        };
    combiners =
        IntStream.range(0, 2 * shardCount)
            .mapToObj(index -> new BlockCombiner(index / 2, sender, scheduler, System::nanoTime))
            .toList();
  }

  /** Saves {@code block} with others, or else through {@code separateSender}. */
  <T extends @Nullable Object> CompletableFuture<T> addBlock(
      BatchId batch,
      @Nullable BatchAttempt attempt,
      Receipt receipt,
      SmallBlock block,
      Function<Registration, T> resultMapper,
      Supplier<CompletableFuture<T>> separateSender) {
    CompletableFuture<Registration> combined =
        combiners
            .get(2 * block.shard() + (RequestIds.isRequest(batch.producer()) ? 1 : 0))
            .addBlock(batch, attempt, receipt, block);
    if (combined.isDone()
        && !combined.isCompletedExceptionally()
        && !combined.join().isAccepted()) {
      return separateSender.get();
    }
    // A result arrives on an I/O or apply thread, which must not compress a whole group's blocks.
    return combined.thenCompose(
        result ->
            result.isAccepted()
                ? CompletableFuture.completedFuture(resultMapper.apply(result))
                : CompletableFuture.completedFuture(separateSender)
                    .thenComposeAsync(Supplier::get));
  }

  /** Blocks that are waiting are still sent, and so get a result. */
  @Override
  public void close() {
    executor.shutdown();
  }
}
