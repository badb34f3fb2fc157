package dev.headstart.autoscaler.admission;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Measures how fast the whole path from admission to score drains. Not thread-safe.
 *
 * <p>Throughput equals capacity only while a queue stands. Otherwise it is just the demand, and
 * only a lower bound. A single complete stall is no measurement at all: it says nothing about the
 * rate after the failover.
 */
final class DrainMeter {
  /** A rate is measured over at least this time, which spans several readings of the shards. */
  static final long PERIOD_MS = 300;

  /**
   * The time also spans this many of the gaps between commits, or it would include one too many.
   */
  private static final int MIN_GAP_COUNT = 3;

  /** In a shortage, the rate over this time counts too. The window fills to every peak at once. */
  private static final long LONG_PERIOD_MS = 1500;

  /** A rate that has proved too low stays known this long after its queue has gone. */
  private static final long SHORTAGE_MEMORY_MS = 10_000;

  private record Progress(long timeMs, double drainedCount, double fleetCapacity) {}

  private final long maxLatencyMs;
  private final QueueDetector queue;
  private final OverloadLatency overloadLatency;
  private final LongPathDetector longPath;
  private final Deque<Progress> history = new ArrayDeque<>();
  private long peakLatencyMs;
  private double drainedCount;
  private double rate = Double.POSITIVE_INFINITY;
  private double fleetCapacity;
  private long shortageEndMs = Long.MIN_VALUE;
  private long stallEndMs = Long.MIN_VALUE / 2;
  private boolean isStanding;

  /** Gaps and long-term rates before this time show only the demand. */
  private long queueStartMs;

  /** {@code maxLatencyMs} is the part of {@code deadlineMs} that the cluster may use. */
  DrainMeter(long deadlineMs, long maxLatencyMs) {
    this.maxLatencyMs = maxLatencyMs;
    queue = new QueueDetector(deadlineMs, maxLatencyMs);
    overloadLatency = new OverloadLatency(deadlineMs);
    longPath = new LongPathDetector(deadlineMs);
  }

  /**
   * Adds a reading.
   *
   * @param newCount the messages that have drained since the previous reading
   * @param latencyMs the age of the oldest of the {@code undrainedCount} other messages
   * @param isLimiting whether batches are waiting or being refused
   */
  void addReading(
      double newCount,
      double undrainedCount,
      long latencyMs,
      boolean isLimiting,
      double currentCapacity,
      long nowMs) {
    peakLatencyMs = Math.max(peakLatencyMs, latencyMs);
    isStanding = queue.isStanding(peakLatencyMs);
    queueStartMs = isStanding ? queueStartMs : nowMs;
    if (newCount > 0) {
      drainedCount += newCount;
      measureRate(undrainedCount, nowMs);
      queue.addLatency(peakLatencyMs, isLimiting, nowMs);
      boolean isShortage = isLimiting && hasShortage(nowMs);
      overloadLatency.addLatency(peakLatencyMs, isShortage, nowMs);
      // The lower target keeps a queue that is too short to count as standing.
      boolean hasQueue =
          isStanding
              || (overloadLatency.isVolatile(nowMs)
                  && Math.min((double) peakLatencyMs, 1000 * undrainedCount / rate)
                      > maxLatencyMs / 2.0);
      if (peakLatencyMs > maxLatencyMs || (isShortage && hasQueue)) {
        shortageEndMs = nowMs + SHORTAGE_MEMORY_MS;
      }
    }
    longPath.addReading(
        newCount,
        undrainedCount,
        overloadLatency.getTargetMs(nowMs),
        isLimiting && hasShortage(nowMs),
        nowMs);
    if (undrainedCount <= 0) {
      history.clear();
    }
    if (newCount > 0 || undrainedCount <= 0) {
      history.add(new Progress(nowMs, drainedCount, currentCapacity));
      peakLatencyMs = latencyMs;
    }
    if (!isStanding && !hasShortage(nowMs)) {
      rate = Double.POSITIVE_INFINITY;
    }
  }

  /** Only a standing queue proves a shortage, so refusals cannot prolong their own cause. */
  void recordShortage(long nowMs) {
    if (isStanding) {
      shortageEndMs = nowMs + SHORTAGE_MEMORY_MS;
    }
  }

  boolean hasShortage(long nowMs) {
    return nowMs < shortageEndMs;
  }

  boolean isQueueStanding() {
    return isStanding;
  }

  /** Returns messages per second, or infinity while nothing shows a limit. */
  double getRate() {
    return rate;
  }

  /** Returns the capacity that the fleet was expected to have while the rate was measured. */
  double getFleetCapacity() {
    return fleetCapacity;
  }

  double getOverloadLatencyMs(long nowMs) {
    return overloadLatency.getTargetMs(nowMs);
  }

  double getLongPathLatencyMs() {
    return longPath.getRequiredLatencyMs();
  }

  long getSaturationLatencyMs() {
    return queue.getSaturationLatencyMs();
  }

  private void measureRate(double undrainedCount, long nowMs) {
    if (!history.isEmpty() && nowMs - history.getLast().timeMs() > PERIOD_MS && isStanding) {
      // Stalls that follow each other are the commits of a slow disk.
      if (nowMs - stallEndMs > SHORTAGE_MEMORY_MS && !hasShortage(nowMs)) {
        history.clear();
      }
      stallEndMs = nowMs;
    }
    if (history.isEmpty()) {
      return;
    }
    Progress longStart = findStart(LONG_PERIOD_MS, nowMs);
    history.removeIf(progress -> progress.timeMs() < longStart.timeMs());
    Progress start = findStart(Math.max(PERIOD_MS, MIN_GAP_COUNT * findLongestGapMs()), nowMs);
    double measuredRate = computeRate(start, nowMs);
    if (hasShortage(nowMs) && longStart.timeMs() >= queueStartMs) {
      measuredRate = Math.min(measuredRate, computeRate(longStart, nowMs));
    }
    // A rate that would drain everything soon limits nothing, and may be just the demand.
    boolean isLimit =
        isStanding
            && nowMs - start.timeMs() >= PERIOD_MS
            && queue.isHigh(1000 * undrainedCount / measuredRate);
    if (measuredRate > rate || isLimit) {
      rate = measuredRate;
      fleetCapacity = start.fleetCapacity();
    }
  }

  private long findLongestGapMs() {
    long gapMs = 0;
    long previousMs = history.getFirst().timeMs();
    for (Progress progress : history) {
      gapMs = previousMs < queueStartMs ? 0 : Math.max(gapMs, progress.timeMs() - previousMs);
      previousMs = progress.timeMs();
    }
    return gapMs;
  }

  /** Returns the last progress at least {@code periodMs} ago, or else the first. */
  private Progress findStart(long periodMs, long nowMs) {
    Progress start = history.getFirst();
    for (Progress progress : history) {
      start = progress.timeMs() <= nowMs - periodMs ? progress : start;
    }
    return start;
  }

  private double computeRate(Progress start, long nowMs) {
    return 1000
        * (drainedCount - start.drainedCount())
        / Math.max(PERIOD_MS, nowMs - start.timeMs());
  }
}
