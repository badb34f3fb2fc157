package dev.headstart.simulator.cluster;

import static java.util.Objects.requireNonNull;

import dev.headstart.autoscaler.feedback.WorkerThroughput;
import dev.headstart.autoscaler.pool.PoolAction;
import dev.headstart.autoscaler.pool.PoolState;
import dev.headstart.autoscaler.pool.PoolWorker;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.PricesConfig;
import dev.headstart.workload.report.FleetSample;
import dev.headstart.workload.report.Report;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** The workers, with their true rates and delays, and their bill. Not thread-safe. */
public final class SimulatedFleet {
  private static final long ASSIGNMENT_TIMEOUT_MS = 120_000;

  private static final class Worker {
    final double rate;
    PoolWorker view;
    long transitionMs = Long.MAX_VALUE;
    boolean resumeFailed;

    Worker(double rate, PoolWorker view) {
      this.rate = rate;
      this.view = view;
    }
  }

  private final HeadstartConfig config;
  private final MachineModel machines;
  private final SplittableRandom random;
  private final Map<String, Worker> workers = new LinkedHashMap<>();
  private final Map<PoolState, Integer> counts = new EnumMap<>(PoolState.class);
  private @Nullable List<PoolWorker> cachedViews;
  private long nextTransitionMs = Long.MAX_VALUE;
  private double hotCapacity;
  private int createdCount;
  private int unreportedLaunchCount;
  private long resumeCount;
  private long hotWorkerMs;
  private long startingWorkerMs;
  private long warmWorkerMs;

  SimulatedFleet(HeadstartConfig config, ScalingPolicy.OpeningFleet opening) {
    this.config = config;
    machines = MachineModel.fromConfig(config);
    random = new SplittableRandom(config.simulation().seed());
    for (int index = 0; index < opening.hotCount() + opening.warmCount(); index++) {
      createWorker(index < opening.hotCount() ? PoolState.HOT : PoolState.WARM, 0);
    }
    startingWorkerMs = workers.size() * machines.coldStartMs();
  }

  public int getCount(PoolState state) {
    return counts.getOrDefault(state, 0);
  }

  /** Returns the true messages per second of the hot workers. */
  public double getHotCapacity() {
    return getCount(PoolState.HOT) == 0 ? 0 : hotCapacity;
  }

  public int getColdSlotCount() {
    return config.autoscaler().maxWorkers() - workers.size();
  }

  public List<PoolWorker> listWorkers() {
    if (cachedViews == null) {
      cachedViews = workers.values().stream().map(worker -> worker.view).toList();
    }
    return cachedViews;
  }

  /** Returns what each hot worker would report after scoring for {@code busyMs}. */
  public List<WorkerThroughput> reportThroughput(double busyMs) {
    return workers.values().stream()
        .filter(worker -> worker.view.state() == PoolState.HOT)
        .map(worker -> new WorkerThroughput(worker.view.id(), worker.rate * busyMs / 1000, busyMs))
        .toList();
  }

  void applyAction(PoolAction action, long nowMs) {
    List<Worker> targets =
        action.workerIds().stream().map(id -> requireNonNull(workers.get(id), id)).toList();
    switch (action.type()) {
      case LAUNCH -> launchWorkers(Math.min(action.count(), getColdSlotCount()), nowMs);
      case RESUME -> targets.forEach(worker -> resumeWorker(worker, nowMs));
      case SUSPEND -> targets.forEach(worker -> suspendWorker(worker, nowMs));
      case TERMINATE -> targets.forEach(this::removeWorker);
    }
  }

  /**
   * Completes the starts and resumes that are due at {@code nowMs}, and bills the following step.
   */
  void advanceTime(long nowMs, long stepMs) {
    if (nextTransitionMs <= nowMs) {
      nextTransitionMs = Long.MAX_VALUE;
      for (Worker worker : new ArrayList<>(workers.values())) {
        if (worker.transitionMs > nowMs) {
          nextTransitionMs = Math.min(nextTransitionMs, worker.transitionMs);
        } else if (worker.resumeFailed) {
          removeWorker(worker);
        } else {
          setState(worker, PoolState.HOT, nowMs);
        }
      }
    }
    hotWorkerMs += stepMs * getCount(PoolState.HOT);
    startingWorkerMs += stepMs * getPendingCount();
    warmWorkerMs += stepMs * getCount(PoolState.WARM);
  }

  /** Returns the number of starting and resuming workers. */
  public int getPendingCount() {
    return getCount(PoolState.STARTING) + getCount(PoolState.RESUMING);
  }

  /** Returns the pools, and the launches since the previous call. */
  FleetSample takeSample() {
    FleetSample sample =
        new FleetSample(
            getCount(PoolState.HOT),
            getPendingCount(),
            getCount(PoolState.WARM),
            unreportedLaunchCount,
            getHotCapacity());
    unreportedLaunchCount = 0;
    return sample;
  }

  long getResumeCount() {
    return resumeCount;
  }

  Report.Cost computeCost(int durationS) {
    PricesConfig prices = config.prices();
    return Report.Cost.sumParts(
        prices.hot() * hotWorkerMs / 1000,
        prices.starting() * startingWorkerMs / 1000,
        prices.warm() * warmWorkerMs / 1000,
        prices.brokerCores() * durationS);
  }

  private void launchWorkers(int count, long nowMs) {
    for (int index = 0; index < count; index++) {
      scheduleTransition(createWorker(PoolState.STARTING, nowMs), nowMs + machines.coldStartMs());
      unreportedLaunchCount++;
    }
  }

  private void resumeWorker(Worker worker, long nowMs) {
    if (worker.view.state() != PoolState.WARM) {
      throw new IllegalStateException("cannot resume " + worker.view);
    }
    resumeCount++;
    setState(worker, PoolState.RESUMING, nowMs);
    worker.resumeFailed |= random.nextDouble() < config.simulation().resumeFailureShare();
    scheduleTransition(
        worker, nowMs + (worker.resumeFailed ? ASSIGNMENT_TIMEOUT_MS : machines.resumeMs()));
  }

  private void suspendWorker(Worker worker, long nowMs) {
    if (worker.view.state() == PoolState.STARTING) {
      throw new IllegalStateException("cannot suspend " + worker.view);
    }
    setState(worker, PoolState.WARM, nowMs);
  }

  private Worker createWorker(PoolState state, long nowMs) {
    double spread = config.simulation().rateSpread();
    double relativeRate = (1 + (spread - 1) * random.nextDouble()) * 2 / (1 + spread);
    Worker worker =
        new Worker(
            machines.workerRate() * relativeRate,
            new PoolWorker("w" + createdCount++, state, nowMs));
    workers.put(worker.view.id(), worker);
    updateTotals(worker, 1);
    return worker;
  }

  private void removeWorker(Worker worker) {
    workers.remove(worker.view.id());
    updateTotals(worker, -1);
  }

  private void setState(Worker worker, PoolState state, long nowMs) {
    updateTotals(worker, -1);
    worker.view = new PoolWorker(worker.view.id(), state, nowMs);
    worker.transitionMs = Long.MAX_VALUE;
    updateTotals(worker, 1);
  }

  private void scheduleTransition(Worker worker, long timeMs) {
    worker.transitionMs = timeMs + machines.commandDelayMs();
    nextTransitionMs = Math.min(nextTransitionMs, worker.transitionMs);
  }

  private void updateTotals(Worker worker, int sign) {
    counts.merge(worker.view.state(), sign, Integer::sum);
    hotCapacity += worker.view.state() == PoolState.HOT ? sign * worker.rate : 0;
    cachedViews = null;
  }
}
