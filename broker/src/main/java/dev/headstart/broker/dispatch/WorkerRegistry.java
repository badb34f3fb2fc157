package dev.headstart.broker.dispatch;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The connected workers: which one gets the next task, and which ones are unhealthy. */
final class WorkerRegistry {
  /**
   * A worker whose last task took longer, with its wait, is preferred for its zone only while idle.
   */
  private static final long MAX_LOCAL_WAIT_MS = 100;

  private static final long CONTACT_TIMEOUT_MS = 6_000;

  /** Longer than the 30 s after which a worker with a hung scorer exits. */
  private static final long ATTEMPT_TIMEOUT_MS = 35_000;

  private static final long UNRESPONSIVE_AFTER_MS = 2_000;
  private static final long SLOW_AFTER_MS = 5_000;
  private static final double SLOW_FRACTION_OF_MEDIAN = 0.2;

  /** The queue absorbs a shorter scorer failure, so the worker still counts as capacity. */
  private static final long SCORER_FAILING_AFTER_MS = 500;

  private static final long SCORER_BROKEN_AFTER_MS = 5_000;

  /** A replacement would load the same model, after a cold start. */
  private static final long RESTART_TIMEOUT_MS = 60_000;

  private final Map<WorkerLink, WorkerSession> sessionsByLink = new HashMap<>();
  private final Map<String, WorkerSession> sessionsById = new LinkedHashMap<>();

  // Workers with a credit, each set in order of arrival. A new worker comes first, so that it
  // scores live messages before it is suspended; one with an outstanding task comes last.
  private final Set<WorkerSession> newWorkers = new LinkedHashSet<>();
  private final Set<WorkerSession> idleWorkers = new LinkedHashSet<>();
  private final Set<WorkerSession> busyWorkers = new LinkedHashSet<>();
  // The idle workers in this broker's zone, and its busy ones whose queue is short. Tasks for them
  // cross no zone.
  private final Set<WorkerSession> idleLocalWorkers = new LinkedHashSet<>();
  private final Set<WorkerSession> busyLocalWorkers = new LinkedHashSet<>();
  private final List<Set<WorkerSession>> tiers =
      List.of(newWorkers, idleLocalWorkers, idleWorkers, busyLocalWorkers, busyWorkers);
  private final List<Set<WorkerSession>> localFirstTiers =
      List.of(newWorkers, idleLocalWorkers, busyLocalWorkers, idleWorkers, busyWorkers);
  private Optional<String> zone = Optional.empty();

  /** Must precede the first worker. */
  void setZone(Optional<String> zone) {
    this.zone = zone;
  }

  void addWorker(WorkerSession worker) {
    sessionsByLink.put(worker.link, worker);
    sessionsById.put(worker.workerId, worker);
    updateAvailability(worker);
  }

  void removeWorker(WorkerSession worker) {
    sessionsByLink.remove(worker.link);
    sessionsById.remove(worker.workerId);
    removeFromTiers(worker);
  }

  @Nullable WorkerSession findByLink(WorkerLink link) {
    return sessionsByLink.get(link);
  }

  @Nullable WorkerSession findById(String workerId) {
    return sessionsById.get(workerId);
  }

  int getWorkerCount() {
    return sessionsById.size();
  }

  /** The fleet-wide cap: a text that may hang or crash a scorer is tried only while this holds. */
  boolean areMostUsable() {
    return 2 * countUnusableWorkers() < getWorkerCount();
  }

  /**
   * Returns whether half of the fleet stays usable without one more worker, or all of it is usable.
   */
  boolean canSpareWorker() {
    long unusableCount = countUnusableWorkers();
    return unusableCount == 0 || 2 * (unusableCount + 1) <= getWorkerCount();
  }

  private long countUnusableWorkers() {
    return sessionsById.values().stream().filter(worker -> !worker.isUsable()).count();
  }

  /**
   * Must follow every change to the attempts, credits, scorer state or draining flag of {@code
   * worker}.
   */
  void updateAvailability(WorkerSession worker) {
    removeFromTiers(worker);
    if (worker.draining && worker.attempts.isEmpty()) {
      removeWorker(worker);
    } else if (worker.canAcceptTask()) {
      selectTier(worker).add(worker);
    }
  }

  private Set<WorkerSession> selectTier(WorkerSession worker) {
    boolean isLocal = zone.isPresent() && zone.get().equals(worker.zone) && !worker.slow;
    if (!worker.attempts.isEmpty()) {
      return isLocal && worker.hasShortQueue(MAX_LOCAL_WAIT_MS) ? busyLocalWorkers : busyWorkers;
    }
    if (worker.scoredMessages == 0) {
      return newWorkers;
    }
    return isLocal ? idleLocalWorkers : idleWorkers;
  }

  int getIdleWorkerCount() {
    return idleWorkers.size() + idleLocalWorkers.size();
  }

  @Nullable WorkerSession findAvailable() {
    return findFirstAvailable(worker -> true);
  }

  /** Returns the worker for a first attempt, which may wait briefly to stay in this zone. */
  @Nullable WorkerSession findAvailableNearby() {
    return findFirstAvailable(localFirstTiers, worker -> true);
  }

  @Nullable WorkerSession findIdle() {
    return findFirstAvailable(worker -> worker.attempts.isEmpty());
  }

