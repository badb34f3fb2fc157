package dev.headstart.broker.control;

import static dev.headstart.core.task.LoopGuard.runGuarded;

import dev.headstart.autoscaler.signal.TrafficDigest;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * A thread that runs a task once per digest interval, and other tasks in between.
 *
 * <p>Runs are aligned with the wall clock, so that with synchronized clocks all brokers report
 * together and the controller decides just after their reports arrive. A clock step only shifts
 * that phase, and a pause causes no catch-up runs.
 */
@SuppressWarnings("FutureReturnValueIgnored") // runGuarded reports each task's failure.
final class IntervalTimer implements AutoCloseable {

  private static final long MIN_DELAY_MS = TrafficDigest.INTERVAL_MS / 4;

  private final ScheduledThreadPoolExecutor executor;

  IntervalTimer(String threadName) {
    executor =
        new ScheduledThreadPoolExecutor(
            1, new DefaultThreadFactory(threadName, true), (task, closedExecutor) -> {});
  }

  /** Returns the monotonic clock of the control plane. */
  static long getNowMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  /** Runs {@code task} {@code phaseMs} after the start of every interval. */
  void scheduleRepeating(long phaseMs, Runnable task) {
    long delayMs =
        MIN_DELAY_MS
            + Math.floorMod(
                phaseMs - MIN_DELAY_MS - System.currentTimeMillis(), TrafficDigest.INTERVAL_MS);
    executor.schedule(
        () -> {
          runGuarded(task);
          scheduleRepeating(phaseMs, task);
        },
        delayMs,
        TimeUnit.MILLISECONDS);
  }

  void scheduleTask(long delayMs, Runnable task) {
    executor.schedule(() -> runGuarded(task), delayMs, TimeUnit.MILLISECONDS);
  }

  void executeTask(Runnable task) {
    executor.execute(() -> runGuarded(task));
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
