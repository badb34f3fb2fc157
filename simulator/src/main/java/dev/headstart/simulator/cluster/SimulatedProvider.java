package dev.headstart.simulator.cluster;

import dev.headstart.autoscaler.function.CallTotals;
import dev.headstart.autoscaler.function.FunctionDirective;
import dev.headstart.autoscaler.function.FunctionReading;
import dev.headstart.core.config.FunctionsConfig;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.SimulatedProviderConfig;
import dev.headstart.simulator.traffic.Interval;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A provider of functions and the brokers that call it, as a fluid model. A call goes to the
 * instance that was used last, and starts a new one if all are occupied. Not thread-safe.
 */
final class SimulatedProvider {
  /** A call that takes this much longer than its hold is reported as starting. */
  private static final long SLOW_CALL_MS = 250;

  private static final String THROTTLED = "the simulated provider has throttled the call";

  private static final class Instance {
    final long requestMs;
    final long readyMs;
    long lastCallMs;

    Instance(long requestMs, long readyMs) {
      this.requestMs = requestMs;
      this.readyMs = readyMs;
      lastCallMs = readyMs;
    }
  }

  private final FunctionsConfig functions;
  private final SimulatedProviderConfig faults;
  private final long commandDelayMs;
  private final double instanceRate;
  private final SplittableRandom random;

  /** In descending order of their last call. */
  private final List<Instance> running = new ArrayList<>();

  private final List<Instance> starting = new ArrayList<>();

  /** The brokers count these until the next census, because nothing tells them of a reclaim. */
  private final List<Instance> reclaimed = new ArrayList<>();

  private final double openingCost;
  private FunctionDirective directive;
  private long startedRoundId;
  private long holdEndMs;
  private int heldCount;
  private int busyCount;
  private long nextTaskStartMs;
  private double startTokens;
  private CallTotals calls = CallTotals.ZERO;
  private double unreportedCost;
  private double totalCost;

  /** Opens with {@code openingCount} running instances, whose starts are billed. */
  SimulatedProvider(HeadstartConfig config, int openingCount) {
    functions = config.functions();
    faults = config.simulation().functions();
    commandDelayMs = config.simulation().commandDelay().toMillis();
    instanceRate = MachineModel.fromConfig(config).workerRate() / (1 + functions.overhead());
    random = new SplittableRandom(config.simulation().seed());
    startTokens = functions.startBurst();
    for (int index = 0; index < openingCount; index++) {
      running.add(new Instance(0, 0));
    }
    directive = new FunctionDirective(openingCount, 0, 0, 0, 0);
    openingCost = functions.price() * openingCount * functions.start().toMillis() / 1000;
  }

  /** Returns the priced core-seconds so far. */
  double getCost() {
    return openingCost + totalCost;
  }

  void acceptDirective(FunctionDirective next) {
    directive = next;
  }

  /** Runs the starts, reclaims and the round that are due in the step at {@code nowMs}. */
  void advanceTime(long nowMs) {
    if (!functions.isEnabled()) {
      return;
    }
    startTokens =
        Math.min(
            functions.startBurst(),
            startTokens + functions.startRate().perSecond() * Interval.STEP_MS / 1000);
    stopInstances(nowMs);
    for (Iterator<Instance> iterator = starting.iterator(); iterator.hasNext(); ) {
      Instance instance = iterator.next();
      if (instance.readyMs <= nowMs) {
        iterator.remove();
        instance.lastCallMs = nowMs;
        running.add(0, instance);
        calls =
            calls.plus(CallTotals.ofStarts(1, (double) (instance.readyMs - instance.requestMs)));
      }
    }
    if (directive.roundId() != startedRoundId && nowMs >= directive.roundId() + commandDelayMs) {
      startedRoundId = directive.roundId();
      runRound(nowMs);
    }
    heldCount = nowMs < holdEndMs ? heldCount : 0;
    boolean perInstance = functions.billing() == FunctionsConfig.Billing.INSTANCE;
    addCost(
        (double) (starting.size() + (perInstance ? running.size() : heldCount)) * Interval.STEP_MS);
  }

  /** Returns the reference texts per second of the instances that the brokers may call. */
  double getCapacity() {
    return Math.min(directive.concurrency(), running.size()) * instanceRate;
  }

  /** Returns the reference texts that the instances can score in one step. */
  double getStepCapacity() {
    int count = Math.min(directive.concurrency(), running.size()) - heldCount;
    return Math.max(0, count) * instanceRate * Interval.STEP_MS / 1000;
  }

