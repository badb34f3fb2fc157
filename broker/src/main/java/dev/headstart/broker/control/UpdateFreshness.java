package dev.headstart.broker.control;

/**
 * Tells whether this broker may have missed a controller's update that is about to arrive: after
 * its start, or after a pause. Both periods are bounded, so that a broker without a controller
 * still serves its last settings. Thread-safe.
 */
final class UpdateFreshness {
  private static final long MAX_FIRST_UPDATE_MS = 10_000;
  private static final long MIN_PAUSE_MS = 2000;

  /** Two intervals. The first updates after a pause can be old ones from the socket's buffer. */
  private static final long CATCH_UP_MS = 500;

  private final long startMs;
  private volatile boolean hasUpdate;
  private volatile long tickMs;
  private volatile long catchUpEndMs;

  UpdateFreshness(long nowMs) {
    startMs = nowMs;
    tickMs = nowMs;
    catchUpEndMs = nowMs;
  }

  void recordUpdate() {
    hasUpdate = true;
  }

  /** One thread calls this once per digest interval. */
  void recordTick(long nowMs) {
    if (nowMs - tickMs >= MIN_PAUSE_MS) {
      catchUpEndMs = nowMs + CATCH_UP_MS;
    }
    tickMs = nowMs;
  }

  boolean isCurrent(long nowMs) {
    return (hasUpdate || nowMs - startMs >= MAX_FIRST_UPDATE_MS)
        && nowMs - tickMs < MIN_PAUSE_MS
        && nowMs >= catchUpEndMs;
  }
}
