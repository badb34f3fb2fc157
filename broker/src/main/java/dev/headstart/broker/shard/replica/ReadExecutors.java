package dev.headstart.broker.shard.replica;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The threads that serve the reads of all local replicas. Readers of the tail have their own, so
 * that they never queue behind a disk read and a crowd of them never delays an apply thread.
 */
public final class ReadExecutors implements AutoCloseable {
  private static final int DISK_THREAD_COUNT = 4;
  private static final int CATCH_UP_THREAD_COUNT = 2;
  private static final int MAX_QUEUED_TASKS = 4096;

  private final ThreadPoolExecutor diskExecutor =
      createExecutor("shard-disk-read", DISK_THREAD_COUNT);
  private final ThreadPoolExecutor catchUpExecutor =
      createExecutor("shard-catch-up-read", CATCH_UP_THREAD_COUNT);
  private final ThreadPoolExecutor seriesExecutor = createExecutor("shard-series-read", 1);
  private final ThreadPoolExecutor listingThreads = createExecutor("shard-listing", 1);
  private final ListingExecutor listingExecutor =
      new ListingExecutor(listingThreads, System::nanoTime);
  private final ThreadPoolExecutor wakeUpExecutor = createExecutor("shard-tail-read", 1);

  ReadExecutors() {
    // A reader that misses a wake-up gets the next one, or its timeout.
    wakeUpExecutor.setRejectedExecutionHandler(new ThreadPoolExecutor.DiscardPolicy());
  }

  /** For consumers' disk reads, which must not delay those of {@link #getDiskExecutor}. */
  Executor getCatchUpExecutor() {
    return catchUpExecutor;
  }

  /** For the disk reads that a write waits for. */
  Executor getDiskExecutor() {
    return diskExecutor;
  }

  /** For the newest rows of the series, which are in memory. */
  Executor getSeriesExecutor() {
    return seriesExecutor;
  }

  ListingExecutor getListingExecutor() {
    return listingExecutor;
  }

  Executor getWakeUpExecutor() {
    return wakeUpExecutor;
  }

  @Override
  public void close() {
    diskExecutor.shutdown();
    catchUpExecutor.shutdown();
    seriesExecutor.shutdown();
    listingThreads.shutdown();
    wakeUpExecutor.shutdown();
  }

  /** Returns a pool with a bounded queue, which starts its threads on demand. */
  public static ThreadPoolExecutor createExecutor(String name, int threadCount) {
    return new ThreadPoolExecutor(
        threadCount,
        threadCount,
        0,
        TimeUnit.SECONDS,
        new ArrayBlockingQueue<>(MAX_QUEUED_TASKS),
        new DefaultThreadFactory(name, true));
  }
}
