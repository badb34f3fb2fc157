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

  /** A latency or rate that exceeds the earlier ones by this factor is rising. */
  private static final double RISE_RATIO = 1.05;

  private record Progress(long timeMs, double drainedCount, long latencyMs, double fleetCapacity) {}

  private final long maxLatencyMs;
  private final QueueDetector queue;
  private final LatencyTarget target;
  private final Deque<Progress> history = new ArrayDeque<>();
  private long peakLatencyMs;
  private double drainedCount;
  private double rate = Double.POSITIVE_INFINITY;
  private double fleetCapacity;
  private long shortageEndMs = Long.MIN_VALUE;
  private long stallEndMs = Long.MIN_VALUE / 2;
  private long progressMs = Long.MIN_VALUE / 2;
  private boolean isStanding;
  private boolean isStalled;

  /** The rate up to the last commit if a queue stood then, however briefly it was measured. */
  private double lastRate = Double.POSITIVE_INFINITY;

  /** Gaps and long-term rates before this time show only the demand. */
  private long queueStartMs;

  /** {@code maxLatencyMs} is the part of {@code deadlineMs} that the cluster may use. */
  DrainMeter(long deadlineMs, long maxLatencyMs, LatencyTarget target) {
    this.maxLatencyMs = maxLatencyMs;
    queue = new QueueDetector(deadlineMs, maxLatencyMs);
    this.target = target;
  }

  /**
   * Adds a reading.
   *
   * @param latencyMs the age of the oldest of the {@code undrainedCount} messages
   * @param isLimiting whether batches are waiting or being refused
   * @param isOverloaded whether the {@link LatencyTarget} applies, and has to be measured
   */
  void addReading(
      ScoringFrontier.Reading reading,
      double undrainedCount,
      long latencyMs,
      boolean isLimiting,
      boolean isOverloaded,
      double currentCapacity,
      long nowMs) {
    double newCount = reading.drainedCount();
    long gapMs = nowMs - progressMs;
    isStalled = newCount == 0 && Math.min(reading.lagMs(), gapMs) > maxLatencyMs;
    peakLatencyMs = Math.max(peakLatencyMs, latencyMs);
    isStanding = queue.isStanding(peakLatencyMs, target.getPathLatencyMs(), hasShortage(nowMs));
    queueStartMs = isStanding ? queueStartMs : nowMs;
    // A stall under a live leader, after a queue has begun to grow, is no failover.
    if (newCount == 0
        && reading.ageMs() < PERIOD_MS / 2
        && gapMs > PERIOD_MS
        && !Double.isFinite(rate)
        && queue.isHigh(1000 * undrainedCount / lastRate)) {
      rate = lastRate;
      fleetCapacity = currentCapacity;
    }
    if (newCount > 0) {
      drainedCount += newCount;
      lastRate =
          isStanding && !history.isEmpty()
              ? computeRate(findStart(PERIOD_MS, nowMs), nowMs)
              : Double.POSITIVE_INFINITY;
      progressMs = nowMs;
      measureRate(undrainedCount, isOverloaded, nowMs);
      queue.addLatency(
          hasShortage(nowMs) ? peakLatencyMs : findRecentPeakLatencyMs(), isLimiting, nowMs);
      target.addLatency(peakLatencyMs, newCount, isOverloaded, nowMs);
      boolean isFull = isStanding || (isOverloaded && peakLatencyMs > target.getPathLatencyMs());
      if (peakLatencyMs > maxLatencyMs || (isLimiting && hasShortage(nowMs) && isFull)) {
        shortageEndMs = nowMs + SHORTAGE_MEMORY_MS;
      }
    }
    if (undrainedCount <= 0) {
      history.clear();
    }
    if (newCount > 0 || undrainedCount <= 0) {
      history.add(new Progress(nowMs, drainedCount, peakLatencyMs, currentCapacity));
      peakLatencyMs = latencyMs;
    }
    if (!isStanding && !hasShortage(nowMs)) {
      rate = Double.POSITIVE_INFINITY;
    }
  }

  /** Only a standing queue prolongs a shortage, so refusals cannot prolong their own cause. */
  void recordShortage(boolean isFirst, long nowMs) {
    if (isStanding || (isFirst && !hasShortage(nowMs))) {
      shortageEndMs = nowMs + SHORTAGE_MEMORY_MS;
    }
  }

  boolean hasShortage(long nowMs) {
    return nowMs < shortageEndMs;
  }

  /** Returns whether committed messages have had no score for so long that they are late. */
  boolean isStalled() {
    return isStalled;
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

  private void measureRate(double undrainedCount, boolean isOverloaded, long nowMs) {
    if (!history.isEmpty() && nowMs - history.getLast().timeMs() > PERIOD_MS && isStanding) {
      // Stalls that follow each other are the commits of a slow disk.
      if (nowMs - stallEndMs > SHORTAGE_MEMORY_MS
          && !(hasShortage(nowMs) && Double.isFinite(rate))) {
        history.clear();
      }
      stallEndMs = nowMs;
    }
    if (history.isEmpty()) {
      return;
    }
    Progress longStart = findStart(Math.max(LONG_PERIOD_MS, peakLatencyMs), nowMs);
    // Outside a shortage, a gap that many quick commits have followed was a failover.
    int gapCount = hasShortage(nowMs) ? Integer.MAX_VALUE : 2 * MIN_GAP_COUNT;
    long gapMs = findLongestGapMs(isOverloaded ? Long.MIN_VALUE : queueStartMs, gapCount);
    Progress start = findStart(Math.max(PERIOD_MS, MIN_GAP_COUNT * gapMs), nowMs);
    history.removeIf(old -> old.timeMs() < Math.min(start.timeMs(), longStart.timeMs()));
    double measuredRate = computeRate(start, nowMs);
    // After refusals, few scores may only mean that little was admitted. The latency then is flat.
    boolean isRising =
        history.stream()
            .allMatch(
                old ->
                    old.timeMs() > start.timeMs() || RISE_RATIO * old.latencyMs() < peakLatencyMs);
    if (hasShortage(nowMs) && longStart.timeMs() >= queueStartMs) {
      measuredRate = Math.min(measuredRate, computeRate(longStart, nowMs));
    }
    if (hasShortage(nowMs) && Double.isFinite(rate) && !isRising) {
      double floorRate =
          isOverloaded && !target.isMeasured()
              ? rate
              : Math.min(rate, computeRate(longStart, nowMs));
      measuredRate = Math.max(measuredRate, floorRate);
    }
    // A rate that would drain everything soon limits nothing, and may be just the demand.
    boolean isLimit =
        isStanding
            && nowMs - start.timeMs() >= PERIOD_MS
            && queue.isHigh(1000 * undrainedCount / measuredRate);
    // Behind a queue, the throughput cannot grow. If it does at a flat latency, that is the path's.
    if (!hasShortage(nowMs) && measuredRate > RISE_RATIO * rate && !isRising) {
      queue.setPathLatency(peakLatencyMs);
    }
    if (measuredRate > rate || isLimit) {
      rate = measuredRate;
      fleetCapacity = start.fleetCapacity();
    }
  }

  /** After a pause of the admissions, one commit's latency can be far below the path's. */
  private long findRecentPeakLatencyMs() {
    return history.stream()
        .skip(Math.max(0, history.size() - (MIN_GAP_COUNT - 1)))
        .mapToLong(Progress::latencyMs)
        .reduce(peakLatencyMs, Math::max);
  }

  /** Considers the last {@code maxCount} gaps from {@code startMs} on. */
  private long findLongestGapMs(long startMs, int maxCount) {
    long gapMs = 0;
    long previousMs = history.getFirst().timeMs();
    int remainingCount = history.size();
    for (Progress progress : history) {
      boolean isOld = remainingCount-- > maxCount || previousMs < startMs;
      gapMs = isOld ? 0 : Math.max(gapMs, progress.timeMs() - previousMs);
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
