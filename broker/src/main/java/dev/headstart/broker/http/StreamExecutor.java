package dev.headstart.broker.http;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The thread of one streamed response. A task starts at once, but needs a permit for each time
 * slice after its first. So hundreds of streams that are catching up starve neither the broker's
 * other threads nor a stream that is current (journal/output-encoding.md).
 *
 * <p>A task must not block. Tasks that are submitted after the shutdown are discarded.
 */
final class StreamExecutor extends ThreadPoolExecutor {
  static final long TIME_SLICE_NS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final ThreadFactory THREADS = new DefaultThreadFactory("http-stream", true);

  private final Semaphore cpuPermits;
  private long sliceStartNs;
  private @Nullable Semaphore heldPermits;

  /** {@code cpuPermits} is shared by all streams, and must be fair. */
  StreamExecutor(Semaphore cpuPermits) {
    super(1, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), THREADS, new DiscardPolicy());
    this.cpuPermits = cpuPermits;
  }

  /** Queues for a permit if the time slice has ended. Only the running task may call it. */
  void renewTimeSlice() {
    if (hasTimeSliceEnded()) {
      awaitTimeSlice(heldPermits == null ? cpuPermits : heldPermits);
    }
  }

  /** Queues for one of {@code permits}, unless the running task is in a time slice with one. */
  void awaitTimeSlice(Semaphore permits) {
    if (!permits.equals(heldPermits) || hasTimeSliceEnded()) {
      releasePermit();
      permits.acquireUninterruptibly();
      heldPermits = permits;
      sliceStartNs = System.nanoTime();
    }
  }

  private boolean hasTimeSliceEnded() {
    return System.nanoTime() - sliceStartNs >= TIME_SLICE_NS;
  }

  @Override
  protected void beforeExecute(Thread thread, Runnable task) {
    sliceStartNs = System.nanoTime();
  }

  @Override
  protected void afterExecute(Runnable task, @Nullable Throwable failure) {
    releasePermit();
  }

  private void releasePermit() {
    if (heldPermits != null) {
      heldPermits.release();
      heldPermits = null;
    }
  }
}
