package dev.headstart.broker.http;

import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The one timeout of a connection. Each request moves it twice, so moving it later only changes a
 * field, and the scheduled task then schedules itself again. Confined to its event loop.
 */
final class ConnectionTimer {
  private final EventExecutor eventLoop;
  private @Nullable Runnable action;
  private long deadlineNs;
  private @Nullable Future<?> task;
  private long taskTimeNs;

  ConnectionTimer(EventExecutor eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Replaces the current timeout. */
  void setTimeout(Duration delay, Runnable newAction) {
    long nowNs = eventLoop.ticker().nanoTime();
    action = newAction;
    // The conversion saturates, and half of the range keeps differences from overflowing.
    deadlineNs = nowNs + Math.min(Long.MAX_VALUE / 2, TimeUnit.NANOSECONDS.convert(delay));
    if (task == null || deadlineNs - taskTimeNs < 0) {
      scheduleTask(nowNs);
    }
  }

  void clearTimeout() {
    action = null;
  }

  /** Also removes the scheduled task, which would keep a closed connection in memory. */
  void close() {
    clearTimeout();
    cancelTask();
  }

  private void scheduleTask(long nowNs) {
    cancelTask();
    taskTimeNs = deadlineNs;
    task = eventLoop.schedule(this::checkDeadline, deadlineNs - nowNs, TimeUnit.NANOSECONDS);
  }

  private void cancelTask() {
    if (task != null) {
      task.cancel(false);
      task = null;
    }
  }

  private void checkDeadline() {
    task = null;
    Runnable current = action;
    long nowNs = eventLoop.ticker().nanoTime();
    if (current != null && nowNs - deadlineNs < 0) {
      scheduleTask(nowNs);
    } else if (current != null) {
      action = null;
      current.run();
    }
  }
}
