package dev.headstart.connect;

import java.io.IOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;

/** A task's background threads. The first failure among them fails the task. Thread-safe. */
final class TaskThreads implements AutoCloseable {
  interface Loop {
    void run() throws IOException, InterruptedException, ExecutionException;
  }

  private final ExecutorService threads =
      Executors.newCachedThreadPool(
          task -> {
            Thread thread = new Thread(task, "headstart-connect");
            thread.setDaemon(true);
            return thread;
          });
  private volatile @Nullable ConnectException failure;

  /**
   * Runs {@code loop} until it returns or is interrupted. {@code name} starts its error message.
   */
  Future<?> startLoop(String name, Loop loop) {
    return threads.submit(
        () -> {
          try {
            loop.run();
          } catch (InterruptedException | InterruptException e) {
            Thread.currentThread().interrupt();
          } catch (IOException | ExecutionException | RuntimeException | Error e) {
            if (!Thread.currentThread().isInterrupted()) {
              failure = new ConnectException(name + ": " + e.getMessage(), e);
            }
          }
        });
  }

  boolean hasFailed() {
    return failure != null;
  }

  void throwIfFailed() {
    ConnectException first = failure;
    if (first != null) {
      throw first;
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
