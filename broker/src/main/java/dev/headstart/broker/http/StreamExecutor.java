package dev.headstart.broker.http;

import dev.headstart.broker.http.BodySink.Backlog;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The thread of one streamed response. A task starts at once, but needs the scheduler's grant for
 * each time slice after its first. So hundreds of streams that are catching up starve neither the
 * broker's other threads nor a stream that is current (journal/output-encoding.md).
 *
 * <p>A task must not block. Tasks that are submitted after the shutdown are discarded.
 */
final class StreamExecutor extends ThreadPoolExecutor {
  static final long TIME_SLICE_NS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final ThreadFactory THREADS = new DefaultThreadFactory("http-stream", true);

  private final TimeSliceScheduler scheduler;
  private long sliceStartNs;
  private Backlog backlog = Backlog.NONE;

  /** The backlog with which the running task acquired its core; null if it has none. */
  private @Nullable Backlog granted;

  StreamExecutor(TimeSliceScheduler scheduler) {
    super(1, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), THREADS, new DiscardPolicy());
    this.scheduler = scheduler;
  }

  /** Queues for a core if the time slice has ended. Only the running task may call it. */
  void renewTimeSlice() {
    if (hasTimeSliceEnded()) {
      awaitTimeSlice(backlog);
    }
  }

  /** Implements {@link BodySink#awaitTimeSlice}. */
  void awaitTimeSlice(Backlog backlog) {
    this.backlog = backlog;
    if (granted == null || hasTimeSliceEnded()) {
      scheduler.acquireCore(backlog, granted);
      granted = backlog;
      sliceStartNs = System.nanoTime();
    }
  }

  private boolean hasTimeSliceEnded() {
    return System.nanoTime() - sliceStartNs >= TIME_SLICE_NS;
  }

  @Override
  protected void beforeExecute(Thread thread, Runnable task) {
    sliceStartNs = System.nanoTime();
    backlog = Backlog.NONE;
  }

  @Override
  protected void afterExecute(Runnable task, @Nullable Throwable failure) {
    if (granted != null) {
      scheduler.releaseCore(granted);
      granted = null;
    }
  }
}
