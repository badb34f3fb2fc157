package dev.headstart.core.task;

import dev.headstart.core.config.StorageConfig;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Notices that this process has not run for so long that a request which waited meanwhile may be
 * older than the shards' record of its producer. Thread-safe; no method blocks.
 */
public final class PauseDetector {
  private static final long TICK_INTERVAL_MS = 250;
  private static final long MIN_PAUSE_MS = 5000;

  /** Covers the connections in the accept queue, and the replies that waited in sockets. */
  private static final long SETTLING_TIME_MS = 2000;

  private final long maxGapMs;
  private final LongSupplier monotonicMs;
  private final LongSupplier wallClockMs;
  private long previousMonotonicMs;
  private long previousWallClockMs;
  private long settledAtMs = Long.MIN_VALUE;

  public PauseDetector(StorageConfig config, LongSupplier monotonicMs, LongSupplier wallClockMs) {
    // The record of an append outlasts a retry that has passed its check by only an eighth.
    maxGapMs = Math.max(MIN_PAUSE_MS, config.minStateRetention().toMillis() / 8);
    this.monotonicMs = monotonicMs;
    this.wallClockMs = wallClockMs;
    previousMonotonicMs = monotonicMs.getAsLong();
    previousWallClockMs = wallClockMs.getAsLong();
  }

  public PauseDetector(StorageConfig config) {
    this(config, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()), System::currentTimeMillis);
  }

  /** Keeps idle time from counting as a pause, until {@code executor} is shut down. */
  public void startTicking(ScheduledExecutorService executor) {
    LoopGuard.scheduleRepeating(executor, TICK_INTERVAL_MS, this::markTime);
  }

  /** Returns the present time, as {@link #hasPausedSince} takes it. */
  public synchronized long markTime() {
    long nowMs = monotonicMs.getAsLong();
    long nowWallClockMs = wallClockMs.getAsLong();
    // The monotonic clock stops while the machine is suspended.
    if (Math.max(nowMs - previousMonotonicMs, nowWallClockMs - previousWallClockMs) > maxGapMs) {
      settledAtMs = nowMs + SETTLING_TIME_MS;
    }
    previousMonotonicMs = nowMs;
    previousWallClockMs = nowWallClockMs;
    return nowMs;
  }

  /** Returns whether a pause has ended after {@code timeMs}, or shortly before. */
  public synchronized boolean hasPausedSince(long timeMs) {
    markTime();
    return timeMs < settledAtMs;
  }
}
