package dev.headstart.autoscaler.feedback;

import dev.headstart.autoscaler.pool.PoolState;
import dev.headstart.autoscaler.pool.PoolWorker;
import dev.headstart.autoscaler.signal.MovingAverage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Learns the cold-start delay, the resume delay and the share of failed resumes from the workers'
 * state changes. Not thread-safe.
 */
public final class DelayEstimator {
  private static final double DELAY_WINDOW_COUNT = 50;
  private static final double FAILURE_WINDOW_COUNT = 1000;
  private static final double FAILURE_PRIOR_COUNT = 50;
  private static final double MAX_FAILURE_SHARE = 0.25;

  private final MovingAverage coldStartMs = new MovingAverage(DELAY_WINDOW_COUNT);
  private final MovingAverage resumeMs = new MovingAverage(DELAY_WINDOW_COUNT);
  private final MovingAverage resumeFailures = new MovingAverage(FAILURE_WINDOW_COUNT);
  private Map<String, PoolWorker> pendingWorkers = new HashMap<>();
  private long latestCompletedResumeStartMs = Long.MIN_VALUE;

  public DelayEstimator(LearnedValues initial) {
    coldStartMs.addValue((double) initial.coldStartMs());
    resumeMs.addValue((double) initial.resumeMs());
    resumeFailures.addValue(initial.resumeFailureShare(), FAILURE_PRIOR_COUNT);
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
      if (worker.state() == PoolState.STARTING || worker.state() == PoolState.RESUMING) {
        if (worker.stateSinceMs() > firstDecisionMs) {
          stillPending.put(worker.id(), worker);
        }
      } else if (previous != null && worker.state() == PoolState.HOT) {
        double delayMs = (double) Math.max(0, worker.stateSinceMs() - previous.stateSinceMs());
        if (previous.state() == PoolState.STARTING) {
          coldStartMs.addValue(delayMs);
        } else {
          resumeMs.addValue(delayMs);
          resumeFailures.addValue(0);
          latestCompletedResumeStartMs =
              Math.max(latestCompletedResumeStartMs, previous.stateSinceMs());
        }
      }
    }
    for (PoolWorker lost : pendingWorkers.values()) {
      if (lost.state() == PoolState.RESUMING) {
        resumeFailures.addValue(1);
      }
    }
    pendingWorkers = stillPending;
  }

  /** Returns the latest time at which a resume began that has since completed. */
  public long getLatestCompletedResumeStartMs() {
    return latestCompletedResumeStartMs;
  }

  public long getColdStartMs() {
    return Math.round(coldStartMs.getMean());
  }

  public long getResumeMs() {
    return Math.round(resumeMs.getMean());
  }

  public double getResumeFailureShare() {
    return Math.min(MAX_FAILURE_SHARE, resumeFailures.getMean());
  }
}
