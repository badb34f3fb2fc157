package dev.headstart.broker.http;

import dev.headstart.broker.http.BodySink.Backlog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Shares a fixed number of cores among the streams of one broker, a time slice at a time.
 * Thread-safe.
 *
 * <p>Current streams go first. In each class, every other slice goes to the stream that has waited
 * longest, so none starves. Turns alone would keep the streams apart, each encoding for itself
 * (journal/reader-recovery.md). So the other slices go to the current stream that is furthest
 * behind, which gathers the current ones, or to the catching-up stream that is least behind, so
 * that those reach the tail one by one.
 *
 * <p>Streams that catch up may use every core, but only a quarter while a current one is falling
 * behind: its socket, the writes and the compiler need cores that this class does not count.
 */
final class TimeSliceScheduler {
  /** Streams that catch up get at least one in this many slices. */
  static final int CATCH_UP_PERIOD = 8;

  private static final long FALLING_BEHIND_AGE_MS = 300;

  /** For how many of their slices the streams that catch up yield to a stream that fell behind. */
  static final int YIELDING_SLICE_COUNT = 200;

  private record Waiter(Backlog backlog, Semaphore granted) {}

  /** The waiters of one class, in order of arrival. {@code limits.max_consumers} bounds them. */
  private static final class WaiterQueue {
    private final List<Waiter> waiters = new ArrayList<>();
    private final Comparator<Waiter> preference;
    private boolean usesPreference;
    private int runningCount;

    WaiterQueue(Comparator<Waiter> preference) {
      this.preference = preference;
    }

    Waiter removeNext() {
      runningCount++;
      usesPreference = !usesPreference;
      return waiters.remove(
          usesPreference ? waiters.indexOf(Collections.min(waiters, preference)) : 0);
    }
  }

  private static final Comparator<Waiter> BY_AGE =
      Comparator.comparingLong(waiter -> waiter.backlog().ageMs());

  private final WaiterQueue current = new WaiterQueue(BY_AGE.reversed());
  private final WaiterQueue catchingUp = new WaiterQueue(BY_AGE);
  private final int coreCount;
  private int currentGrantCount;
  private int remainingYieldCount;

  TimeSliceScheduler(int coreCount) {
    this.coreCount = coreCount;
  }

  /**
   * Blocks until the caller may use a core.
   *
   * @param previous the backlog with which the caller acquired a core that it now gives back
   */
  void acquireCore(Backlog backlog, @Nullable Backlog previous) {
    Waiter waiter = new Waiter(backlog, new Semaphore(0));
    synchronized (this) {
      getQueue(backlog).waiters.add(waiter);
      if (!backlog.isCatchingUp() && backlog.ageMs() > FALLING_BEHIND_AGE_MS) {
        remainingYieldCount = YIELDING_SLICE_COUNT;
      }
      if (previous != null) {
        getQueue(previous).runningCount--;
      }
      grantCores();
    }
    waiter.granted().acquireUninterruptibly();
  }

  /** {@code backlog} is that with which the core was acquired. */
  synchronized void releaseCore(Backlog backlog) {
    getQueue(backlog).runningCount--;
    grantCores();
  }

  synchronized int getWaiterCount() {
    return current.waiters.size() + catchingUp.waiters.size();
  }

  private WaiterQueue getQueue(Backlog backlog) {
    return backlog.isCatchingUp() ? catchingUp : current;
  }

  private void grantCores() {
    while (current.runningCount + catchingUp.runningCount < coreCount) {
      boolean mayCatchUp =
          !catchingUp.waiters.isEmpty()
              && (remainingYieldCount == 0 || catchingUp.runningCount < Math.max(1, coreCount / 4));
      if (!current.waiters.isEmpty() && (!mayCatchUp || ++currentGrantCount < CATCH_UP_PERIOD)) {
        current.removeNext().granted().release();
      } else if (mayCatchUp) {
        currentGrantCount = 0;
        remainingYieldCount = Math.max(0, remainingYieldCount - 1);
        catchingUp.removeNext().granted().release();
      } else {
        return;
      }
    }
  }
}
