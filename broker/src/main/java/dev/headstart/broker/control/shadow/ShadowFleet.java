package dev.headstart.broker.control.shadow;

import dev.headstart.broker.control.state.ControlState;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.WarmTier;
import dev.headstart.core.control.AgentReport;
import dev.headstart.core.control.LaunchFailures;
import dev.headstart.core.control.WorkerIntent;
import dev.headstart.core.control.WorkerReport;
import dev.headstart.core.control.WorkerState;
import dev.headstart.core.control.WorkerTarget;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The agent of a shadow cluster. Its workers follow the committed intent with the configured
 * delays, and nothing runs. Each replica of the control group has its own, so a new controller
 * continues with the same fleet. Not thread-safe.
 */
public final class ShadowFleet {
  private record Worker(WorkerState state, long endMs) {}

  private final HeadstartConfig config;
  private final List<WarmTier> tiers;
  private Map<String, Worker> workersById = new HashMap<>();
  private long sequence;

  public ShadowFleet(HeadstartConfig config) {
    this.config = config;
    tiers = config.listWarmTiers();
  }

  /** Advances the workers, and reports them as an agent that has accepted {@code epoch}. */
  public AgentReport createReport(ControlState state, long epoch, long wallClockMs, long nowMs) {
    Map<String, Worker> next = new HashMap<>();
    List<WorkerReport> reports = new ArrayList<>();
    state
        .fleet()
        .workers()
        .forEach(
            (id, assignment) -> {
              WorkerIntent intent = assignment.intent();
              Worker known = workersById.get(id);
              Worker worker =
                  known != null
                      ? advanceWorker(known, intent, nowMs)
                      : adoptWorker(state, intent, wallClockMs, nowMs);
              next.put(id, worker);
              reports.add(
                  new WorkerReport(
                      id, worker.state(), worker.state() != WorkerState.STARTING, false));
            });
    workersById = next;
    return new AgentReport(
        "shadow",
        null,
        1,
        ++sequence,
        config.autoscaler().maxWorkers(),
        epoch,
        state.position(),
        0,
        LaunchFailures.NONE,
        reports);
  }

  /** A restarted broker knows no worker, so a cold start counts from its replicated decision. */
  private Worker adoptWorker(
      ControlState state, WorkerIntent intent, long wallClockMs, long nowMs) {
    long coldStartMs = config.autoscaler().coldStart().toMillis();
    long remainingMs =
        state.decisions().items().stream()
            .filter(decision -> decision.index() == intent.launchPosition().index())
            .mapToLong(decision -> coldStartMs - Math.max(0, wallClockMs - decision.timeMs()))
            .findAny()
            .orElse(0);
    return remainingMs > 0
        ? new Worker(WorkerState.STARTING, nowMs + remainingMs)
        : new Worker(
            intent.target() == WorkerTarget.HOT ? WorkerState.HOT : WorkerState.WARM, nowMs);
  }

  private Worker advanceWorker(Worker worker, WorkerIntent intent, long nowMs) {
    if (nowMs < worker.endMs()) {
      return worker;
    }
    WarmTier tier =
        tiers.stream()
            .filter(candidate -> candidate.name().equals(intent.tier()))
            .findAny()
            .orElse(tiers.get(0));
    boolean isSuspended =
        worker.state() == WorkerState.SUSPENDING || worker.state() == WorkerState.WARM;
    if (intent.target() == WorkerTarget.HOT) {
      return isSuspended
          ? new Worker(WorkerState.RESUMING, nowMs + tier.resume().toMillis())
          : new Worker(WorkerState.HOT, nowMs);
    }
    return isSuspended || tier.suspend().isZero()
        ? new Worker(WorkerState.WARM, nowMs)
        : new Worker(WorkerState.SUSPENDING, nowMs + tier.suspend().toMillis());
  }
}
