package dev.headstart.broker.http;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;

/**
 * Shares a fixed number of cores among the streams of one broker, a time slice at a time. No core
 * stays idle while a stream waits. Thread-safe.
 *
 * <p>Current streams go first, in turn. The slices of those that catch up alternate between the one
 * that is least behind and the one that has waited longest. Taking turns alone would fail all of
 * them once each one's share is below the shard's rate; this way they reach the tail one by one,
 * where they share their encoding (journal/reader-recovery.md).
 */
final class TimeSliceScheduler {
  /** Streams that catch up get at least one in this many slices. */
  static final int CATCH_UP_PERIOD = 8;

  private record Waiter(long backlogMs, Semaphore granted) {
    boolean isCurrent() {
      return backlogMs == 0;
    }
  }

  /** In order of arrival. {@code limits.max_consumers} bounds the length. */
  private final List<Waiter> waiters = new ArrayList<>();

  private int freeCoreCount;
  private int currentGrantCount;
  private boolean prefersLeastBehind;

  TimeSliceScheduler(int coreCount) {
    freeCoreCount = coreCount;
  }

  /**
   * Blocks until the caller may use a core.
   *
   * @param backlogMs 0 for a current stream
   * @param holdsCore whether the caller gives a core back, for which it then competes too
   */
  void acquireCore(long backlogMs, boolean holdsCore) {
    Waiter waiter = new Waiter(backlogMs, new Semaphore(0));
    synchronized (this) {
      waiters.add(waiter);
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
    return waiters.size();
  }

  private void grantCores() {
    for (; freeCoreCount > 0 && !waiters.isEmpty(); freeCoreCount--) {
      Waiter waiter = selectWaiter();
      waiters.remove(waiter);
      waiter.granted().release();
    }
  }

  private Waiter selectWaiter() {
    List<Waiter> behind = waiters.stream().filter(Predicate.not(Waiter::isCurrent)).toList();
    if (behind.isEmpty()) {
      return waiters.get(0);
    }
    if (behind.size() < waiters.size() && ++currentGrantCount < CATCH_UP_PERIOD) {
      return waiters.stream().filter(Waiter::isCurrent).findFirst().orElseThrow();
    }
    currentGrantCount = 0;
    prefersLeastBehind = !prefersLeastBehind;
    return prefersLeastBehind
        ? Collections.min(behind, Comparator.comparingLong(Waiter::backlogMs))
        : behind.get(0);
  }
}
