package dev.headstart.broker.control.controller;

import dev.headstart.broker.control.controller.PoolCounts.BilledWorker;
import dev.headstart.core.config.PricesConfig;
import dev.headstart.core.control.CostStatus;
import dev.headstart.core.control.WorkerState;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Accumulates priced core-seconds. A standby's meter restarts from each committed total, so the
 * time between two controllers is billed too.
 *
 * <p>For {@code min_billing} after its resume begins, a worker that is suspended or terminated
 * again still costs {@code prices.hot}.
 */
final class CostMeter {
  private final PricesConfig prices;
  private final Map<String, Long> minBillingEndMsById = new HashMap<>();
  private Map<String, BilledWorker> previousWorkers = Map.of();
  private CostStatus total = CostStatus.ZERO;

  CostMeter(PricesConfig prices) {
    this.prices = prices;
  }

  /** Bills {@code pools} for the {@code durationMs} that end at {@code nowMs}. */
  void addInterval(PoolCounts pools, long durationMs, long nowMs) {
    Map<String, BilledWorker> workers = pools.getWorkersById();
    minBillingEndMsById.values().removeIf(endMs -> endMs <= nowMs);
    double hot =
        prices.hot()
            * minBillingEndMsById.keySet().stream().filter(id -> !workers.containsKey(id)).count();
    double starting = 0;
    double warm = 0;
    for (Map.Entry<String, BilledWorker> entry : workers.entrySet()) {
      BilledWorker worker = entry.getValue();
      if (hasResumed(previousWorkers.get(entry.getKey()), worker)) {
        minBillingEndMsById.put(entry.getKey(), nowMs + worker.tier().minBilling().toMillis());
      }
      boolean minimumDue =
          worker.state() != WorkerState.RESUMING && minBillingEndMsById.containsKey(entry.getKey());
      switch (minimumDue ? WorkerState.HOT : worker.state()) {
        case HOT, STOPPING -> hot += prices.hot();
        case STARTING, RESUMING, SUSPENDING -> starting += prices.starting();
        case WARM -> warm += worker.tier().price();
      }
    }
    previousWorkers = workers;
    double seconds = durationMs / 1000.0;
    total =
        total.plus(
            CostStatus.of(
                seconds * hot, seconds * starting, seconds * warm, seconds * prices.brokerCores()));
  }

  void setTotal(CostStatus committedTotal) {
    total = committedTotal;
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
