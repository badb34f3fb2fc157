package dev.headstart.autoscaler.feedback;

import dev.headstart.autoscaler.pool.PoolState;
import dev.headstart.autoscaler.pool.PoolWorker;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.WarmTier;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Learns the cold-start delay, each tier's resume delay and the share of failed resumes from the
 * workers' state changes. Not thread-safe.
 *
 * <p>A tier whose resumes hang several times in a row is learned as the slowest possible one, so
 * the plan avoids it. A slow tier is hardly used, and could never prove its recovery, so single
 * resumes probe it.
 */
public final class DelayEstimator {
  private static final double MAX_DELAY_MS = 120_000;
  private static final double DELAY_WINDOW_COUNT = 50;
  private static final double FAILURE_WINDOW_COUNT = 1000;
  private static final double MAX_FAILURE_SHARE = 0.25;
  private static final int MIN_HANG_COUNT = 3;
  private static final long PROBE_INTERVAL_MS = 30_000;
  private static final long PROBE_EXCESS_MS = 1000;
  private static final long MAX_INTERRUPTION_MS = 600_000;

  /** A mean of recent samples that returns to the configured value without them. */
  private static final class Estimate {
    final double configured;
    final double windowCount;
    double value;
    double sampleCount = 1;
    long latestCompletedStartMs = Long.MIN_VALUE;
    long sampleAgeMs = Integer.MAX_VALUE;
    int consecutiveHangCount;

    Estimate(double configured, double value, double windowCount) {
      this.configured = configured;
      this.value = value;
      this.windowCount = windowCount;
    }

    void addSample(double sample, double weight) {
      sampleCount = Math.min(windowCount, sampleCount + 1);
      value += (sample - value) * Math.min(1, weight / sampleCount);
      sampleAgeMs = 0;
    }

    /**
     * A shorter delay counts for all the probes that were due. One outlier never raises it much.
     */
    void addDelay(double delayMs) {
      double weight = delayMs < value ? 1 + 3.0 * sampleAgeMs / PROBE_INTERVAL_MS : 1;
      addSample(Math.min(MAX_DELAY_MS, delayMs), weight);
      consecutiveHangCount = 0;
    }

    void markHanging() {
      value = MAX_DELAY_MS;
      sampleAgeMs = PROBE_INTERVAL_MS;
      // Two successful probes end the hang, and about fifteen restore the delay.
      sampleCount = windowCount / 5;
    }

    void advanceTime(long elapsedMs) {
      value = HalfLife.INCIDENT.decayValue(value, configured, elapsedMs);
      sampleAgeMs += elapsedMs;
    }
  }

  private final List<WarmTier> tiers;
  private final Estimate coldStart;
  private final List<Estimate> resumes = new ArrayList<>();
  private final Estimate failures;
  private final Map<String, Long> suspendEndMsByWorker = new HashMap<>();

  /** The pending workers whose transitions were not observed throughout, and since when. */
  private final Map<String, Long> interruptionMsByWorker = new HashMap<>();

  private Map<String, PoolWorker> pendingWorkers = new HashMap<>();

  public DelayEstimator(HeadstartConfig config, LearnedValues initial) {
    tiers = config.listWarmTiers();
    coldStart = createDelay(config.autoscaler().coldStart(), initial.coldStartMs());
    tiers.forEach(tier -> resumes.add(createDelay(tier.resume(), initial.getResumeMs(tier))));
    failures = new Estimate(0, initial.resumeFailureShare(), FAILURE_WINDOW_COUNT);
    failures.sampleCount = DELAY_WINDOW_COUNT;
  }

