package dev.headstart.broker.control.controller;

import dev.headstart.autoscaler.pool.PoolState;
import dev.headstart.autoscaler.pool.PoolWorker;
import dev.headstart.core.control.AgentReport;
import dev.headstart.core.control.WorkerReport;
import dev.headstart.core.control.WorkerState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Selects the hot workers to replace, from the dispatchers' reports. Not thread-safe.
 *
 * <p>A dispatcher cannot tell a frozen worker from its own broken link, and a replacement costs a
 * cold start. So a minority's verdict is overruled while the worker scores for another broker, a
 * verdict against most of the fleet must last longer, and replacements are rate-limited.
 */
final class WorkerHealth {
  private static final long REPORT_TIMEOUT_MS = 2500;
  private static final long CONFIRMATION_MS = 1250;
  private static final long LONG_CONFIRMATION_MS = 20_000;

  /** A worker that returns after a partition gets this long to reconnect to every broker. */
  private static final long RECONNECT_TIMEOUT_MS = 10_000;

  private static final long BUDGET_WINDOW_MS = 10_000;
  private static final double BUDGET_SHARE_OF_HOT = 0.25;

  private record DispatcherView(
      Map<String, Double> scoredCounts, Set<String> failingIds, long receivedMs) {}

  private final Map<Integer, DispatcherView> dispatchers = new HashMap<>();
  private final Map<String, Long> replacedAtMs = new HashMap<>();
  private final Map<String, Long> returnedAtMs = new HashMap<>();
  private Map<String, Long> suspectSinceMs = Map.of();
  private @Nullable Set<String> previousIds;

  void acceptReport(int brokerId, LoadReport.Dispatch report, long nowMs) {
    Map<String, Double> scoredCounts = new HashMap<>();
    report.workers().forEach(worker -> scoredCounts.put(worker.workerId(), worker.messageCount()));
    dispatchers.put(
        brokerId, new DispatcherView(scoredCounts, Set.copyOf(report.failingWorkerIds()), nowMs));
  }

  /** Returns the workers to replace now. A worker is returned until it leaves {@code workers}. */
  List<String> selectReplacements(List<PoolWorker> workers, long nowMs) {
    dispatchers.values().removeIf(view -> nowMs - view.receivedMs() > REPORT_TIMEOUT_MS);
    replacedAtMs.values().removeIf(timeMs -> nowMs - timeMs > BUDGET_WINDOW_MS);
    List<String> hotIds =
        workers.stream()
            .filter(worker -> worker.state() == PoolState.HOT)
            .map(PoolWorker::id)
            .toList();
    returnedAtMs.values().removeIf(timeMs -> nowMs - timeMs > RECONNECT_TIMEOUT_MS);
    Map<String, Long> suspects = new LinkedHashMap<>();
    for (String workerId : hotIds) {
      if (previousIds != null && !previousIds.contains(workerId)) {
        returnedAtMs.put(workerId, nowMs);
      }
      if (!returnedAtMs.containsKey(workerId) && isSuspect(workerId)) {
        suspects.put(workerId, suspectSinceMs.getOrDefault(workerId, nowMs));
      }
    }
    suspectSinceMs = suspects;
    previousIds = workers.stream().map(PoolWorker::id).collect(Collectors.toSet());
    boolean widespread = suspects.size() > Math.max(1, hotIds.size() / 2);
    double budget = Math.ceil(BUDGET_SHARE_OF_HOT * hotIds.size());
    List<String> selected = new ArrayList<>();
    suspects.forEach(
        (workerId, sinceMs) -> {
          long confirmationMs =
              widespread || isDisconnected(workerId) ? LONG_CONFIRMATION_MS : CONFIRMATION_MS;
          if (nowMs - sinceMs >= confirmationMs
              && (replacedAtMs.containsKey(workerId) || replacedAtMs.size() < budget)) {
            replacedAtMs.putIfAbsent(workerId, nowMs);
            selected.add(workerId);
          }
        });
    return selected;
  }

  /** Returns whether {@code agent} has hot workers, and the dispatchers can use none of them. */
  boolean areHotWorkersLost(AgentReport agent) {
    List<String> hotIds =
        agent.workers().stream()
            .filter(worker -> worker.state() == WorkerState.HOT)
            .map(WorkerReport::workerId)
            .toList();
    return !hotIds.isEmpty() && hotIds.stream().allMatch(this::isSuspect);
  }

  private boolean isSuspect(String workerId) {
    return isFailing(workerId) || isDisconnected(workerId);
  }

  private boolean isFailing(String workerId) {
    int verdictCount = 0;
    boolean scoresElsewhere = false;
    for (DispatcherView view : dispatchers.values()) {
      if (view.failingIds().contains(workerId)) {
        verdictCount++;
      } else {
        scoresElsewhere |= view.scoredCounts().getOrDefault(workerId, 0.0) > 0;
      }
    }
    return 2 * verdictCount > dispatchers.size() || (verdictCount > 0 && !scoresElsewhere);
  }

  private boolean isDisconnected(String workerId) {
    return !dispatchers.isEmpty()
        && dispatchers.values().stream()
            .noneMatch(view -> view.scoredCounts().containsKey(workerId));
  }
}
