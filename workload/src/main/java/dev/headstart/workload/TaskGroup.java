package dev.headstart.workload;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Threads that are stopped together, and the first failure among them. One thread owns it. */
public final class TaskGroup {
  @FunctionalInterface
  public interface Task {
    void run() throws IOException, InterruptedException;
  }

  private final List<Thread> threads = new ArrayList<>();
  private final AtomicReference<Throwable> failure = new AtomicReference<>();
  private volatile boolean stopping;

  /** Runs {@code task} on a new thread. The result completes when the task ends in any way. */
  public CompletableFuture<Void> startTask(String name, Task task) {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    Thread thread =
        new Thread(
            () -> {
              try {
                task.run();
              } catch (IOException | InterruptedException | RuntimeException | Error e) {
                if (!stopping) {
                  failure.compareAndSet(null, e);
                }
              } finally {
                completion.complete(null);
              }
            },
            name);
    thread.setDaemon(true);
    threads.add(thread);
    thread.start();
    return completion;
  }

  /** Runs a task that ends only when the group stops. */
  public void startLoop(String name, Task task) {
    var unused = startTask(name, task);
  }

  public @Nullable Throwable getFailure() {
    return failure.get();
  }

  /** Interrupts the threads, runs {@code closeSockets} to unblock their I/O, and joins them. */
  public void stopTasks(Runnable closeSockets) throws InterruptedException {
    stopping = true;
    threads.forEach(Thread::interrupt);
    closeSockets.run();
    for (Thread thread : threads) {
      thread.join();
    }
  }
}
