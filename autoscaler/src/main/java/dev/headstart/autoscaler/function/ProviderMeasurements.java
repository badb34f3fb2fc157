package dev.headstart.autoscaler.function;

import dev.headstart.autoscaler.signal.MovingAverage;
import dev.headstart.core.config.FunctionsConfig;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** What the provider has been measured to deliver. Not thread-safe. */
final class ProviderMeasurements {
  /** After a deficit, the machines stay for this long, so that a flapping provider costs little. */
  private static final long DEFICIT_HOLD_MS = 300_000;

  private static final long RECLAIM_EXPIRY_MS = 600_000;
  private static final int RECLAIM_SAMPLE_COUNT = 5;

  /** Above the count of calls that a few texts which crash or hang the scorer can fail. */
  private static final int MIN_FAILED_TASK_COUNT = 20;

  private static final double RATE_WINDOW_MS = 100_000;
  private static final double PRIOR_RATE_WEIGHT_MS = 5000;

  private record Deficit(long timeMs, int suppliedCount) {}

  private final FunctionsConfig config;
  private final MovingAverage relativeRate = new MovingAverage(RATE_WINDOW_MS);

  /** In ascending order of both components, so the first one is the minimum. */
  private final Deque<Deficit> deficits = new ArrayDeque<>();

  private final Deque<Double> reclaimedShares = new ArrayDeque<>();
  private long lastReclaimSampleMs;
  private double reclaimedShare;
  private long startMs;
  private @Nullable String lastError;
  private boolean startsFailing;

  /** The tasks that have failed in series, with no scored one between them. */
  private long failedTaskCount;

  private long firstTaskFailureMs;
  private long lastTaskFailureMs;
  private boolean tasksFailing;

  ProviderMeasurements(FunctionsConfig config, FunctionTierState saved, long nowMs) {
    this.config = config;
    startMs = saved.startMs();
    relativeRate.addValue(
        saved.relativeRate() > 0 ? saved.relativeRate() : 1 / (1 + config.overhead()),
        PRIOR_RATE_WEIGHT_MS);
    if (saved.instanceLimit() != null) {
      recordDeficit(saved.instanceLimit(), nowMs);
    }
  }

  /** {@code workerRate} is a machine's messages per second on the current texts. */
  void addCalls(CallTotals calls, double workerRate, long nowMs) {
    if (calls.startCount() > 0) {
      double weight = startMs == 0 ? 1 : calls.startCount() / (calls.startCount() + 1.0);
      startMs += Math.round(weight * (calls.startMs() / calls.startCount() - startMs));
    }
    if (calls.scoringMs() > 0) {
      relativeRate.addValue(
          1000 * calls.scoredCount() / calls.scoringMs() / workerRate, calls.scoringMs());
    }
    startsFailing = calls.failedWarmUpCount() > 0 || (startsFailing && calls.startCount() == 0);
    lastError = calls.lastError() != null ? calls.lastError() : lastError;
    while (deficits.size() > 1 && nowMs - deficits.getFirst().timeMs() > DEFICIT_HOLD_MS) {
      deficits.removeFirst();
    }
    if (!reclaimedShares.isEmpty() && nowMs - lastReclaimSampleMs > RECLAIM_EXPIRY_MS) {
      reclaimedShares.clear();
      reclaimedShare = 0;
    }
  }

  /**
   * Records a deficit of all instances once every task has failed for {@code timeoutMs}. A gateway
   * that rejects large bodies, for example, lets only the keep-alive calls pass.
   */
  void reviewTasks(CallTotals calls, long timeoutMs, long nowMs) {
    if (calls.scoredCount() > 0 || nowMs - lastTaskFailureMs > timeoutMs) {
      failedTaskCount = 0;
    }
    if (calls.scoredCount() > 0) {
      tasksFailing = false;
    } else if (calls.failedTaskCount() > 0) {
      firstTaskFailureMs = failedTaskCount == 0 ? nowMs : firstTaskFailureMs;
      lastTaskFailureMs = nowMs;
      failedTaskCount += calls.failedTaskCount();
      if (failedTaskCount >= MIN_FAILED_TASK_COUNT && nowMs - firstTaskFailureMs > timeoutMs) {
        tasksFailing = true;
        recordDeficit(0, nowMs);
      }
    }
  }

  /** The median ignores a single reclaim of everything, as after a deployment. */
  void addReclaimedShare(double share, long nowMs) {
    lastReclaimSampleMs = nowMs;
    reclaimedShares.addLast(share);
    if (reclaimedShares.size() > RECLAIM_SAMPLE_COUNT) {
      reclaimedShares.removeFirst();
    }
    reclaimedShare =
        reclaimedShares.stream()
            .sorted(Comparator.reverseOrder())
            .skip(RECLAIM_SAMPLE_COUNT / 2)
            .findFirst()
            .orElse(0.0);
  }

  /** Records that the provider supplies only {@code suppliedCount} instances. */
  void recordDeficit(int suppliedCount, long nowMs) {
    deficits.removeIf(deficit -> deficit.suppliedCount() >= suppliedCount);
    deficits.addLast(new Deficit(nowMs, suppliedCount));
  }

  /** Returns whether the limit is old enough to be removed, once the provider has exceeded it. */
  boolean isLimitExpired(long nowMs) {
    return !deficits.isEmpty() && nowMs - deficits.getLast().timeMs() > DEFICIT_HOLD_MS;
  }

  void clearLimit() {
    deficits.clear();
    tasksFailing = false;
  }

  /** Returns the fewest instances that the provider recently supplied when asked for more. */
  @Nullable Integer getInstanceLimit() {
    return deficits.isEmpty() ? null : deficits.getFirst().suppliedCount();
  }

  /** Returns the measured start time, or 0. */
  long getMeasuredStartMs() {
    return startMs;
  }

  /** A provider may start a few instances ahead of their calls, so no shorter time is adopted. */
  long getPlannedStartMs() {
    return Math.max(startMs, config.start().toMillis());
  }

  /** Returns an instance's rate, with the overhead of its calls, divided by a worker's. */
  double getRelativeRate() {
    return relativeRate.getMean();
  }

  /** Returns the share of the instances that is usually reclaimed between two censuses. */
  double getReclaimedShare() {
    return reclaimedShare;
  }

  /** Returns whether a warm-up call has failed since the last start. */
  boolean areStartsFailing() {
    return startsFailing;
  }

  /** Returns whether failed tasks have caused a deficit, and no task has been scored since. */
  boolean areTasksFailing() {
    return tasksFailing;
  }

  @Nullable String getLastError() {
    return lastError;
  }
}