  /**
   * Compares {@code workers} with those of the previous call.
   *
   * @param firstDecisionMs transitions that began until this time are ignored, because a new or
   *     paused controller does not know when they really began or ended
   */
  public void observeWorkers(List<PoolWorker> workers, long firstDecisionMs, long nowMs) {
    pendingWorkers.values().removeIf(worker -> worker.stateSinceMs() <= firstDecisionMs);
    Map<String, PoolWorker> stillPending = new HashMap<>();
    for (PoolWorker worker : workers) {
      PoolWorker previous = pendingWorkers.isEmpty() ? null : pendingWorkers.remove(worker.id());
      if (worker.state() == PoolState.HOT || worker.state() == PoolState.WARM) {
        interruptionMsByWorker.remove(worker.id());
      } else if (worker.stateSinceMs() > firstDecisionMs
          && !worker.reappeared()
          && !interruptionMsByWorker.containsKey(worker.id())) {
        stillPending.put(worker.id(), worker);
      } else {
        interruptionMsByWorker.putIfAbsent(worker.id(), nowMs);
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
    pendingWorkers.values().stream()
        .filter(lost -> lost.state() == PoolState.RESUMING)
        .forEach(lost -> recordLostResume(lost, nowMs));
    pendingWorkers.keySet().forEach(workerId -> interruptionMsByWorker.put(workerId, nowMs));
    interruptionMsByWorker
        .values()
        .removeIf(interruptionMs -> nowMs - interruptionMs > MAX_INTERRUPTION_MS);
    pendingWorkers = stillPending;
    suspendEndMsByWorker.keySet().retainAll(stillPending.keySet());
  }

  public void advanceTime(long elapsedMs) {
    coldStart.advanceTime(elapsedMs);
    failures.advanceTime(elapsedMs);
    resumes.forEach(resume -> resume.advanceTime(elapsedMs));
  }

  /** Returns each tier that is slower than configured and has no recent sample. */
  public List<WarmTier> listTiersToProbe() {
    return IntStream.range(0, resumes.size())
        .filter(index -> resumes.get(index).sampleAgeMs > PROBE_INTERVAL_MS)
        .filter(index -> resumes.get(index).value > resumes.get(index).configured + PROBE_EXCESS_MS)
        .mapToObj(tiers::get)
        .toList();
  }

  /** Returns when a resume really begins, which is after a suspension that was in progress. */
  public long getResumeStartMs(PoolWorker worker) {
    return Math.max(
        worker.stateSinceMs(), suspendEndMsByWorker.getOrDefault(worker.id(), Long.MIN_VALUE));
  }

  /** Returns whether a resume that began no earlier, from no faster tier, has completed. */
  public boolean isOvertaken(PoolWorker worker) {
    return !suspendEndMsByWorker.containsKey(worker.id())
        && resumes.subList(worker.findTierIndex(tiers), resumes.size()).stream()
            .anyMatch(resume -> worker.stateSinceMs() <= resume.latestCompletedStartMs);
  }

  public long getColdStartMs() {
    return Math.round(coldStart.value);
  }

  /** Returns the delays that differ from the configured ones, which a restart may change. */
  public Map<String, Long> getResumeMsByTier() {
    Map<String, Long> delays = new TreeMap<>();
    for (int index = 0; index < tiers.size(); index++) {
      if (Math.round(resumes.get(index).value) != tiers.get(index).resume().toMillis()) {
        delays.put(tiers.get(index).name(), Math.round(resumes.get(index).value));
      }
    }
    return delays;
  }

  /** Rounds to 0.1%, so that ageing does not invalidate the cached plans. */
  public double getResumeFailureShare() {
    return Math.min(MAX_FAILURE_SHARE, Math.rint(1000 * failures.value) / 1000);
  }

  private void recordDelay(PoolWorker pending, double delayMs) {
    if (pending.state() == PoolState.STARTING) {
      coldStart.addDelay(delayMs);
    } else if (!suspendEndMsByWorker.containsKey(pending.id())) {
      Estimate resume = resumes.get(pending.findTierIndex(tiers));
      resume.addDelay(delayMs);
      failures.addSample(0, 1);
      resume.latestCompletedStartMs =
          Math.max(resume.latestCompletedStartMs, pending.stateSinceMs());
    }
  }

  /** A hang is no sample, because a higher mean would postpone the other resumes' timeouts. */
  private void recordLostResume(PoolWorker lost, long nowMs) {
    Estimate resume = resumes.get(lost.findTierIndex(tiers));
    long timeoutMs = LearnedValues.computeTimeoutMs((long) resume.configured);
    Predicate<Estimate> hasNoLaterResume =
        tier -> tier.latestCompletedStartMs < lost.stateSinceMs();
    if (!hasNoLaterResume.test(resume) || nowMs - getResumeStartMs(lost) <= timeoutMs) {
      failures.addSample(1, 1);
    } else if (resume.value > timeoutMs) {
      resume.markHanging();
    } else if (++resume.consecutiveHangCount >= MIN_HANG_COUNT) {
      // The cause may be common to all tiers, so an unused one must first pass its probes.
      resumes.stream().filter(hasNoLaterResume).forEach(Estimate::markHanging);
    }
  }

  private static Estimate createDelay(Duration configured, long savedMs) {
    return new Estimate((double) configured.toMillis(), (double) savedMs, DELAY_WINDOW_COUNT);
  }
}
