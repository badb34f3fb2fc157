package dev.headstart.broker.dispatch;

import dev.headstart.core.task.TaskKind;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The tasks that need another attempt, oldest messages first, since those block the output. */
final class RetryQueue {
  /** A reissue blocks the output and may reach a slower worker, so it is split over several. */
  private static final int MAX_ISOLATED_MESSAGES = 25;

  private static final Comparator<Task> BY_SEQUENCE =
      Comparator.comparingLong(task -> task.segment().sequence);

  private final Queue<Task> tasks = new PriorityQueue<>(BY_SEQUENCE);

  /** The whole batches, which a function can take too. */
  private final Queue<Task> batches = new PriorityQueue<>(BY_SEQUENCE);

  void addTask(Task task) {
    (task.kind() == TaskKind.BATCH ? batches : tasks).add(task);
  }

  /** Queues the unresolved messages of {@code task} for isolated scoring. */
  void reissueTask(Task task) {
    FeedSegment segment = task.segment();
    int[] indexes = task.filterUnresolved().indexes();
    for (int start = 0; start < indexes.length; start += MAX_ISOLATED_MESSAGES) {
      int end = Math.min(indexes.length, start + MAX_ISOLATED_MESSAGES);
      tasks.add(new Task(segment, Arrays.copyOfRange(indexes, start, end), TaskKind.ISOLATED));
    }
  }

  /** Removes and returns the first task that still has an unresolved message. */
  @Nullable Task pollTask() {
    Task task = peekUnresolved(tasks);
    Task batch = peekUnresolved(batches);
    return (batch != null && (task == null || BY_SEQUENCE.compare(batch, task) < 0)
            ? batches
            : tasks)
        .poll();
  }

  /** The same among the whole batches. */
  @Nullable Task pollBatch() {
    return peekUnresolved(batches) == null ? null : batches.poll();
  }

  private static @Nullable Task peekUnresolved(Queue<Task> queue) {
    while (!queue.isEmpty() && queue.element().isResolved()) {
      queue.remove();
    }
    return queue.peek();
  }
}