  /** Skips {@code failedWorker}, unless no other worker is usable. */
  @Nullable WorkerSession findAvailableForProbe(@Nullable WorkerSession failedWorker) {
    Predicate<WorkerSession> isOther = worker -> !worker.equals(failedWorker) && !worker.slow;
    WorkerSession other = findFirstAvailable(isOther);
    return other != null
            || sessionsById.values().stream().filter(isOther).anyMatch(WorkerSession::isUsable)
        ? other
        : findAvailable();
  }

  /**
   * Skips slow workers, and prefers one that has returned a result, because a session's first task
   * is often slow.
   */
  @Nullable WorkerSession findAvailableForReissue() {
    WorkerSession established =
        findFirstAvailable(worker -> !worker.slow && worker.scoredMessages > 0);
    return established != null ? established : findFirstAvailable(worker -> !worker.slow);
  }

  private @Nullable WorkerSession findFirstAvailable(Predicate<WorkerSession> filter) {
    return findFirstAvailable(tiers, filter);
  }

  private static @Nullable WorkerSession findFirstAvailable(
      List<Set<WorkerSession>> orderedTiers, Predicate<WorkerSession> filter) {
    for (Set<WorkerSession> tier : orderedTiers) {
      for (WorkerSession worker : tier) {
        if (filter.test(worker)) {
          return worker;
        }
      }
    }
    return null;
  }

  /** Returns the worker with the median rate, or null if there is none. */
  @Nullable WorkerSession findMedianWorker() {
    return sessionsById.values().stream()
        .sorted(Comparator.comparingDouble(worker -> worker.ratePerSecond))
        .skip(getWorkerCount() / 2)
        .findFirst()
        .orElse(null);
  }

  List<WorkerSession> findStalled() {
    return sessionsById.values().stream().filter(WorkerSession::isStalled).toList();
  }

  List<WorkerSession> findExpired(long nowMs) {
    return sessionsById.values().stream()
        .filter(
            worker ->
                nowMs - worker.lastContactMs > CONTACT_TIMEOUT_MS
                    || worker.getOldestAttemptAgeMs(nowMs) > ATTEMPT_TIMEOUT_MS)
        .toList();
  }

  List<WorkerStatistics> assessWorkers(long nowMs) {
    Map<String, Double> medianRatesByModel =
        sessionsById.values().stream()
            .collect(
                Collectors.groupingBy(
                    worker -> worker.model,
                    Collectors.collectingAndThen(
                        Collectors.toList(), WorkerRegistry::computeMedianRate)));
    // A new worker would fail in the same way.
    boolean isOutage =
        2 * sessionsById.values().stream().filter(WorkerSession::isScorerReady).count()
            <= getWorkerCount();
    boolean hasUsableNormalWorker =
        sessionsById.values().stream()
            .anyMatch(worker -> worker.isUsable() && hasNormalRate(worker, medianRatesByModel));
    List<WorkerStatistics> statistics = new ArrayList<>(getWorkerCount());
    for (WorkerSession worker : sessionsById.values()) {
      boolean normal = hasNormalRate(worker, medianRatesByModel);
      worker.slow = !normal && hasUsableNormalWorker;
      if (normal) {
        worker.lastNormalRateMs = nowMs;
      }
      if (worker.isScorerReady()) {
        worker.lastReadyMs = nowMs;
      }
      if (worker.isScorerReady() || isOutage) {
        worker.lastBlamelessMs = nowMs;
      }
      boolean needsReplacement =
          (worker.isScorerReady() && worker.getOldestAttemptAgeMs(nowMs) > UNRESPONSIVE_AFTER_MS)
              || nowMs - worker.lastBlamelessMs
                  > (worker.isRestarting() ? RESTART_TIMEOUT_MS : SCORER_BROKEN_AFTER_MS)
              || worker.lastResultMs - worker.lastNormalRateMs > SLOW_AFTER_MS
              || worker.hasRepeatedSpuriousFailures();
      if (!worker.draining) {
        statistics.add(
            new WorkerStatistics(
                worker.workerId,
                worker.model,
                worker.ratePerSecond,
                worker.scoredMessages,
                worker.scoredTextBytes,
                worker.busyMicros,
                worker.isResponsive(nowMs),
                nowMs - worker.lastReadyMs > SCORER_FAILING_AFTER_MS,
                needsReplacement));
      }
    }
    return Collections.unmodifiableList(statistics);
  }

  private static boolean hasNormalRate(
      WorkerSession worker, Map<String, Double> medianRatesByModel) {
    double rate = Math.max(worker.ratePerSecond, worker.lastTaskRatePerSecond);
    return rate
            >= SLOW_FRACTION_OF_MEDIAN
                * Objects.requireNonNull(medianRatesByModel.get(worker.model))
        || rate >= TaskSizer.MAX_DISTINGUISHED_RATE;
  }

  private static double computeMedianRate(List<WorkerSession> workers) {
    double[] rates =
        workers.stream().mapToDouble(worker -> worker.ratePerSecond).sorted().toArray();
    return rates[rates.length / 2];
  }

  private void removeFromTiers(WorkerSession worker) {
    for (Set<WorkerSession> tier : tiers) {
      tier.remove(worker);
    }
  }
}
