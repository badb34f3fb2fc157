package dev.headstart.simulator.cluster;

import dev.headstart.report.GroundTruth;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Stops scoring in every burst when its backlog is largest, or at its peak if it has no backlog.
 * Bursts that rise together share one stall. Not thread-safe.
 *
 * <p>The stall begins when the backlog stops growing. If the same burst later has a larger backlog,
 * it gets a further stall, so the largest one is never skipped and one pass suffices.
 */
final class FailoverSchedule {
  // Noise in the offered rate causes shorter waits before the hot pool is saturated.
  private static final long MIN_BACKLOG_WAIT_MS = 200;
  private static final long BURST_TAIL_MS = 30_000;

  private final List<GroundTruth.Burst> remainingBursts;
  private final long stallMs;
  private long stallEndMs;
  private long stalledPeakMs = -1;
  private long stalledBacklog;
  private boolean drained;

  FailoverSchedule(List<GroundTruth.Burst> bursts, long stallMs) {
    remainingBursts = new ArrayList<>(bursts);
    remainingBursts.sort(Comparator.comparingLong(GroundTruth.Burst::onsetMs));
    this.stallMs = stallMs;
  }

  /**
   * Returns whether the step at {@code nowMs} scores nothing. Call it for every step.
   *
   * @param backlogGrows whether the step offered more work than the hot workers can score
   */
  boolean isStalled(boolean backlogGrows, ScoringQueue queue, long nowMs) {
    boolean backlogged = queue.getWaitMs(nowMs) >= MIN_BACKLOG_WAIT_MS;
    drained |= nowMs >= stallEndMs && !backlogged && nowMs < stalledPeakMs;
    if (nowMs < stallEndMs || backlogGrows) {
      return nowMs < stallEndMs;
    }
    if (!remainingBursts.isEmpty()
        && nowMs
            >= (backlogged ? remainingBursts.get(0).onsetMs() : remainingBursts.get(0).peakMs())) {
      stalledPeakMs = remainingBursts.get(0).peakMs();
      remainingBursts.removeIf(burst -> burst.onsetMs() <= nowMs);
    } else if (!drained
        || !backlogged
        || queue.getQueuedCount() <= stalledBacklog
        || nowMs > stalledPeakMs + BURST_TAIL_MS) {
      return false;
    }
    drained = false;
    stalledBacklog = queue.getQueuedCount();
    stallEndMs = nowMs + stallMs;
    return nowMs < stallEndMs;
  }
}
