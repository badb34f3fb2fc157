package dev.headstart.simulator.cluster;

import dev.headstart.autoscaler.feedback.WorkerThroughput;
import dev.headstart.autoscaler.pool.PoolAction;
import dev.headstart.autoscaler.pool.PoolState;
import dev.headstart.autoscaler.pool.PoolWorker;
import dev.headstart.autoscaler.pool.ZoneSlots;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.SimulationConfig;
import dev.headstart.core.config.WarmTier;
import dev.headstart.report.FleetSample;
import dev.headstart.report.Report;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Carries out pool actions with the machines' true delays, limits and failures. Not thread-safe.
 */
public final class SimulatedFleet {
  private static final long ASSIGNMENT_TIMEOUT_MS = 120_000;

  /** How long the controller and the admission gate still count a dead machine's workers. */
  private static final long FAILURE_DETECTION_MS = 4000;

  private static final long LAUNCH_REFUSAL_MS = 120_000;
  private static final long OPENING_FLEET_AGE_MS = 3_600_000;

  private final SimulationConfig config;
  private final int maxWorkerCount;
  private final MachineModel machines;
  private final SplittableRandom random;
  private final WorkerPools pools;
  private final FleetBill bill;
  private final SimulatedPlacement placement;
  private final NavigableMap<Long, List<Runnable>> tasksByTimeMs = new TreeMap<>();
  private boolean refusesLaunches;
  private int createdCount;
  private int unreportedLaunchCount;
  private long resumeCount;

  /** When the token bucket of machine starts is full again. */
  private double startBucketFullMs;

  SimulatedFleet(HeadstartConfig config, ScalingPolicy.OpeningFleet opening) {
    this.config = config.simulation();
    maxWorkerCount = config.autoscaler().maxWorkers();
    machines = MachineModel.fromConfig(config);
    random = new SplittableRandom(this.config.seed());
    pools = new WorkerPools(machines.tiers().size());
    placement = new SimulatedPlacement(this.config);
    addOpeningWorkers(opening.hotCount(), PoolState.HOT, 0);
    for (int tierIndex = 0; tierIndex < opening.warmCounts().size(); tierIndex++) {
      addOpeningWorkers(opening.warmCounts().get(tierIndex), PoolState.WARM, tierIndex);
    }
    bill = new FleetBill(config.prices(), machines.tiers(), createdCount * machines.coldStartMs());
    this.config
        .machineFailure()
        .map(Duration::toMillis)
        .ifPresent(
            timeMs ->
                scheduleTask(
                    timeMs,
                    () ->
                        placement.removeMachine(failBusiestDomain(PoolWorker::machineId, timeMs))));
    this.config
        .zoneFailure()
        .map(Duration::toMillis)
        .ifPresent(timeMs -> scheduleTask(timeMs, () -> failBusiestZone(timeMs)));
  }

  public WorkerPools getPools() {
    return pools;
  }

  public int getColdSlotCount() {
    return refusesLaunches ? 0 : maxWorkerCount - pools.getWorkers().size();
  }

  public List<ZoneSlots> listZones() {
    return placement.listZones(maxWorkerCount, !refusesLaunches);
  }

  /** Returns what each hot worker reports after scoring texts of {@code meanTextBytes}. */
  public List<WorkerThroughput> reportThroughput(double busyMs, double meanTextBytes) {
    List<WorkerThroughput> reports = new ArrayList<>();
    for (SimulatedWorker worker : pools.listOldestFirst(PoolState.HOT, 0)) {
      double messageCount = worker.rate * busyMs / 1000 / machines.computeWork(meanTextBytes);
      reports.add(
          new WorkerThroughput(worker.getId(), messageCount, messageCount * meanTextBytes, busyMs));
    }
    return reports;
  }

  void applyAction(PoolAction action, long nowMs) {
    List<String> ids = action.workerIds();
    switch (action.type()) {
      case LAUNCH -> launchWorkers(Math.min(action.count(), getColdSlotCount()), nowMs);
      case RESUME -> ids.forEach(id -> resumeWorker(pools.getWorker(id), nowMs));
      case SUSPEND ->
          ids.forEach(
              id ->
                  suspendWorker(pools.getWorker(id), machines.findTierIndex(action.tier()), nowMs));
      case TERMINATE -> ids.forEach(id -> removeWorker(pools.getWorker(id), nowMs));
    }
  }

