package dev.headstart.core.io;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Runs writes in order on its own thread, so that a hung disk or a full pipe delays their callers
 * by one timeout. Callers then do not wait until the queue has emptied. Thread-safe.
 */
public final class WriterThread {
  /** A blocking write. */
  @FunctionalInterface
  public interface Write {
    void run() throws IOException;
  }

  /** What became of a write. */
  public enum Outcome {
    COMPLETED,
    QUEUED,
    DROPPED
  }

  private final ThreadPoolExecutor executor;
  private final Duration timeout;
  private @Nullable Future<?> lastQueuedWrite;

  public WriterThread(String name, Duration timeout, int queueCapacity) {
    this.timeout = timeout;
    executor =
        new ThreadPoolExecutor(
            1,
            1,
            1,
            TimeUnit.MINUTES,
            new ArrayBlockingQueue<>(queueCapacity),
            task -> {
              Thread thread = new Thread(task, name);
              thread.setDaemon(true);
              return thread;
            });
    executor.allowCoreThreadTimeOut(true);
  }

  /** Queues {@code write}, and throws its failure if that occurs while the caller waits. */
  public synchronized Outcome submitWrite(Write write) throws IOException {
    boolean isBlocked = lastQueuedWrite != null && !lastQueuedWrite.isDone();
    Future<?> result;
    try {
      result =
          executor.submit(
              () -> {
                write.run();
                return null;
              });
    } catch (RejectedExecutionException e) {
      return Outcome.DROPPED;
    }
    lastQueuedWrite = result;
    return !isBlocked && awaitWrites(timeout) ? Outcome.COMPLETED : Outcome.QUEUED;
  }

  /** Returns whether all queued writes ended within {@code maxWait}. */
  public synchronized boolean awaitWrites(Duration maxWait) throws IOException {
    try {
      if (lastQueuedWrite != null) {
        lastQueuedWrite.get(maxWait.toNanos(), TimeUnit.NANOSECONDS);
      }
      return true;
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    } catch (TimeoutException e) {
      return false;
    }
  }
}
