package dev.headstart.autoscaler.admission;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;

/**
 * Tells a queue from a path that is merely long, by the latency alone. Not thread-safe.
 *
 * <p>A queue stands while the latency is rising, or is high and above the path's own latency. That
 * is the minimum over the last seconds in which the window kept no queue on purpose.
 */
final class QueueDetector {
  /** Smaller differences of the latency are noise. */
  private static final double MARGIN_OF_DEADLINE = 0.125;

  private static final double HIGH_LATENCY_OF_DEADLINE = 0.45;

  /** Outside a shortage, a flat latency up to this is no queue. */
  private static final double MIN_STANDING_LATENCY_OF_DEADLINE = 0.625;

  private static final int RISE_SECONDS = 2;
  private static final int PATH_LATENCY_SECONDS = 8;

  /** The minimum of each of the last seconds that had a sample. */
  private static final class RecentMinimum {
    /** Starts with 0, because the first messages may meet a queue, as on a cold broker. */
    final Deque<Long> minimumsMs = new ArrayDeque<>(Collections.singleton(0L));

    final int secondCount;
    long second = Long.MIN_VALUE;
    long valueMs;

    RecentMinimum(int secondCount) {
      this.secondCount = secondCount;
    }

    void addSample(long latencyMs, boolean mayExpire, long nowMs) {
      if (mayExpire && Math.floorDiv(nowMs, 1000) != second) {
        second = Math.floorDiv(nowMs, 1000);
        minimumsMs.add(latencyMs);
      } else {
        minimumsMs.add(Math.min(latencyMs, minimumsMs.removeLast()));
      }
      if (minimumsMs.size() > secondCount) {
        minimumsMs.removeFirst();
      }
      valueMs = Collections.min(minimumsMs);
    }

    void replaceSamples(long latencyMs) {
      minimumsMs.clear();
      minimumsMs.add(latencyMs);
      valueMs = latencyMs;
    }
  }

  private final RecentMinimum recent = new RecentMinimum(RISE_SECONDS);
  private final RecentMinimum path = new RecentMinimum(PATH_LATENCY_SECONDS);
  private final long marginMs;
  private final long highLatencyMs;
  private final long minStandingLatencyMs;
  private final long maxLatencyMs;

  QueueDetector(long deadlineMs, long maxLatencyMs) {
    marginMs = Math.round(MARGIN_OF_DEADLINE * deadlineMs);
    highLatencyMs = Math.round(HIGH_LATENCY_OF_DEADLINE * deadlineMs);
    minStandingLatencyMs = Math.round(MIN_STANDING_LATENCY_OF_DEADLINE * deadlineMs);
    this.maxLatencyMs = maxLatencyMs;
  }

  void addLatency(long latencyMs, boolean isLimiting, long nowMs) {
    recent.addSample(latencyMs, /* mayExpire= */ true, nowMs);
    path.addSample(latencyMs, !isLimiting, nowMs);
  }

  /** Replaces the path's latency, once {@code latencyMs} has proved to include no queue. */
  void setPathLatency(long latencyMs) {
    path.replaceSamples(latencyMs);
  }

  boolean isStanding(long latencyMs, double overloadPathMs, boolean hasShortage) {
    double thresholdMs =
        Math.max(
            (double) Math.min(path.valueMs + marginMs, maxLatencyMs), overloadPathMs + marginMs);
    return latencyMs > recent.valueMs + marginMs
        || (latencyMs > thresholdMs && (hasShortage || latencyMs > minStandingLatencyMs));
  }

  boolean isHigh(double latencyMs) {
    return latencyMs > highLatencyMs;
  }
}
