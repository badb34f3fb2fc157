package dev.headstart.broker.shard.replica;

import dev.headstart.broker.shard.segment.DamagedFileException;
import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.broker.shard.segment.VerificationCursor;
import dev.headstart.broker.shard.state.FileRepairer;
import dev.headstart.core.task.LoopGuard;
import dev.headstart.replication.GroupId;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that writes a replica's segment files, so that the apply thread never waits for the
 * disk. A failed write, as on a full disk, is repeated while the records stay in memory. It also
 * verifies stored pages in rotation, which finds damage in data that nobody reads.
 */
public final class SegmentMaintainer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentMaintainer.class);
  private static final long INTERVAL_MS = 250;

  private final List<SegmentLog> logs;
  private final FileRepairer repairer;
  private final ScheduledExecutorService executor;
  private final List<VerificationCursor> cursors;
  private boolean isWriteFailing;

  public SegmentMaintainer(GroupId group, List<SegmentLog> logs, FileRepairer repairer) {
    this.logs = logs;
    this.repairer = repairer;
    cursors = logs.stream().map(VerificationCursor::new).toList();
    executor =
        Executors.newSingleThreadScheduledExecutor(
            new DefaultThreadFactory(group + "-segments", true));
    LoopGuard.scheduleRepeating(
        executor,
        INTERVAL_MS,
        () -> {
          tryWriteLogs();
          verifyNextPages();
        });
  }

  /** Writes every record appended so far, then calls {@code supplier}, both on this thread. */
  public <T> CompletableFuture<T> supplyAfterWrite(Supplier<T> supplier) {
    return CompletableFuture.supplyAsync(
        () -> {
          writeLogs();
          return supplier.get();
        },
        executor);
  }

  /** Blocks the apply thread while unwritten records exceed the cache, which bounds memory. */
  public void awaitCacheSpace() throws IOException {
    if (logs.stream().anyMatch(SegmentLog::isOverMemoryLimit)) {
      try {
        CompletableFuture.runAsync(this::writeLogs, executor).join();
      } catch (CompletionException e) {
        throw new IOException("unwritten records exceed storage.cache_size", e);
      }
    }
  }

  /** Returns after the last write has ended, even if the calling thread is interrupted. */
  @Override
  public void close() {
    if (!executor.isShutdown()) {
      CompletableFuture.runAsync(executor::shutdown, executor).join();
    }
  }

  private void writeLogs() {
    try {
      for (SegmentLog log : logs) {
        log.writePending();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void tryWriteLogs() {
    try {
      writeLogs();
      if (isWriteFailing) {
        LOG.info("Segment files are writable again");
      }
      isWriteFailing = false;
    } catch (UncheckedIOException e) {
      if (!isWriteFailing) {
        LOG.error("Cannot write a segment file; retrying: {}", e.getMessage());
      }
      isWriteFailing = true;
    }
  }

  private void verifyNextPages() {
    for (VerificationCursor cursor : cursors) {
      try {
        cursor.verifyPages(INTERVAL_MS);
      } catch (DamagedFileException e) {
        repairer.startRepair(e);
      }
    }
  }
}
