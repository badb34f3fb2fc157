package dev.headstart.autoscaler.feedback;

import dev.headstart.autoscaler.pool.PoolState;
import dev.headstart.autoscaler.pool.PoolWorker;
import dev.headstart.autoscaler.signal.MovingAverage;
import dev.headstart.core.config.WarmTier;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Learns the cold-start delay, each tier's resume delay and the share of failed resumes from the
 * workers' state changes. Not thread-safe.
 */
public final class DelayEstimator {
  private static final double DELAY_WINDOW_COUNT = 50;
  private static final double FAILURE_WINDOW_COUNT = 1000;
  private static final double FAILURE_PRIOR_COUNT = 50;
  private static final double MAX_FAILURE_SHARE = 0.25;

  private final List<WarmTier> tiers;
  private final MovingAverage coldStartMs = new MovingAverage(DELAY_WINDOW_COUNT);
  private final Map<String, MovingAverage> resumeMsByTier = new TreeMap<>();
  private final MovingAverage resumeFailures = new MovingAverage(FAILURE_WINDOW_COUNT);
  private final long[] latestCompletedResumeStartsMs;
  private final Map<String, Long> suspendEndMsByWorker = new HashMap<>();
  private Map<String, PoolWorker> pendingWorkers = new HashMap<>();

  public DelayEstimator(List<WarmTier> tiers, LearnedValues initial) {
    this.tiers = tiers;
    latestCompletedResumeStartsMs = new long[tiers.size()];
    Arrays.fill(latestCompletedResumeStartsMs, Long.MIN_VALUE);
    coldStartMs.addValue((double) initial.coldStartMs());
    resumeFailures.addValue(initial.resumeFailureShare(), FAILURE_PRIOR_COUNT);
    for (WarmTier tier : tiers) {
      if (initial.getResumeMs(tier) != tier.resume().toMillis()) {
        resumeMsByTier.put(tier.name(), createAverage(initial.getResumeMs(tier)));
      }
    }
  }

  /**
   * Compares {@code workers} with those of the previous call.
   *
   * @param firstDecisionMs transitions that began until this time are ignored, because a new or
   *     paused controller does not know when they really began or ended
   */
  public void observeWorkers(List<PoolWorker> workers, long firstDecisionMs) {
    pendingWorkers.values().removeIf(worker -> worker.stateSinceMs() <= firstDecisionMs);
    Map<String, PoolWorker> stillPending = new HashMap<>();
    for (PoolWorker worker : workers) {
      PoolWorker previous = pendingWorkers.isEmpty() ? null : pendingWorkers.remove(worker.id());
      if (worker.state() != PoolState.HOT
          && worker.state() != PoolState.WARM
          && worker.stateSinceMs() > firstDecisionMs) {
        stillPending.put(worker.id(), worker);
      }
      if (previous != null && previous.state() == PoolState.SUSPENDING) {
        if (worker.state() == PoolState.RESUMING) {
          suspendEndMsByWorker.put(
              worker.id(),
              previous.stateSinceMs()
                  + tiers.get(previous.findTierIndex(tiers)).suspend().toMillis());
        }
      } else if (previous != null && worker.state() == PoolState.HOT) {
        recordDelay(
            previous, (double) Math.max(0, worker.stateSinceMs() - previous.stateSinceMs()));
      }
    }
    for (PoolWorker lost : pendingWorkers.values()) {
      if (lost.state() == PoolState.RESUMING) {
        resumeFailures.addValue(1);
      }
    }
    pendingWorkers = stillPending;
    suspendEndMsByWorker.keySet().retainAll(stillPending.keySet());
  }

  /** Returns when a resume really begins, which is after a suspension that was in progress. */
  public long getResumeStartMs(PoolWorker worker) {
    return Math.max(
        worker.stateSinceMs(), suspendEndMsByWorker.getOrDefault(worker.id(), Long.MIN_VALUE));
  }

  /** Returns whether a comparable resume that began no earlier has completed. */
  public boolean isOvertaken(PoolWorker worker) {
    return !suspendEndMsByWorker.containsKey(worker.id())
        && worker.stateSinceMs() <= latestCompletedResumeStartsMs[worker.findTierIndex(tiers)];
  }

  public long getColdStartMs() {
    return Math.round(coldStartMs.getMean());
  }

  /** Returns the delays of the tiers that have been measured. */
  public Map<String, Long> getResumeMsByTier() {
    Map<String, Long> delays = new TreeMap<>();
    resumeMsByTier.forEach((name, average) -> delays.put(name, Math.round(average.getMean())));
    return delays;
  }

  public double getResumeFailureShare() {
    return Math.min(MAX_FAILURE_SHARE, resumeFailures.getMean());
  }

  private void recordDelay(PoolWorker pending, double delayMs) {
    if (pending.state() == PoolState.STARTING) {
      coldStartMs.addValue(delayMs);
    } else if (!suspendEndMsByWorker.containsKey(pending.id())) {
      int index = pending.findTierIndex(tiers);
      WarmTier tier = tiers.get(index);
      resumeMsByTier
          .computeIfAbsent(tier.name(), unused -> createAverage(tier.resume().toMillis()))
          .addValue(delayMs);
      resumeFailures.addValue(0);
      latestCompletedResumeStartsMs[index] =
          Math.max(latestCompletedResumeStartsMs[index], pending.stateSinceMs());
    }
  }

  private static MovingAverage createAverage(long initialMs) {
    MovingAverage average = new MovingAverage(DELAY_WINDOW_COUNT);
    average.addValue((double) initialMs);
    return average;
  }
}