  /** Completes the transitions and failures that are due at {@code nowMs}. */
  void advanceTime(long nowMs) {
    while (!tasksByTimeMs.isEmpty() && tasksByTimeMs.firstKey() <= nowMs) {
      tasksByTimeMs.pollFirstEntry().getValue().forEach(Runnable::run);
    }
  }

  /** Returns the pools, and the launches since the previous call. */
  double getOpeningCost() {
    return bill.getOpeningCost();
  }

  FleetSample takeSample(@Nullable Integer workersWithoutAlerts, double functionCapacity) {
    FleetSample sample =
        new FleetSample(
            pools.getCount(PoolState.HOT),
            pools.getPendingCount(),
            pools.getCount(PoolState.WARM) + pools.getCount(PoolState.SUSPENDING),
            unreportedLaunchCount,
            pools.getHotCapacity() + functionCapacity,
            workersWithoutAlerts);
    unreportedLaunchCount = 0;
    return sample;
  }

  long getResumeCount() {
    return resumeCount;
  }

  /** Ends the run's billing. Call it once. */
  Report.Cost closeBill(int durationS) {
    advanceTime(durationS * 1000L);
    pools.getWorkers().forEach(worker -> bill.addFinalState(worker, durationS * 1000L));
    return bill.computeCost(durationS);
  }

  private void addOpeningWorkers(int count, PoolState state, int tierIndex) {
    for (int index = 0; index < count; index++) {
      createWorker(state, tierIndex, -OPENING_FLEET_AGE_MS);
    }
  }

  private void launchWorkers(int count, long nowMs) {
    for (int index = 0; index < count; index++) {
      scheduleTransition(
          createWorker(PoolState.STARTING, 0, nowMs),
          PoolState.HOT,
          nowMs + machines.commandDelayMs() + machines.coldStartMs());
      unreportedLaunchCount++;
    }
  }

  private void resumeWorker(SimulatedWorker worker, long nowMs) {
    long startMs = nowMs + machines.commandDelayMs();
    if (worker.view.state() == PoolState.SUSPENDING) {
      startMs = Math.max(startMs, worker.transitionEndMs);
    } else if (worker.view.state() != PoolState.WARM) {
      throw new IllegalStateException("cannot resume " + worker.view);
    }
    WarmTier tier = machines.tiers().get(worker.tierIndex);
    if (tier.kind() != WarmTier.Kind.FROZEN) {
      startMs = acquireStartToken(startMs);
    }
    resumeCount++;
    setState(worker, PoolState.RESUMING, worker.tierIndex, nowMs);
    if (!tier.minBilling().isZero()) {
      worker.prepaidUntilMs =
          Math.max(worker.prepaidUntilMs, startMs + tier.minBilling().toMillis());
    }
    worker.resumeHangs |= random.nextDouble() < config.resumeFailureShare();
    scheduleTransition(
        worker,
        PoolState.HOT,
        startMs
            + (worker.resumeHangs
                ? ASSIGNMENT_TIMEOUT_MS
                : machines.resumeDelaysMs().get(worker.tierIndex)));
  }

  /** Returns when the provider accepts a machine start that is requested at {@code requestMs}. */
  private long acquireStartToken(long requestMs) {
    double refillMs = config.startRate().map(rate -> 1000 / rate.perSecond()).orElse(0.0);
    if (refillMs == 0) {
      return requestMs;
    }
    startBucketFullMs = Math.max(startBucketFullMs, (double) requestMs) + refillMs;
    return Math.max(requestMs, Math.round(startBucketFullMs - config.startBurst() * refillMs));
  }

  /** A resuming worker can only return to its own tier, which cancels the resume. */
  private void suspendWorker(SimulatedWorker worker, int tierIndex, long nowMs) {
    PoolState state = worker.view.state();
    if (state != PoolState.HOT && !(state == PoolState.RESUMING && tierIndex == worker.tierIndex)) {
      throw new IllegalStateException("cannot suspend " + worker.view + " into tier " + tierIndex);
    }
    WarmTier tier = machines.tiers().get(tierIndex);
    long endMs =
        Math.max(nowMs, worker.launchMs + tier.minAge().toMillis()) + tier.suspend().toMillis();
    setState(worker, endMs > nowMs ? PoolState.SUSPENDING : PoolState.WARM, tierIndex, nowMs);
    if (endMs > nowMs) {
      scheduleTransition(worker, PoolState.WARM, endMs + machines.commandDelayMs());
    }
  }

