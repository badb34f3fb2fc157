package dev.headstart.core.net;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Limits an event loop to one wake-up per millisecond on average, like a network card's interrupt
 * coalescing. A wake-up costs more CPU than a worker's result does, so a busy loop sleeps for the
 * rest of the millisecond and then reads every ready socket. A quiet loop adds no delay. Confined
 * to its loop.
 */
final class CoalescingSelectStrategy implements SelectStrategy {
  private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long BURST_NS = 20 * INTERVAL_NS;

  private long bucketFullAtNs = System.nanoTime();

  @Override
  public int calculateStrategy(IntSupplier selectNow, boolean hasTasks) throws Exception {
    if (hasTasks) {
      return selectNow.get();
    }
    long nowNs = System.nanoTime();
    long debtNs = Math.max(0, bucketFullAtNs - nowNs);
    bucketFullAtNs = nowNs + debtNs + INTERVAL_NS;
    if (debtNs > BURST_NS) {
      LockSupport.parkNanos(debtNs - BURST_NS);
    }
    return SELECT;
  }
}
