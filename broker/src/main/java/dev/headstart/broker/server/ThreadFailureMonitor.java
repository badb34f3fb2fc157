package dev.headstart.broker.server;

import dev.headstart.core.net.LogThrottle;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The process's handler of uncaught exceptions, including those that {@code LoopGuard} reports. A
 * broker with a recent one must not lead: its heartbeats continue, but its work may have stopped
 * (journal/peer-rpc.md). Thread-safe.
 */
final class ThreadFailureMonitor implements AutoCloseable {
  static final long VETO_DURATION_NS = TimeUnit.SECONDS.toNanos(30);

  private static final Logger LOG = LoggerFactory.getLogger(ThreadFailureMonitor.class);

  private record Failure(String description, long timeNs) {}

  private final Thread.@Nullable UncaughtExceptionHandler previousHandler =
      Thread.getDefaultUncaughtExceptionHandler();
  private final LogThrottle throttle = new LogThrottle();
  private final CompletableFuture<Throwable> fatalFailure = new CompletableFuture<>();
  private final LongSupplier clockNs;
  private volatile @Nullable Failure latest;

  private ThreadFailureMonitor(LongSupplier clockNs) {
    this.clockNs = clockNs;
  }

  static ThreadFailureMonitor install(LongSupplier clockNs) {
    ThreadFailureMonitor monitor = new ThreadFailureMonitor(clockNs);
    Thread.setDefaultUncaughtExceptionHandler(monitor::recordFailure);
    return monitor;
  }

  /** Describes the latest failure, if it is more recent than {@link #VETO_DURATION_NS}. */
  Optional<String> findRecentFailure() {
    return Optional.ofNullable(latest)
        .filter(failure -> clockNs.getAsLong() - failure.timeNs() < VETO_DURATION_NS)
        .map(Failure::description);
  }

  /**
   * Completes with the first {@link OutOfMemoryError}. ExitOnOutOfMemoryError does not cover direct
   * memory, which can stay exhausted after the load has ended (journal/overlapping-faults.md).
   */
  CompletionStage<Throwable> getFatalFailure() {
    return fatalFailure.minimalCompletionStage();
  }

  @Override
  public void close() {
    Thread.setDefaultUncaughtExceptionHandler(previousHandler);
  }

  private void recordFailure(Thread thread, Throwable exception) {
    if (exception instanceof OutOfMemoryError) {
      fatalFailure.complete(exception);
    }
    long nowNs = clockNs.getAsLong();
    String description =
        "its thread " + thread.getName() + " failed with " + exception.getClass().getSimpleName();
    latest = new Failure(description, nowNs);
    if (throttle.tryAcquire(description, nowNs)) {
      LOG.error("This broker hands over its leaderships: {}", description, exception);
    }
  }
}