  /**
   * Records the step's tasks.
   *
   * @param saturated whether further tasks wait, which then go to instances that no longer exist
   */
  void recordScoring(ScoringQueue.ScoredTotals scored, boolean saturated, long nowMs) {
    double durationMs = 1000 * scored.work / instanceRate;
    busyCount = (int) Math.min(running.size(), Math.ceil(durationMs / Interval.STEP_MS - 1e-6));
    callInstances(busyCount, nowMs);
    if (durationMs > 0) {
      calls = calls.plus(CallTotals.ofScoring((double) scored.messageCount, durationMs));
      addCost(functions.billing() == FunctionsConfig.Billing.REQUEST ? durationMs : 0);
    }
    int missingCount = directive.concurrency() - running.size() - starting.size();
    if (saturated && missingCount > 0 && nowMs >= nextTaskStartMs) {
      nextTaskStartMs = nowMs + SLOW_CALL_MS;
      startInstances(missingCount, nowMs);
      calls = calls.plus(CallTotals.ofFailures(missingCount, 0, "the call was overdue"));
    }
  }

  /** Returns what the brokers report at {@code nowMs}. */
  FunctionReading takeReading(long nowMs) {
    int answeredCount = 0;
    while (answeredCount < running.size()
        && running.get(answeredCount).lastCallMs >= directive.censusStartMs()) {
      answeredCount++;
    }
    reclaimed.removeIf(instance -> instance.lastCallMs < directive.censusStartMs());
    int startingCount = 0;
    for (Instance instance : starting) {
      startingCount += nowMs - instance.requestMs >= SLOW_CALL_MS ? 1 : 0;
    }
    FunctionReading reading =
        new FunctionReading(
            answeredCount + reclaimed.size(), running.size(), startingCount, calls, unreportedCost);
    calls = CallTotals.ZERO;
    unreportedCost = 0;
    return reading;
  }

  private void runRound(long nowMs) {
    int callCount = directive.concurrency() + directive.startCount();
    int answeredCount = Math.min(callCount, running.size());
    callInstances(answeredCount, nowMs);
    heldCount = Math.max(0, answeredCount - busyCount);
    holdEndMs = nowMs + directive.holdMs();
    int refusedCount = startInstances(callCount - answeredCount, nowMs);
    if (refusedCount > 0) {
      calls = calls.plus(CallTotals.ofFailures(0, refusedCount, THROTTLED));
    }
  }

  private void callInstances(int count, long nowMs) {
    for (int index = 0; index < count; index++) {
      running.get(index).lastCallMs = nowMs;
    }
  }

  /** Returns how many of the {@code count} starts the provider refuses. */
  private int startInstances(int count, long nowMs) {
    boolean faulty = nowMs >= faults.faultTime().toMillis();
    int freeCount = getInstanceLimit(nowMs) - running.size() - starting.size();
    int acceptedCount =
        faulty && faults.refusesStarts()
            ? 0
            : Math.max(0, Math.min(count, Math.min(freeCount, (int) startTokens)));
    long startMs = faults.start().filter(unused -> faulty).orElse(functions.start()).toMillis();
    for (int index = 0; index < acceptedCount; index++) {
      starting.add(new Instance(nowMs, nowMs + startMs));
    }
    startTokens -= acceptedCount;
    return count - acceptedCount;
  }

  private int getInstanceLimit(long nowMs) {
    return faults
        .maxInstances()
        .filter(unused -> nowMs >= faults.faultTime().toMillis())
        .orElse(functions.maxInstances());
  }

  private void stopInstances(long nowMs) {
    if (faults.reclaimTime().map(time -> isInStep(time.toMillis(), nowMs)).orElse(false)) {
      reclaimed.addAll(running);
      running.clear();
    }
    if (faults.lifetime().isPresent()) {
      double meanCount =
          (double) running.size() * Interval.STEP_MS / faults.lifetime().get().toMillis();
      for (int count = (int) (meanCount + random.nextDouble());
          count > 0 && !running.isEmpty();
          count--) {
        reclaimed.add(running.remove(random.nextInt(running.size())));
      }
    }
    long oldestCallMs = nowMs - functions.idleTimeout().toMillis();
    int limit = getInstanceLimit(nowMs);
    while (running.size() > limit
        || (!running.isEmpty() && running.get(running.size() - 1).lastCallMs < oldestCallMs)) {
      reclaimed.add(running.remove(running.size() - 1));
    }
  }

  private static boolean isInStep(long timeMs, long nowMs) {
    return nowMs <= timeMs && timeMs < nowMs + Interval.STEP_MS;
  }

  private void addCost(double instanceMs) {
    double cost = functions.price() * instanceMs / 1000;
    unreportedCost += cost;
    totalCost += cost;
  }
}
