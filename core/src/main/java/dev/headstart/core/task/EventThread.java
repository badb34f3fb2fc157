package dev.headstart.core.task;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;

/**
 * Drives a single-threaded state machine: runs the submitted events in order, then one cycle
 * action, which also runs at a fixed interval without events. Each receives the monotonic time in
 * milliseconds, read once per cycle. Thread-safe.
 */
public final class EventThread implements AutoCloseable {

  private static final int MAX_QUEUED_EVENTS = 1 << 16;

  private final BlockingQueue<LongConsumer> queue = new ArrayBlockingQueue<>(MAX_QUEUED_EVENTS);
  private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();
  private volatile boolean closed;
  private volatile long intervalMs;

  /** Starts the thread. Events may be submitted earlier. */
  public void start(String name, long intervalMs, LongConsumer cycleAction) {
    this.intervalMs = intervalMs;
    Thread thread = new Thread(() -> runCycles(cycleAction), name);
    thread.setDaemon(true);
    thread.start();
  }

  /** Changes the longest time between two cycles, from the end of the current or next one. */
  public void setIntervalMs(long intervalMs) {
    this.intervalMs = intervalMs;
  }

  /** Queues {@code event}, waiting while the queue is full. Drops it after {@link #close}. */
  public void submit(LongConsumer event) {
    while (!closed && !queue.offer(event)) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
    }
  }

  /** Waits for the current cycle of the started thread to end. */
  @Override
  public void close() {
    closed = true;
    queue.offer(nowMs -> {});
    stopped.join();
  }

  private void runCycles(LongConsumer cycleAction) {
    long startNs = System.nanoTime();
    List<LongConsumer> events = new ArrayList<>();
    try {
      while (!closed) {
        LongConsumer first = queue.poll(intervalMs, TimeUnit.MILLISECONDS);
        if (first != null) {
          events.add(first);
          queue.drainTo(events);
        }
        events.add(cycleAction);
        long nowMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
        for (LongConsumer event : events) {
          LoopGuard.runGuarded(() -> event.accept(nowMs));
        }
        events.clear();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      stopped.complete(true);
    }
  }
}
