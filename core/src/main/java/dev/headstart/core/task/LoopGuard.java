package dev.headstart.core.task;

import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Passes a loop's unchecked exceptions to its thread's {@link Thread.UncaughtExceptionHandler}.
 * Without it, an exception silently cancels a periodic task, or ends a thread that others wait for.
 */
public final class LoopGuard {
  private static final long REPORT_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private LoopGuard() {}

  /** Runs one iteration of a loop that continues after a failure. */
  public static void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      reportFailure(e);
    }
  }

  /** Runs {@code task} now, and {@code intervalMs} after each run, whether or not that failed. */
  public static void scheduleRepeating(
      ScheduledExecutorService executor, long intervalMs, Runnable task) {
    var unused =
        executor.scheduleWithFixedDelay(
            () -> runGuarded(task), 0, intervalMs, TimeUnit.MILLISECONDS);
  }

  /**
   * Creates a daemon thread for a loop that cannot continue after a failure. The thread then
   * reports that failure at least once a second until {@code isClosed}.
   */
  public static Thread createThread(String name, Runnable loop, BooleanSupplier isClosed) {
    Thread thread =
        new Thread(
            () -> {
              try {
                loop.run();
              } catch (RuntimeException | Error e) {
                while (!isClosed.getAsBoolean()) {
                  reportFailure(e);
                  LockSupport.parkNanos(REPORT_INTERVAL_NS);
                }
              }
            },
            name);
    thread.setDaemon(true);
    return thread;
  }

  public static void reportFailure(Throwable failure) {
    Thread thread = Thread.currentThread();
    thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
  }
}
