package dev.headstart.worker.process;

import dev.headstart.core.net.Connection;
import dev.headstart.core.task.TaskProtocol;
import dev.headstart.core.task.TaskRequest;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The tasks that a worker has received from all brokers. Reissued tasks come first, because they
 * block a shard's output. Thread-safe, with one consumer.
 */
final class TaskQueue {
  /** Credits keep the queue far shorter; this bound closes the connection of a faulty broker. */
  private static final int MAX_TASKS = 256;

  record Entry(Connection connection, TaskRequest task) {}

  private final Deque<Entry> entries = new ArrayDeque<>();
  private boolean consumerBusy;

  synchronized void addTask(Connection connection, TaskRequest task) {
    if (entries.size() >= MAX_TASKS) {
      throw new IllegalStateException("more than " + MAX_TASKS + " tasks are queued");
    }
    if (task.isolated()) {
      entries.addFirst(new Entry(connection, task));
    } else {
      entries.addLast(new Entry(connection, task));
    }
    notifyAll();
  }

  /** Marks the previous task as finished, and waits for the next. */
  synchronized Entry takeTask() throws InterruptedException {
    consumerBusy = false;
    notifyAll();
    while (entries.isEmpty()) {
      wait();
    }
    consumerBusy = true;
    return entries.remove();
  }

  synchronized void awaitIdle() throws InterruptedException {
    while (consumerBusy || !entries.isEmpty()) {
      wait();
    }
  }

  /**
   * Returns the credits for {@code connection}. The second credit only hides a round trip, so it is
   * withheld while other brokers have queued half a task's worth of work, which hides it as well.
   */
  synchronized int computeCredits(Connection connection, double ratePerSecond) {
    int otherMessages = 0;
    for (Entry entry : entries) {
      if (!entry.connection().equals(connection)) {
        otherMessages += entry.task().texts().getCount();
      }
    }
    double otherWorkMs = 1000.0 * otherMessages / ratePerSecond;
    return otherWorkMs >= TaskProtocol.TASK_DURATION_MS / 2.0 ? 1 : TaskProtocol.MAX_CREDITS;
  }
}
