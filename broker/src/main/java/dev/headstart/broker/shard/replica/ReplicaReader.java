package dev.headstart.broker.shard.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.headstart.broker.shard.ReadRequest;
import dev.headstart.broker.shard.segment.DamagedFileException;
import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.broker.shard.state.FileRepairer;
import dev.headstart.broker.shard.state.ShardState;
import dev.headstart.broker.shard.state.StoredRecordReader;
import dev.headstart.core.record.StoredRecords;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/**
 * Reads scored records from one replica. Everything applied is committed, so any replica gives the
 * same records, however far it lags. Thread-safe; no method blocks.
 */
public final class ReplicaReader {
  /** Serving this many readers from memory costs the apply thread less than waking another one. */
  private static final int MAX_INLINE_WAITERS = 2;

  private final ShardState state;
  private final FileRepairer repairer;
  private final ReadExecutors executors;
  private final Set<CompletableFuture<Boolean>> waiters = ConcurrentHashMap.newKeySet();

  ReplicaReader(ShardState state, FileRepairer repairer, ReadExecutors executors) {
    this.state = state;
    this.repairer = repairer;
    this.executors = executors;
  }

  /**
   * Waits until the stripe's next offset is scored or the wait ends, then reads. Fails on a damaged
   * file.
   */
  public CompletableFuture<StoredRecords> read(ReadRequest request) {
    return readBefore(
        request, System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(request.maxWaitMs()));
  }

  /** Signals that scores have been committed. */
  void wakeWaiters() {
    Runnable wakeUp = () -> List.copyOf(waiters).forEach(waiter -> waiter.complete(true));
    if (waiters.size() <= MAX_INLINE_WAITERS) {
      wakeUp.run();
    } else {
      executors.getWakeUpExecutor().execute(wakeUp);
    }
  }

  @SuppressWarnings("CollectionUndefinedEquality") // Waiters are compared by identity.
  private CompletableFuture<StoredRecords> readBefore(ReadRequest request, long deadlineNs) {
    long remainingNs = deadlineNs - System.nanoTime();
    if (isScored(request.stripe().findNextOffset(request.offset())) || remainingNs <= 0) {
      return readNow(request);
    }
    CompletableFuture<Boolean> waiter = new CompletableFuture<>();
    waiters.add(waiter);
    if (isScored(request.stripe().findNextOffset(request.offset()))) {
      waiter.complete(true);
    }
    return waiter
        .completeOnTimeout(false, remainingNs, TimeUnit.NANOSECONDS)
        .thenCompose(
            ignored -> {
              waiters.remove(waiter);
              return readBefore(request, deadlineNs);
            });
  }

  private boolean isScored(long offset) {
    long scoredCount = state.getScoredCount();
    return state.getTimeline().toIndex(offset) < scoredCount;
  }

  private CompletableFuture<StoredRecords> readNow(ReadRequest request) {
    boolean isScored = isScored(request.offset());
    StoredRecords cached = StoredRecordReader.read(state, request, SegmentLog::readTail);
    if (!isScored || !cached.isEmpty() || cached.isExpired()) {
      return completedFuture(cached);
    }
    try {
      return CompletableFuture.supplyAsync(
          () -> readFromDisk(request), executors.getCatchUpExecutor());
    } catch (RejectedExecutionException e) {
      return failedFuture(e);
    }
  }

  private StoredRecords readFromDisk(ReadRequest request) {
    try {
      return StoredRecordReader.read(state, request, SegmentLog::read);
    } catch (DamagedFileException e) {
      repairer.startRepair(e);
      throw new UncheckedIOException(e);
    }
  }
}
