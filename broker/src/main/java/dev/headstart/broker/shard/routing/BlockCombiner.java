package dev.headstart.broker.shard.routing;

import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.Receipt;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.broker.shard.SmallBlock;
import dev.headstart.broker.shard.state.CombinedMember;
import dev.headstart.broker.shard.state.ShardCommand;
import dev.headstart.core.message.ChunkBodies;
import dev.headstart.core.message.MessageBlockWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the small blocks that one shard gets within a few milliseconds as one chunk, one call and
 * one command (journal/combined-requests.md). A block that follows a pause is not delayed. Each
 * waiting block belongs to an open request, which bounds them. Thread-safe.
 */
final class BlockCombiner {
  static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);

  /** Tells the caller to send its block in a command of its own. */
  private static final Registration SEND_ALONE =
      new Registration(Registration.Outcome.INCOMPLETE, -1);

  /** Runs {@code task} on a thread that may compress. */
  interface FlushScheduler {
    void scheduleFlush(Runnable task, long delayNs);
  }

  private record WaitingBlock(
      BatchId batch,
      @Nullable BatchAttempt attempt,
      Receipt receipt,
      SmallBlock block,
      CompletableFuture<Registration> result) {}

  /** The blocks of one command. A producer occurs once. */
  private static final class BlockGroup {
    final List<WaitingBlock> blocks = new ArrayList<>();
    final Set<String> producers = new HashSet<>();
    int byteCount;
    boolean isTaken;
  }

  private final int shard;
  private final BiFunction<ShardBlock, ShardCommand.CombinedAppend, CompletableFuture<Registration>>
      sender;
  private final FlushScheduler scheduler;
  private final LongSupplier clockNs;
  private BlockGroup openGroup = new BlockGroup();
  private long nextFlushNs;

  BlockCombiner(
      int shard,
      BiFunction<ShardBlock, ShardCommand.CombinedAppend, CompletableFuture<Registration>> sender,
      FlushScheduler scheduler,
      LongSupplier clockNs) {
    this.shard = shard;
    this.sender = sender;
    this.scheduler = scheduler;
    this.clockNs = clockNs;
    nextFlushNs = clockNs.getAsLong();
  }

  /**
   * Registers {@code attempt} unless it is null, and appends {@code block}. If the result is not
   * accepted, the caller must repeat both with separate commands.
   */
  synchronized CompletableFuture<Registration> addBlock(
      BatchId batch, @Nullable BatchAttempt attempt, Receipt receipt, SmallBlock block) {
    BlockGroup group = openGroup;
    long nowNs = clockNs.getAsLong();
    if (group.blocks.isEmpty() && nowNs - nextFlushNs >= 0) {
      nextFlushNs = nowNs + INTERVAL_NS;
      return CompletableFuture.completedFuture(SEND_ALONE);
    } else if (!group.producers.add(batch.producer())) {
      return CompletableFuture.completedFuture(SEND_ALONE);
    }
    WaitingBlock waiting =
        new WaitingBlock(batch, attempt, receipt, block, new CompletableFuture<>());
    group.blocks.add(waiting);
    group.byteCount += block.messages().getSize();
    try {
      if (group.byteCount >= ChunkBodies.TARGET_CHUNK_BYTES - SmallBlock.MAX_BATCH_BYTES) {
        openGroup = new BlockGroup();
        scheduler.scheduleFlush(() -> flushGroup(group), 0);
      } else if (group.blocks.size() == 1) {
        scheduler.scheduleFlush(() -> flushGroup(group), nextFlushNs - nowNs);
      }
    } catch (RejectedExecutionException e) {
      openGroup = new BlockGroup();
      waiting.result.completeExceptionally(
          new ShardUnavailableException("this broker is stopping"));
    }
    return waiting.result;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback passes a failure on.
  private void flushGroup(BlockGroup group) {
    if (takeGroup(group)) {
      CompletableFuture.completedFuture(group)
          .thenCompose(this::sendGroup)
          .whenComplete(
              (registration, failure) -> {
                for (WaitingBlock waiting : group.blocks) {
                  if (failure == null) {
                    waiting.result.complete(adaptResult(registration, waiting.batch));
                  } else {
                    waiting.result.completeExceptionally(failure);
                  }
                }
              });
    }
  }

  /** Returns false if the group was sent already, because it had become full. */
  private synchronized boolean takeGroup(BlockGroup group) {
    if (group.isTaken) {
      return false;
    }
    group.isTaken = true;
    openGroup = group.equals(openGroup) ? new BlockGroup() : openGroup;
    nextFlushNs = clockNs.getAsLong() + INTERVAL_NS;
    return true;
  }

  private static Registration adaptResult(Registration shared, BatchId batch) {
    return shared.isAccepted()
        ? new Registration(shared.outcome(), batch.sequence(), 0, shared.receipt())
        : SEND_ALONE;
  }

  /** The requests are concurrent, so any order is valid. That of their arrival encodes best. */
  private CompletableFuture<Registration> sendGroup(BlockGroup group) {
    long nowNs = clockNs.getAsLong();
    group.blocks.sort(Comparator.comparingLong(waiting -> waiting.block.arrivalNs() - nowNs));
    long arrivalNs = group.blocks.get(0).block.arrivalNs();
    long attemptNs = nowNs;
    MessageBlockWriter messages = new MessageBlockWriter(group.byteCount + 64);
    List<CombinedMember> members = new ArrayList<>(group.blocks.size());
    for (WaitingBlock waiting : group.blocks) {
      MessageBlockWriter own = waiting.block.messages();
      messages.appendEncoded(own.getBuffer(), 0, own.getSize(), own.getCount());
      long lagMs = TimeUnit.NANOSECONDS.toMillis(waiting.block.arrivalNs() - arrivalNs);
      members.add(
          new CombinedMember(
              waiting.batch, waiting.attempt, waiting.receipt, own.getCount(), (int) lagMs));
      attemptNs += Math.min(0, waiting.block.attemptNs() - attemptNs);
    }
    ShardBlock block =
        messages.getCount() == 0
            ? new ShardBlock(shard, List.of(), List.of(), arrivalNs, attemptNs)
            : new SmallBlock(shard, messages, arrivalNs, attemptNs).compressBlock();
    return sender.apply(block, new ShardCommand.CombinedAppend(members, block.chunks()));
  }
}
