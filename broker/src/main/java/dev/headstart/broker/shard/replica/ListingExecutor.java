package dev.headstart.broker.shard.replica;

import dev.headstart.broker.shard.ShardUnavailableException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Runs the listings of matches and players, whose work grows with the keys of a shard. No write and
 * no stream waits for its threads. Thread-safe.
 */
final class ListingExecutor {
  /** A task that starts later would finish after its caller's timeout. */
  private static final long MAX_WAIT_NS = TimeUnit.SECONDS.toNanos(1);

  private final Executor executor;
  private final LongSupplier clockNs;

  ListingExecutor(Executor executor, LongSupplier clockNs) {
    this.executor = executor;
    this.clockNs = clockNs;
  }

  <T> CompletableFuture<T> submitListing(Supplier<T> listing) {
    long submittedNs = clockNs.getAsLong();
    try {
      return CompletableFuture.supplyAsync(
          () -> {
            if (clockNs.getAsLong() - submittedNs > MAX_WAIT_NS) {
              throw createOverloadError();
            }
            return listing.get();
          },
          executor);
    } catch (RejectedExecutionException e) {
      return CompletableFuture.failedFuture(createOverloadError());
    }
  }

  private static ShardUnavailableException createOverloadError() {
    return new ShardUnavailableException("the shard's leader has too many listings to compute");
  }
}