  private void failBusiestZone(long nowMs) {
    placement.removeZone(failBusiestDomain(PoolWorker::zone, nowMs));
    refusesLaunches = true;
    scheduleTask(nowMs + LAUNCH_REFUSAL_MS, () -> refusesLaunches = false);
  }

  /**
   * Stops and returns the machine or zone with the most hot workers, which stay listed until
   * detection.
   */
  private String failBusiestDomain(Function<PoolWorker, String> getDomain, long nowMs) {
    Map<String, Integer> hotCounts = new TreeMap<>(Map.of("", 0));
    pools
        .listOldestFirst(PoolState.HOT, 0)
        .forEach(worker -> hotCounts.merge(getDomain.apply(worker.view), 1, Integer::sum));
    String domain = Collections.max(hotCounts.entrySet(), Map.Entry.comparingByValue()).getKey();
    Predicate<PoolWorker> isLost = worker -> getDomain.apply(worker).equals(domain);
    for (SimulatedWorker worker : listWorkers(isLost)) {
      worker.resumeHangs = true;
      pools.updateWorker(worker, () -> worker.rate = 0);
    }
    long detectionMs = nowMs + FAILURE_DETECTION_MS;
    scheduleTask(
        detectionMs,
        () -> listWorkers(isLost).forEach(worker -> removeWorker(worker, detectionMs)));
    return domain;
  }

  private List<SimulatedWorker> listWorkers(Predicate<PoolWorker> filter) {
    return pools.getWorkers().stream().filter(worker -> filter.test(worker.view)).toList();
  }

  private SimulatedWorker createWorker(PoolState state, int tierIndex, long launchMs) {
    String id = "w" + createdCount++;
    SimulatedPlacement.Location location = placement.addWorker(id);
    double spread = config.rateSpread();
    double relativeRate = (1 + (spread - 1) * random.nextDouble()) * 2 / (1 + spread);
    SimulatedWorker worker =
        new SimulatedWorker(
            new PoolWorker(
                id,
                state,
                Math.max(0, launchMs),
                getTierName(state, tierIndex),
                location.machineId(),
                false,
                location.zone()),
            machines.workerRate() * relativeRate,
            launchMs);
    worker.tierIndex = tierIndex;
    pools.addWorker(worker);
    return worker;
  }

  private void removeWorker(SimulatedWorker worker, long nowMs) {
    bill.addFinalState(worker, nowMs);
    worker.transitionCount++;
    placement.removeWorker(worker.view);
    pools.removeWorker(worker);
  }

  private void setState(SimulatedWorker worker, PoolState state, int tierIndex, long nowMs) {
    bill.addState(worker, nowMs);
    worker.transitionCount++;
    PoolWorker view =
        new PoolWorker(
            worker.getId(),
            state,
            nowMs,
            getTierName(state, tierIndex),
            worker.view.machineId(),
            false,
            worker.view.zone());
    pools.updateWorker(
        worker,
        () -> {
          worker.view = view;
          worker.tierIndex = tierIndex;
        });
  }

  private String getTierName(PoolState state, int tierIndex) {
    return state == PoolState.HOT || state == PoolState.STARTING
        ? ""
        : machines.tiers().get(tierIndex).name();
  }

  /** Moves {@code worker} to {@code state} at {@code endMs}, unless its state changes earlier. */
  private void scheduleTransition(SimulatedWorker worker, PoolState state, long endMs) {
    long expectedCount = worker.transitionCount;
    worker.transitionEndMs = endMs;
    scheduleTask(
        endMs,
        () -> {
          if (worker.transitionCount != expectedCount) {
            return;
          }
          if (worker.resumeHangs && state == PoolState.HOT) {
            removeWorker(worker, endMs);
          } else {
            setState(worker, state, state == PoolState.HOT ? 0 : worker.tierIndex, endMs);
          }
        });
  }

  private void scheduleTask(long timeMs, Runnable task) {
    tasksByTimeMs.computeIfAbsent(timeMs, unused -> new ArrayList<>()).add(task);
  }
}
