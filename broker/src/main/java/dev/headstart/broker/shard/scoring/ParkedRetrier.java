package dev.headstart.broker.shard.scoring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.headstart.broker.dispatch.Dispatcher;
import dev.headstart.broker.dispatch.RetryResult;
import dev.headstart.broker.shard.ChunkSource;
import dev.headstart.broker.shard.segment.DamagedFileException;
import dev.headstart.broker.shard.state.FileRepairer;
import dev.headstart.broker.shard.state.ShardCommand;
import dev.headstart.broker.shard.state.ShardState;
import dev.headstart.core.task.LoopGuard;
import dev.headstart.replication.GroupId;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/**
 * Retries a shard's parked records during one leadership, and commits their results. It has its own
 * thread, because the texts may be on disk. Nothing here is durable: the next leader finds the same
 * list, and the state ignores a second result for a record.
 */
public final class ParkedRetrier implements AutoCloseable {
  private static final int MAX_RECORDS_PER_REQUEST = 128;
  private static final long POLL_INTERVAL_NS = MILLISECONDS.toNanos(200);

  /** Bounds the share of a core that reading texts takes while none of them gets a score. */
  private static final int PAUSE_PER_READ_DURATION = 20;

  private final int shard;
  private final ShardState state;
  private final Dispatcher dispatcher;
  private final ChunkSource lanes;
  private final FileRepairer repairer;
  private final Function<ShardCommand, CompletableFuture<?>> submitCommand;
  private final RetrySchedule schedule;
  private final Thread thread;
  private volatile CompletableFuture<?> pendingCall = new CompletableFuture<>();
  private volatile boolean isClosed;

  public ParkedRetrier(
      GroupId group,
      ShardState state,
      Dispatcher dispatcher,
      ChunkSource lanes,
      FileRepairer repairer,
      Function<ShardCommand, CompletableFuture<?>> submitCommand) {
    shard = group.index();
    this.state = state;
    this.dispatcher = dispatcher;
    this.lanes = lanes;
    this.repairer = repairer;
    this.submitCommand = submitCommand;
    schedule =
        new RetrySchedule(
            state.getParkedList()::listIndexes, state.getScoredCount(), readClockMs());
    thread = LoopGuard.createThread(group + "-retries", this::runLoop, () -> isClosed);
    thread.start();
  }

  @Override
  public void close() {
    isClosed = true;
    pendingCall.cancel(false);
    LockSupport.unpark(thread);
  }

  private void runLoop() {
    while (!isClosed) {
      List<Long> indexes =
          schedule.pollIndexes(state.getScoredCount(), MAX_RECORDS_PER_REQUEST, readClockMs());
      try {
        LockSupport.parkNanos(indexes.isEmpty() ? POLL_INTERVAL_NS : retryRecords(indexes));
      } catch (CancellationException | CompletionException e) {
        // The leadership has ended, or a lane or the commit has failed. The records are still
        // listed.
        LockSupport.parkNanos(POLL_INTERVAL_NS);
      }
    }
  }

  /** Returns the nanoseconds to pause afterwards. */
  private long retryRecords(List<Long> indexes) {
    long startNs = System.nanoTime();
    RetryBatch batch = new RetryBatch(shard, state, lanes);
    for (long index : indexes) {
      try {
        batch.addRecord(index);
      } catch (DamagedFileException e) {
        repairer.startRepair(e);
      }
    }
    long readNs = System.nanoTime() - startNs;

    RetryResult result = awaitCall(dispatcher.retryTexts(batch.buildTexts()));
    ShardCommand.RetryResults command = batch.createCommand(result);
    if (command.results().isEmpty()) {
      return PAUSE_PER_READ_DURATION * readNs;
    }
    awaitCall(submitCommand.apply(command));
    return 0;
  }

  private <T> T awaitCall(CompletableFuture<T> call) {
    pendingCall = call;
    if (isClosed) {
      call.cancel(false);
    }
    return call.join();
  }

  private static long readClockMs() {
    return NANOSECONDS.toMillis(System.nanoTime());
  }
}
