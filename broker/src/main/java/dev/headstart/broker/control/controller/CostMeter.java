package dev.headstart.broker.control.controller;

import dev.headstart.broker.control.controller.PoolCounts.BilledWorker;
import dev.headstart.broker.control.state.FleetIntent;
import dev.headstart.broker.control.state.WorkerAssignment;
import dev.headstart.core.config.AgentConfig;
import dev.headstart.core.config.PricesConfig;
import dev.headstart.core.config.WarmTier;
import dev.headstart.core.control.CostStatus;
import dev.headstart.core.control.WorkerIntent;
import dev.headstart.core.control.WorkerState;
import dev.headstart.core.control.WorkerTarget;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Accumulates priced core-seconds. A standby's meter restarts from each committed total, so the
 * time between two controllers is billed too. Agents keep their workers while no broker runs, so
 * each worker that is reported after such a gap is billed for it, at the price of its state then.
 * If any is, the other running ones are billed until an agent without brokers ends them.
 *
 * <p>For {@code min_billing} after its resume begins, a worker that is suspended or terminated
 * again still costs {@code prices.hot}.
 */
final class CostMeter {
  private static final long ASSIGNMENT_TIMEOUT_MS =
      AgentConfig.DEFAULTS.assignmentTimeout().toMillis();

  private final PricesConfig prices;
  private final Map<String, Long> minBillingEndMsById = new HashMap<>();
  private Map<String, BilledWorker> previousWorkers = Map.of();
  private CostStatus total = CostStatus.ZERO;

  /** The workers of the last gap that no agent has reported since, with the start of the gap. */
  private final Map<String, Long> unbilledSinceMsById = new HashMap<>();

  /** The running workers of the last gap, until any worker is known to have outlasted it. */
  private Set<String> unbilledRunningIds = Set.of();

  private long unbilledBrokerMs;
  private long gapEndMs;

  CostMeter(PricesConfig prices) {
    this.prices = prices;
  }

  /** Bills {@code pools} for the {@code durationMs} that end at {@code nowMs}. */
  void addInterval(PoolCounts pools, long durationMs, long nowMs) {
    Map<String, BilledWorker> workers = pools.getWorkersById();
    minBillingEndMsById.values().removeIf(endMs -> endMs <= nowMs);
    long terminatedCount =
        minBillingEndMsById.keySet().stream().filter(id -> !workers.containsKey(id)).count();
    CostStatus cost =
        priceBrokers(durationMs)
            .plus(CostStatus.of(durationMs / 1000.0 * prices.hot() * terminatedCount, 0, 0, 0));
    for (Map.Entry<String, BilledWorker> entry : workers.entrySet()) {
      BilledWorker worker = entry.getValue();
      if (hasResumed(previousWorkers.get(entry.getKey()), worker)) {
        minBillingEndMsById.put(entry.getKey(), nowMs + worker.tier().minBilling().toMillis());
      }
      boolean minimumDue =
          worker.state() != WorkerState.RESUMING && minBillingEndMsById.containsKey(entry.getKey());
      cost =
          cost.plus(
              priceWorker(
                  minimumDue ? WorkerState.HOT : worker.state(), worker.tier(), durationMs));
    }
    billGap(workers, nowMs - durationMs);
    previousWorkers = workers;
    total = total.plus(cost);
  }

  /** Records that nothing was billed for {@code fleet} from {@code startMs} to {@code endMs}. */
  void addGap(FleetIntent fleet, long startMs, long endMs) {
    Set<String> workerIds = fleet.workers().keySet();
    unbilledRunningIds =
        fleet.workers().values().stream()
            .map(WorkerAssignment::intent)
            .filter(intent -> intent.target() == WorkerTarget.HOT)
            .map(WorkerIntent::workerId)
            .collect(Collectors.toSet());
    gapEndMs = endMs;
    unbilledSinceMsById.keySet().retainAll(workerIds);
    workerIds.forEach(id -> unbilledSinceMsById.putIfAbsent(id, startMs));
    unbilledBrokerMs = endMs - startMs;
  }

  void addFunctionCost(double cost) {
    total = total.plus(CostStatus.ofFunctions(cost));
  }

  void setTotal(CostStatus committedTotal) {
    total = committedTotal;
    unbilledSinceMsById.clear();
  }

  /** A gap that no worker outlasted was a shutdown, and costs nothing. */
  private void billGap(Map<String, BilledWorker> workers, long endMs) {
    int unbilledCount = unbilledSinceMsById.size();
    workers.forEach(
        (id, worker) -> {
          Long startMs = unbilledSinceMsById.remove(id);
          if (startMs != null) {
            total =
                total
                    .plus(
                        priceWorker(worker.state(), worker.tier(), endMs - startMs).markEstimated())
                    .plus(priceBrokers(unbilledBrokerMs).markEstimated());
            unbilledBrokerMs = 0;
          }
        });
    if (unbilledSinceMsById.size() < unbilledCount) {
      unbilledRunningIds.forEach(this::billUnreportedWorker);
      unbilledRunningIds = Set.of();
    }
  }

  /** If an agent reports the worker later, only the rest of the gap remains to be billed. */
  private void billUnreportedWorker(String workerId) {
    Long startMs = unbilledSinceMsById.get(workerId);
    if (startMs != null) {
      long durationMs = Math.min(gapEndMs - startMs, ASSIGNMENT_TIMEOUT_MS);
      unbilledSinceMsById.put(workerId, startMs + durationMs);
      total =
          total.plus(CostStatus.of(durationMs / 1000.0 * prices.hot(), 0, 0, 0).markEstimated());
    }
  }

  private CostStatus priceWorker(WorkerState state, WarmTier tier, long durationMs) {
    double seconds = durationMs / 1000.0;
    return switch (state) {
      case HOT, STOPPING -> CostStatus.of(seconds * prices.hot(), 0, 0, 0);
      case STARTING, RESUMING, SUSPENDING -> CostStatus.of(0, seconds * prices.starting(), 0, 0);
      case WARM -> CostStatus.of(0, 0, seconds * tier.price(), 0);
    };
  }

  private CostStatus priceBrokers(long durationMs) {
    return CostStatus.of(0, 0, 0, durationMs / 1000.0 * prices.brokerCores());
  }

  CostStatus getTotal() {
    return total;
  }

  /** A quick resume may begin and end between two reports. */
  private static boolean hasResumed(@Nullable BilledWorker previous, BilledWorker current) {
    return previous != null
        && previous.state() != current.state()
        && (current.state() == WorkerState.RESUMING
            || (current.state() == WorkerState.HOT && previous.state() == WorkerState.WARM));
  }
}
