package dev.headstart.broker.control.controller;

import dev.headstart.core.config.PricesConfig;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.CostStatus;

/**
 * Accumulates priced core-seconds. A standby's meter restarts from each committed total, so the
 * time between two controllers is billed too.
 */
final class CostMeter {
  private final PricesConfig prices;
  private CostStatus total = CostStatus.ZERO;

  CostMeter(PricesConfig prices) {
    this.prices = prices;
  }

  void addInterval(ClusterStatus.Workers workers, long durationMs) {
    double seconds = durationMs / 1000.0;
    total =
        total.plus(
            CostStatus.of(
                seconds * workers.hot() * prices.hot(),
                seconds * workers.starting() * prices.starting(),
                seconds * workers.warm() * prices.warm(),
                seconds * prices.brokerCores()));
  }

  void setTotal(CostStatus committedTotal) {
    total = committedTotal;
  }

  CostStatus getTotal() {
    return total;
  }
}
