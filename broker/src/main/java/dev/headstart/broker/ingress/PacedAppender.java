package dev.headstart.broker.ingress;

import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.KeySource;
import dev.headstart.broker.shard.Receipt;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.broker.shard.ShardService;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Saves a large batch in parts, each once the limiter has room for it. Output is in log order, so a
 * batch that entered the log whole would delay every later message of its shards. Thread-safe.
 */
final class PacedAppender {
  private static final long POLL_INTERVAL_MS = 50;
  private static final int MAX_POLLS_WITHOUT_PROGRESS = 200;
  static final Executor POLL_EXECUTOR =
      CompletableFuture.delayedExecutor(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);

  /** Key reservations last 30 s, and a batch can take minutes. */
  static final long KEY_RENEWAL_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);

  /** The progress of one attempt, whose steps run one after another. */
  private static final class Attempt {
    final BatchId id;
    final Receipt receipt;
    final List<ShardBlock> blocks;

    final int[] savedCounts;
    long keysRenewedNs;

    Attempt(BatchId id, Receipt receipt, List<ShardBlock> blocks, long nowNs) {
      this.id = id;
      this.receipt = receipt;
      this.blocks = blocks;
      savedCounts = new int[blocks.size()];
      keysRenewedNs = nowNs;
    }

    int countRemainingMessages() {
      return blocks.stream().mapToInt(ShardBlock::getMessageCount).sum()
          - Arrays.stream(savedCounts).sum();
    }
  }

  private final LongSupplier clockNs;
  private final ShardService shards;
  private final BatchLimiter limiter;
  private final LargeBatchAttempts attempts = new LargeBatchAttempts();

  PacedAppender(ShardService shards, BatchLimiter limiter, LongSupplier clockNs) {
    this.clockNs = clockNs;
    this.shards = shards;
    this.limiter = limiter;
  }

  boolean isIdle(String tenant) {
    return attempts.isIdle(tenant);
  }

  /** Completes when {@code blocks} are saved, by any of its attempts. */
  CompletableFuture<Void> appendBlocks(
      String tenant, BatchId id, Receipt receipt, List<ShardBlock> blocks) {
    if (!attempts.tryStartAttempt(tenant)) {
      throw ApiException.ofUnavailable("this broker is saving too many large batches; retry");
    }
    // An empty part returns the progress of earlier attempts.
    return CompletableFuture.completedFuture(new Attempt(id, receipt, blocks, clockNs.getAsLong()))
        .thenComposeAsync(attempt -> appendRegisteredPart(attempt, 0))
        .whenComplete((result, failure) -> attempts.endAttempt(tenant));
  }

  /** Each part registers the batch again, so that a later batch of its producer ends it. */
  private CompletableFuture<Void> appendPart(Attempt attempt, int admittedCount) {
    return shards
        .register(new BatchAttempt(attempt.id, BatchAttempt.NO_AGE, attempt.receipt.keyRules()))
        .thenAccept(registration -> IngressErrors.requireAccepted(attempt.id, registration))
        .thenComposeAsync(unused -> appendRegisteredPart(attempt, admittedCount));
  }

  /** Appends an equal share of each block's unsaved messages, and then the further parts. */
  private CompletableFuture<Void> appendRegisteredPart(Attempt attempt, int admittedCount) {
    double share = (double) admittedCount / attempt.countRemainingMessages();
    AtomicInteger skippedCount = new AtomicInteger();
    CompletableFuture<?>[] appends = new CompletableFuture<?>[attempt.blocks.size()];
    Arrays.setAll(
        appends,
        index -> {
          ShardBlock block = attempt.blocks.get(index);
          int firstIndex = attempt.savedCounts[index];
          int endIndex =
              firstIndex + (int) Math.ceil(share * (block.getMessageCount() - firstIndex));
          return shards
              .appendPart(attempt.id, attempt.receipt, block, firstIndex, endIndex)
              .thenAcceptAsync(
                  result -> {
                    attempt.savedCounts[index] = result.savedCount();
                    if (result.isSkipped()) {
                      skippedCount.addAndGet(endIndex - firstIndex);
                    }
                  });
        });
    CompletableFuture<Void> save = CompletableFuture.allOf(appends);
    limiter.observeSave(save);
    return save.thenComposeAsync(
        unused -> {
          // Each block's share is rounded up.
          limiter.refundPart(Math.min(admittedCount, skippedCount.get()));
          return appendNextPart(attempt, 0);
        });
  }

  private CompletableFuture<Void> appendNextPart(Attempt attempt, int pollCount) {
    int remainingCount = attempt.countRemainingMessages();
    if (remainingCount == 0) {
      return CompletableFuture.completedFuture(null);
    }
    if (clockNs.getAsLong() - attempt.keysRenewedNs >= KEY_RENEWAL_INTERVAL_NS) {
      attempt.keysRenewedNs = clockNs.getAsLong();
      // The batch is registered, so it continues whatever the result.
      var unused = shards.checkLimits(KeySource.ofProducer(attempt.id.producer()), attempt.blocks);
    }
    int admittedCount = limiter.admitPart(remainingCount);
    if (admittedCount > 0) {
      return appendPart(attempt, admittedCount);
    }
    if (pollCount == MAX_POLLS_WITHOUT_PROGRESS) {
      throw ApiException.ofUnavailable(
          "the workers have no spare capacity for the last "
              + remainingCount
              + " messages of this large batch; retry");
    }
    return CompletableFuture.completedFuture(pollCount + 1)
        .thenComposeAsync(count -> appendNextPart(attempt, count), POLL_EXECUTOR);
  }
}
