package dev.headstart.autoscaler;

import dev.headstart.autoscaler.feedback.LearnedValues;
import dev.headstart.autoscaler.forecast.Hedge;
import dev.headstart.core.config.AdmissionConfig;
import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.config.PricesConfig;

/**
 * The fleet that the autoscaler holds at a steady load while a match is live, from configured
 * values.
 *
 * @param hotWorkers hot workers without an alert
 * @param warmWorkers warm workers without an alert
 * @param alertHotWorkers hot workers during an alert
 * @param peakWorkers workers that the ceiling needs, which may exceed {@code max_workers}
 * @param reachesCeiling whether {@code max_workers} workers can score the ceiling
 * @param quietCores billed cores without an alert, brokers included
 * @param alertCores billed cores during an alert, brokers included
 * @param peakCores billed cores at the ceiling, brokers included
 */
public record FleetSizing(
    int hotWorkers,
    int warmWorkers,
    int alertHotWorkers,
    int peakWorkers,
    boolean reachesCeiling,
    double quietCores,
    double alertCores,
    double peakCores) {

  /** Sizes the fleet for {@code offeredRate} messages per second. */
  public static FleetSizing compute(
      AutoscalerConfig config, AdmissionConfig admission, PricesConfig prices, double offeredRate) {
    double ceiling = admission.ceiling().perSecond();
    int peakCount = countWorkers(config, getPeakCapacity(config, ceiling));
    int totalCount = Math.min(peakCount, config.maxWorkers());
    HedgePolicy hedge = new HedgePolicy(config, admission);
    LearnedValues expected = LearnedValues.fromConfig(config);
    Hedge.Levels levels = new Hedge.Levels(offeredRate, offeredRate, ceiling);
    double margin =
        Math.max(config.headroom() * offeredRate, hedge.computeStandingHedge(levels, expected));
    int hotCount = Math.min(totalCount, countWorkers(config, offeredRate + margin));
    int warmCount = Math.min(totalCount - hotCount, config.maxWarmWorkers());
    int hedgedCount =
        countWorkers(
            config,
            offeredRate
                + Math.max(margin, config.alertHedge() * hedge.computeFullHedge(levels, expected)));
    int alertCount = Math.min(totalCount, Math.max(totalCount - warmCount, hedgedCount));
    return new FleetSizing(
        hotCount,
        warmCount,
        alertCount,
        peakCount,
        config.maxWorkers() * config.workerRate().perSecond() >= ceiling,
        computeCores(prices, hotCount, warmCount),
        computeCores(prices, alertCount, totalCount - alertCount),
        computeCores(prices, totalCount, 0));
  }

  /** Returns the messages per second of hot plus warm capacity that {@code ceiling} needs. */
  public static double getPeakCapacity(AutoscalerConfig config, double ceiling) {
    return ceiling * (1 + config.reserveHeadroom());
  }

  private static int countWorkers(AutoscalerConfig config, double capacity) {
    return Math.max(
        config.minWorkers(), (int) Math.ceil(capacity / config.workerRate().perSecond() - 1e-6));
  }

  private static double computeCores(PricesConfig prices, int hotCount, int warmCount) {
    return prices.brokerCores() + hotCount * prices.hot() + warmCount * prices.warm();
  }
}
