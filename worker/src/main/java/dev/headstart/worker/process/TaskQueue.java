package dev.headstart.worker.process;

import dev.headstart.core.net.Connection;
import dev.headstart.core.task.TaskKind;
import dev.headstart.core.task.TaskRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The tasks that a worker has received from all brokers. Reissued tasks come first, because they
 * block a shard's output. Thread-safe, with one consumer.
 */
final class TaskQueue {
  /** Credits keep the queue far shorter; this bound closes the connection of a faulty broker. */
  private static final int MAX_TASKS = 256;

  record Entry(Connection connection, TaskRequest task, long arrivalNs) {}

  private final Deque<Entry> entries = new ArrayDeque<>();
  private boolean consumerBusy;

  synchronized void addTask(Connection connection, TaskRequest task) {
    if (entries.size() >= MAX_TASKS) {
      throw new IllegalStateException("more than " + MAX_TASKS + " tasks are queued");
    }
    Entry entry = new Entry(connection, task, System.nanoTime());
    if (task.kind() != TaskKind.BATCH) {
      entries.addFirst(entry);
    } else {
      entries.addLast(entry);
    }
    notifyAll();
  }

  /** Marks the previous task as finished. Returns the next, or null within {@code timeoutMs}. */
  synchronized @Nullable Entry pollTask(long timeoutMs) throws InterruptedException {
    consumerBusy = false;
    notifyAll();
    if (entries.isEmpty()) {
      TimeUnit.MILLISECONDS.timedWait(this, timeoutMs);
    }
    consumerBusy = !entries.isEmpty();
    return entries.poll();
  }

  synchronized void awaitIdle() throws InterruptedException {
    while (consumerBusy || !entries.isEmpty()) {
      wait();
    }
  }

  /** Returns the queued tasks of every connection but {@code connection}. */
  synchronized List<TaskRequest> getCompetingTasks(Connection connection) {
    List<TaskRequest> tasks = new ArrayList<>();
    for (Entry entry : entries) {
      if (!entry.connection().equals(connection)) {
        tasks.add(entry.task());
      }
    }
    return tasks;
  }
}
