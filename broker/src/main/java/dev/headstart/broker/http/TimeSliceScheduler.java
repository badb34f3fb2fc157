package dev.headstart.broker.http;

import dev.headstart.broker.http.BodySink.Backlog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * Shares a fixed number of cores among the streams of one broker, a time slice at a time. No core
 * stays idle while a stream waits. Thread-safe.
 *
 * <p>Current streams go first. In each class, every other slice goes to the stream that has waited
 * longest, so none starves. Turns alone would keep the streams apart, each encoding for itself
 * (journal/reader-recovery.md). So the other slices go to the current stream that is furthest
 * behind, which gathers the current ones, or to the catching-up stream that is least behind, so
 * that those reach the tail one by one.
 */
final class TimeSliceScheduler {
  /** Streams that catch up get at least one in this many slices. */
  static final int CATCH_UP_PERIOD = 8;

  private record Waiter(Backlog backlog, Semaphore granted) {}

  /** The waiters of one class, in order of arrival. {@code limits.max_consumers} bounds them. */
  private static final class WaiterQueue {
    private final List<Waiter> waiters = new ArrayList<>();
    private final Comparator<Waiter> preference;
    private boolean usesPreference;

    WaiterQueue(Comparator<Waiter> preference) {
      this.preference = preference;
    }

    Waiter removeNext() {
      usesPreference = !usesPreference;
      return waiters.remove(
          usesPreference ? waiters.indexOf(Collections.min(waiters, preference)) : 0);
    }
  }

  private static final Comparator<Waiter> BY_AGE =
      Comparator.comparingLong(waiter -> waiter.backlog().ageMs());

  private final WaiterQueue current = new WaiterQueue(BY_AGE.reversed());
  private final WaiterQueue catchingUp = new WaiterQueue(BY_AGE);
  private int freeCoreCount;
  private int currentGrantCount;

  TimeSliceScheduler(int coreCount) {
    freeCoreCount = coreCount;
  }

  /**
   * Blocks until the caller may use a core.
   *
   * @param holdsCore whether the caller gives a core back, for which it then competes too
   */
  void acquireCore(Backlog backlog, boolean holdsCore) {
    Waiter waiter = new Waiter(backlog, new Semaphore(0));
    synchronized (this) {
      (backlog.isCatchingUp() ? catchingUp : current).waiters.add(waiter);
      freeCoreCount += holdsCore ? 1 : 0;
      grantCores();
    }
    waiter.granted().acquireUninterruptibly();
  }

  synchronized void releaseCore() {
    freeCoreCount++;
    grantCores();
  }

  synchronized int getWaiterCount() {
    return current.waiters.size() + catchingUp.waiters.size();
  }

  private void grantCores() {
    for (; freeCoreCount > 0 && getWaiterCount() > 0; freeCoreCount--) {
      selectQueue().removeNext().granted().release();
    }
  }

  private WaiterQueue selectQueue() {
    if (catchingUp.waiters.isEmpty()
        || (!current.waiters.isEmpty() && ++currentGrantCount < CATCH_UP_PERIOD)) {
      return current;
    }
    currentGrantCount = 0;
    return catchingUp;
  }
}
