package dev.headstart.replication.ratis;

import java.io.IOException;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Restores the order of appends that travel on parallel connections. Raft is safe in any order, but
 * a follower rejects an append that overtakes its predecessor, and the leader then resends its
 * whole window. Not thread-safe.
 *
 * <p>An append is deferred only after its leader has reached this log's end once. From then on, a
 * gap means that an earlier append is in flight or has failed. The leader handles replies in order,
 * so it never waits for a deferred append alone, and no timeout is needed.
 */
final class AppendSequencer {
  static final int MAX_DEFERRED_APPENDS = 64;

  private record DeferredAppend(long firstIndex, CompletableFuture<Void> gapFilled) {}

  private final LongSupplier nextLogIndex;
  private final Queue<DeferredAppend> deferred =
      new PriorityQueue<>(Comparator.comparingLong(DeferredAppend::firstIndex));
  private long contiguousTerm = -1;

  AppendSequencer(LongSupplier nextLogIndex) {
    this.nextLogIndex = nextLogIndex;
  }

  /**
   * Runs {@code append} now, or within the later call that fills the gap before {@code firstIndex}.
   *
   * @param hasEntries false for a probe, which is never deferred
   * @param append must update the log's next index before it returns
   */
  <T> CompletableFuture<T> submitAppend(
      long term, long firstIndex, boolean hasEntries, Supplier<CompletableFuture<T>> append) {
    if (firstIndex > nextLogIndex.getAsLong()) {
      return hasEntries && term == contiguousTerm
          ? deferUntil(firstIndex).thenCompose(gapFilled -> append.get())
          : append.get();
    }
    if (term > contiguousTerm) {
      rejectDeferred("term " + term + " has begun");
      contiguousTerm = term;
    }
    CompletableFuture<T> reply = append.get();
    while (!deferred.isEmpty() && deferred.element().firstIndex() <= nextLogIndex.getAsLong()) {
      deferred.remove().gapFilled().complete(null);
    }
    return reply;
  }

  private void rejectDeferred(String reason) {
    while (!deferred.isEmpty()) {
      deferred.remove().gapFilled().completeExceptionally(new IOException(reason));
    }
  }

  private CompletableFuture<Void> deferUntil(long firstIndex) {
    if (deferred.size() >= MAX_DEFERRED_APPENDS) {
      rejectDeferred(MAX_DEFERRED_APPENDS + " appends await log index " + nextLogIndex.getAsLong());
    }
    CompletableFuture<Void> gapFilled = new CompletableFuture<>();
    deferred.add(new DeferredAppend(firstIndex, gapFilled));
    return gapFilled;
  }
}
