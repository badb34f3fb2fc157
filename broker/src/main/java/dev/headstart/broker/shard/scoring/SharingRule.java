package dev.headstart.broker.shard.scoring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Decides whether a leader passes its inline chunks to its followers: from a backlog at {@code
 * storage.shared_dispatch_rate} or above, for as long as that rate lasts. Not thread-safe.
 */
final class SharingRule {
  private static final long RATE_WINDOW_NS = MILLISECONDS.toNanos(500);

  /** Without a backlog, sharing only adds the latency and the bytes of the calls. */
  private static final double MIN_BACKLOG_SECONDS = 0.25;

  /** A stall lowers the rate for a moment, and must not end the sharing. */
  private static final long HOLD_NS = SECONDS.toNanos(5);

  private final double sharingRate;
  private long sharingUntilNs;
  private long windowStartNs;
  private long windowStartCount;

  SharingRule(double sharingRate, long admittedCount, long nowNs) {
    this.sharingRate = sharingRate;
    sharingUntilNs = nowNs;
    windowStartNs = nowNs;
    windowStartCount = admittedCount;
  }

  boolean isSharing(long nowNs) {
    return nowNs - sharingUntilNs < 0;
  }

  void startSharing(long nowNs) {
    sharingUntilNs = nowNs + HOLD_NS;
  }

  void measureRate(long admittedCount, long scoredCount, long nowNs) {
    if (nowNs - windowStartNs < RATE_WINDOW_NS) {
      return;
    }
    double rate = 1e9 * (admittedCount - windowStartCount) / (nowNs - windowStartNs);
    boolean mayBegin = admittedCount - scoredCount >= MIN_BACKLOG_SECONDS * rate;
    if (rate >= sharingRate && (mayBegin || isSharing(nowNs))) {
      startSharing(nowNs);
    }
    windowStartNs = nowNs;
    windowStartCount = admittedCount;
  }
}
