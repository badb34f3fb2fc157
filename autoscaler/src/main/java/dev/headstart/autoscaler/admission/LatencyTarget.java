package dev.headstart.autoscaler.admission;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The latency that the window keeps in an overload: a little above the path's own. Not thread-safe.
 *
 * <p>A low target leaves room for stalls and for a further loss of capacity. But under a target
 * below the path's latency, the window shrinks with every round trip, and its refusals make no
 * message earlier. A full window hides that latency behind its queue. So while there is a queue,
 * all gates together probe with a target just below the estimate, for a part of each period.
 */
final class LatencyTarget {
  /** A shorter path gets the same target. */
  private static final double MIN_PATH_OF_DEADLINE = 0.35;

  /** A higher latency is the backlog from the start of a slowdown. */
  private static final double MAX_PATH_OF_DEADLINE = 1.25;

  private static final double QUEUE_OF_DEADLINE = 0.2;

  private static final double PROBE_RATIO = 0.9;
  private static final long PROBE_MS = 2000;

  /** An overload that only the probes prolong ends between two of them. */
  private static final long PERIOD_MS = 5000;

  /** The latency of a smaller commit is imprecise: its gate may not have announced it yet. */
  private static final double MIN_SHARE_OF_MEAN_COUNT = 0.2;

  private record Sample(long timeMs, long latencyMs, double messageCount) {}

  private final long deadlineMs;
  private final long maxLatencyMs;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private double pathLatencyMs;
  private boolean isProbing = true;
  private boolean isMeasured;
  private long overloadStartMs;

  /** {@code maxLatencyMs} is the part of {@code deadlineMs} that the cluster may use. */
  LatencyTarget(long deadlineMs, long maxLatencyMs) {
    this.deadlineMs = deadlineMs;
    this.maxLatencyMs = maxLatencyMs;
  }

  /** Returns the path's latency in the last overload, unless it has fallen since. */
  double getPathLatencyMs() {
    return Math.max(pathLatencyMs, MIN_PATH_OF_DEADLINE * deadlineMs);
  }

  /** Returns whether the current overload has shown the path's latency. */
  boolean isMeasured() {
    return isMeasured;
  }

  double getTargetMs() {
    double pathMs = getPathLatencyMs();
    double queueMs = QUEUE_OF_DEADLINE * deadlineMs;
    // A window that holds no more than the path cannot grow, and a longer path is late anyway.
    double roomMs = pathMs < maxLatencyMs ? maxLatencyMs - pathMs : queueMs;
    return pathMs + Math.max(queueMs / 2, Math.min(queueMs, roomMs));
  }

  /** Like {@link #getTargetMs}, but lower during a probe. */
  double getTargetMs(long clusterTimeMs) {
    return isProbing && Math.floorMod(clusterTimeMs, PERIOD_MS) < PROBE_MS
        ? PROBE_RATIO * Math.min(getPathLatencyMs(), (double) maxLatencyMs)
        : getTargetMs();
  }

  /** Adds the highest latency of a commit of {@code messageCount} scores. */
  void addLatency(long latencyMs, double messageCount, boolean isOverloaded, long nowMs) {
    if (!isOverloaded) {
      overloadStartMs = nowMs;
      samples.clear();
      isProbing = true;
      isMeasured = false;
      pathLatencyMs = Math.min(pathLatencyMs, (double) latencyMs);
    }
    // Earlier messages do not show the effect of the target.
    if (nowMs - latencyMs <= overloadStartMs) {
      return;
    }
    samples.add(new Sample(nowMs, latencyMs, messageCount));
    long durationMs = nowMs - samples.getFirst().timeMs();
    if (durationMs < PERIOD_MS) {
      return;
    }
    double minCount =
        MIN_SHARE_OF_MEAN_COUNT
            * samples.stream().mapToDouble(Sample::messageCount).average().orElseThrow();
    long[] sortedMs =
        samples.stream()
            .filter(sample -> sample.messageCount() >= minCount)
            .mapToLong(Sample::latencyMs)
            .sorted()
            .toArray();
    long lowMs = sortedMs[sortedMs.length / 10];
    long highMs = sortedMs[sortedMs.length * 3 / 4];
    // A message that just misses a commit waits for the next, without any queue.
    long intervalMs = durationMs / samples.size();
    if (lowMs + intervalMs >= maxLatencyMs) {
      lowMs = Math.min(highMs, lowMs + intervalMs);
    }
    if (lowMs < MAX_PATH_OF_DEADLINE * deadlineMs) {
      pathLatencyMs = isProbing ? lowMs : Math.min(pathLatencyMs, (double) lowMs);
      isMeasured = true;
      isProbing = highMs - pathLatencyMs > QUEUE_OF_DEADLINE * deadlineMs / 2;
    }
    samples.clear();
  }
}
