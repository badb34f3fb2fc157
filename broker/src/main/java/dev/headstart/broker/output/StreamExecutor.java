package dev.headstart.broker.output;

import dev.headstart.core.task.LoopGuard;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Runs the tasks of one stream in order on the {@link StreamPool}. The tasks that are queued when
 * the stream's turn comes share one time slice. The queue is bounded because each task answers one
 * of the stream's own reads or writes. Thread-safe.
 */
final class StreamExecutor implements Executor {
  private static final long TIME_SLICE_NS = TimeUnit.MILLISECONDS.toNanos(1);

  private final StreamPool pool;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private boolean isScheduled;
  private volatile Backlog backlog = Backlog.NONE;
  private long sliceStartNs;

  StreamExecutor(StreamPool pool) {
    this.pool = pool;
  }

  /** Sets the priority of the following time slices. */
  void setBacklog(Backlog backlog) {
    this.backlog = backlog;
  }

  /** If true, the running task, which alone may call this, must queue the rest of its work. */
  boolean hasTimeSliceEnded() {
    return System.nanoTime() - sliceStartNs >= TIME_SLICE_NS;
  }

  /** Runs {@code task} beside this stream's other tasks, or not at all if the pool is busy. */
  void executeConcurrently(Runnable task) {
    pool.executeOptional(backlog, task);
  }

  @Override
  public synchronized void execute(Runnable task) {
    tasks.add(task);
    if (!isScheduled) {
      scheduleTasks();
    }
  }

  private synchronized void scheduleTasks() {
    isScheduled = !tasks.isEmpty();
    if (isScheduled) {
      pool.execute(backlog, this::runTimeSlice);
    }
  }

  private void runTimeSlice() {
    sliceStartNs = System.nanoTime();
    removeTasks().forEach(LoopGuard::runGuarded);
    scheduleTasks();
  }

  private synchronized List<Runnable> removeTasks() {
    List<Runnable> removed = List.copyOf(tasks);
    tasks.clear();
    return removed;
  }
}
