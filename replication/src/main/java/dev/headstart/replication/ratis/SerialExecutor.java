package dev.headstart.replication.ratis;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Function;

/** One thread with a bounded queue, for calls into Ratis that can block on its locks. */
public final class SerialExecutor implements AutoCloseable {
  private static final int MAX_QUEUED_TASKS = 4096;

  private final ExecutorService executor;
  private final Set<CompletableFuture<?>> pendingResults = ConcurrentHashMap.newKeySet();

  public SerialExecutor(String threadName) {
    this(threadName, Thread.currentThread().getThreadGroup());
  }

  /** {@code threads} also receives each {@link Error} that a task throws. */
  SerialExecutor(String threadName, ThreadGroup threads) {
    executor =
        new ThreadPoolExecutor(
            1,
            1,
            0,
            SECONDS,
            new LinkedBlockingQueue<>(MAX_QUEUED_TASKS),
            new DefaultThreadFactory(threadName, true, Thread.NORM_PRIORITY, threads));
  }

  /** Runs {@code task} after all earlier ones. Fails if the queue is full or closed. */
  public <T> CompletableFuture<T> submit(Callable<T> task) {
    return start(task, executor);
  }

  private static <T> CompletableFuture<T> start(Callable<T> task, Executor executor) {
    CompletableFuture<T> result = new CompletableFuture<>();
    try {
      executor.execute(
          () -> {
            try {
              result.complete(task.call());
            } catch (Exception e) {
              result.completeExceptionally(e);
            } catch (Error e) {
              result.completeExceptionally(e);
              throw e;
            }
          });
    } catch (RejectedExecutionException e) {
      result.completeExceptionally(e);
    }
    return result;
  }

  /** Like {@link #submit}, but the next task does not wait for the future of this one. */
  <T> CompletableFuture<T> submitAsync(Callable<CompletableFuture<T>> task) {
    return startAsync(task, /* usesCallerThread= */ false);
  }

  /** With {@code usesCallerThread}, the task is not queued, but {@link #close} still fails it. */
  // The callback passes a failure on, and futures are compared by identity.
  @SuppressWarnings({"FutureReturnValueIgnored", "CollectionUndefinedEquality"})
  <T> CompletableFuture<T> startAsync(
      Callable<CompletableFuture<T>> task, boolean usesCallerThread) {
    CompletableFuture<T> result = new CompletableFuture<>();
    pendingResults.add(result);
    start(task, usesCallerThread && !executor.isShutdown() ? Runnable::run : executor)
        .thenCompose(Function.identity())
        .whenComplete(
            (value, failure) -> {
              pendingResults.remove(result);
              if (failure == null) {
                result.complete(value);
              } else {
                result.completeExceptionally(failure);
              }
            });
    return result;
  }

  /** Fails the results of {@link #submitAsync}, which a stopped Ratis server never completes. */
  @Override
  public void close() {
    executor.shutdown();
    pendingResults.forEach(
        result ->
            result.completeExceptionally(
                new CompletionException(new IOException("the replica has stopped"))));
  }
}
