package dev.headstart.broker.control.controller;

import dev.headstart.broker.control.controller.PoolCounts.BilledWorker;
import dev.headstart.core.config.PricesConfig;
import dev.headstart.core.config.WarmTier;
import dev.headstart.core.control.CostStatus;
import dev.headstart.core.control.WorkerState;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Accumulates priced core-seconds. A standby's meter restarts from each committed total, so the
 * time between two controllers is billed too. Agents keep their workers while no broker runs, so
 * each worker that is reported after such a gap is billed for it, at the price of its state then.
 *
 * <p>For {@code min_billing} after its resume begins, a worker that is suspended or terminated
 * again still costs {@code prices.hot}.
 */
final class CostMeter {
  private final PricesConfig prices;
  private final Map<String, Long> minBillingEndMsById = new HashMap<>();
  private Map<String, BilledWorker> previousWorkers = Map.of();
  private CostStatus total = CostStatus.ZERO;

  /** The workers of the last gap that no agent has reported since, with the start of the gap. */
  private final Map<String, Long> unbilledSinceMsById = new HashMap<>();

  private long unbilledBrokerMs;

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

  /**
   * Records that nothing was billed for {@code workerIds} from {@code startMs} to {@code endMs}.
   */
  void addGap(Set<String> workerIds, long startMs, long endMs) {
    unbilledSinceMsById.keySet().retainAll(workerIds);
    workerIds.forEach(id -> unbilledSinceMsById.putIfAbsent(id, startMs));
    unbilledBrokerMs = endMs - startMs;
  }

  void setTotal(CostStatus committedTotal) {
    total = committedTotal;
    unbilledSinceMsById.clear();
  }

  /** A gap that no worker outlasted was a shutdown, and costs nothing. */
  private void billGap(Map<String, BilledWorker> workers, long endMs) {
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
