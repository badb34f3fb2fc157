package dev.headstart.simulator.cluster;

import dev.headstart.core.config.PricesConfig;
import dev.headstart.core.config.WarmTier;
import dev.headstart.report.Report;
import java.util.List;

/** Sums what the simulated workers cost, each time that one leaves a state. Not thread-safe. */
final class FleetBill {
  private final PricesConfig prices;
  private final List<WarmTier> tiers;
  private final double openingCost;
  private long hotWorkerMs;
  private long startingWorkerMs;
  private double warmCoreMs;

  /** Opens the bill with {@code openingStartMs} worker-milliseconds of cold starts. */
  FleetBill(PricesConfig prices, List<WarmTier> tiers, long openingStartMs) {
    this.prices = prices;
    this.tiers = tiers;
    startingWorkerMs = openingStartMs;
    openingCost = prices.starting() * openingStartMs / 1000;
  }

  double getOpeningCost() {
    return openingCost;
  }

  /** Bills the time that {@code worker} has spent in its current state. */
  void addState(SimulatedWorker worker, long nowMs) {
    long sinceMs = worker.view.stateSinceMs();
    switch (worker.view.state()) {
      case HOT -> hotWorkerMs += nowMs - sinceMs;
      case STARTING, RESUMING, SUSPENDING -> startingWorkerMs += nowMs - sinceMs;
      case WARM -> {
        long prepaidMs = Math.max(0, Math.min(nowMs, worker.prepaidUntilMs) - sinceMs);
        hotWorkerMs += prepaidMs;
        warmCoreMs += tiers.get(worker.tierIndex).price() * (nowMs - sinceMs - prepaidMs);
      }
    }
  }

  /** Bills the current state and what remains of the minimum billing time. */
  void addFinalState(SimulatedWorker worker, long nowMs) {
    addState(worker, nowMs);
    hotWorkerMs += Math.max(0, worker.prepaidUntilMs - nowMs);
  }

  Report.Cost computeCost(int durationS) {
    return Report.Cost.sumParts(
        prices.hot() * hotWorkerMs / 1000,
        prices.starting() * startingWorkerMs / 1000,
        warmCoreMs / 1000,
        prices.brokerCores() * durationS);
  }
}
