package dev.headstart.broker.output;

import dev.headstart.broker.http.ThreadPools;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * The threads that encode for all score streams of one broker. Tasks must be short and must not
 * block. Thread-safe.
 *
 * <p>Current streams go first. In each class, every other task is the one that has waited longest,
 * so none starves. That order alone would keep the streams apart, each encoding for itself
 * (journal/reader-recovery.md). So the others are from the current stream that is furthest behind,
 * which gathers the current ones, or from the catching-up stream that is least behind, so that
 * those reach the tail one by one.
 */
final class StreamPool {
  /** Streams that catch up get at least one in this many tasks. */
  private static final int CATCH_UP_PERIOD = 8;

  private record Task(Backlog backlog, Runnable action) {}

  /** The tasks of one class, in order of arrival. {@code limits.max_consumers} bounds them. */
  private static final class TaskQueue {
    private final List<Task> tasks = new ArrayList<>();
    private final Comparator<Task> preference;
    private boolean usesPreference;

    TaskQueue(Comparator<Task> preference) {
      this.preference = preference;
    }

    Task removeNext() {
      usesPreference = !usesPreference;
      return tasks.remove(usesPreference ? tasks.indexOf(Collections.min(tasks, preference)) : 0);
    }
  }

  private static final Comparator<Task> BY_AGE =
      Comparator.comparingLong(task -> task.backlog().ageMs());

  private final TaskQueue current = new TaskQueue(BY_AGE.reversed());
  private final TaskQueue catchingUp = new TaskQueue(BY_AGE);
  private final Executor threads;
  private int currentTaskCount;

  StreamPool(Executor threads) {
    this.threads = threads;
  }

  /** Leaves half of the cores to writes. */
  static StreamPool create() {
    int threadCount = Math.max(2, Runtime.getRuntime().availableProcessors() / 2);
    return new StreamPool(ThreadPools.createIdleEndingPool("score-stream", threadCount));
  }

  void execute(Backlog backlog, Runnable action) {
    synchronized (this) {
      (backlog.isCatchingUp() ? catchingUp : current).tasks.add(new Task(backlog, action));
    }
    threads.execute(() -> removeNextTask().action().run());
  }

  /** Discards {@code action} if a task of its class or of a current stream is waiting. */
  void executeOptional(Backlog backlog, Runnable action) {
    if (!hasWaitingTask(backlog)) {
      execute(backlog, action);
    }
  }

  private synchronized boolean hasWaitingTask(Backlog backlog) {
    return !current.tasks.isEmpty() || (backlog.isCatchingUp() && !catchingUp.tasks.isEmpty());
  }

  private synchronized Task removeNextTask() {
    if (catchingUp.tasks.isEmpty()
        || (!current.tasks.isEmpty() && ++currentTaskCount < CATCH_UP_PERIOD)) {
      return current.removeNext();
    }
    currentTaskCount = 0;
    return catchingUp.removeNext();
  }
}
