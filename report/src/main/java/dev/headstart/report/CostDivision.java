package dev.headstart.report;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Divides a night's cost by reason, for {@code simulate}, {@code replay} and {@code report}. It
 * uses only what all three record, and so no ground truth.
 *
 * <p>The running workers that the admitted rate keeps busy are the {@code load}. During an alert,
 * the idle ones beyond the fleet that the plan needs without alerts are {@code true_alerts} if a
 * burst of that match followed the warning, and otherwise {@code false_alerts}. The cold starts of
 * the first fleet are {@code opening_fleet}, and all other workers the {@code reserve}.
 *
 * <p>With a function tier, the recorded capacity is not the workers' alone, so they form one part,
 * {@code machines}.
 */
final class CostDivision {
  private final FleetHistory fleets;
  private final long[] admittedRates;

  CostDivision(FleetHistory fleets, long[] admittedRates) {
    this.fleets = fleets;
    this.admittedRates = admittedRates;
  }

  /** {@code openingCost} is a part of {@code cost.starting}. */
  Map<String, Double> divideCost(
      Report.Cost cost, double openingCost, BitSet alertSeconds, BitSet trueAlertSeconds) {
    Map<String, Double> parts = new LinkedHashMap<>();
    if (cost.functions() > 0) {
      parts.put("machines", cost.hot() + cost.starting() + cost.warm() - openingCost);
      parts.put("functions", cost.functions());
      parts.put("opening_fleet", openingCost);
      parts.put("brokers", cost.broker());
      return parts;
    }
    double hotPrice = cost.hot() / Math.max(1, sumWorkers(FleetSample::hot));
    double startingPrice =
        (cost.starting() - openingCost) / Math.max(1, sumWorkers(FleetSample::starting));
    double usualIdleCount = findUsualIdleCount(alertSeconds);
    double load = 0;
    double trueAlerts = 0;
    double falseAlerts = 0;
    for (int second = 0; second < admittedRates.length; second++) {
      FleetSample fleet = fleets.getSample(second);
      double busyCount = countBusyWorkers(second);
      load += hotPrice * busyCount;
      if (alertSeconds.get(second)) {
        Integer plannedCount = fleet.workersWithoutAlerts();
        double neededCount =
            plannedCount == null ? busyCount + usualIdleCount : Math.max(busyCount, plannedCount);
        double addedCount = Math.max(0, fleet.hot() + fleet.starting() - neededCount);
        double startingCount = Math.min(addedCount, fleet.starting());
        double addedCost = startingPrice * startingCount + hotPrice * (addedCount - startingCount);
        trueAlerts += trueAlertSeconds.get(second) ? addedCost : 0;
        falseAlerts += trueAlertSeconds.get(second) ? 0 : addedCost;
      }
    }
    parts.put("load", load);
    parts.put(
        "reserve",
        Math.max(
            0, cost.coreSeconds() - cost.broker() - openingCost - load - trueAlerts - falseAlerts));
    parts.put("true_alerts", trueAlerts);
    parts.put("false_alerts", falseAlerts);
    parts.put("opening_fleet", openingCost);
    parts.put("brokers", cost.broker());
    return parts;
  }

  private double sumWorkers(ToDoubleFunction<FleetSample> countWorkers) {
    return IntStream.range(0, admittedRates.length)
        .mapToObj(fleets::getSample)
        .mapToDouble(countWorkers)
        .sum();
  }

  private double countBusyWorkers(int second) {
    FleetSample fleet = fleets.getSample(second);
    return fleet.hot()
        * Math.min(1, admittedRates[second] / Math.max(1, fleet.capacityPerSecond()));
  }

  /**
   * Returns the median of the idle workers outside alerts, for policies and releases that record no
   * plan. Without such a second, no worker is known to be additional.
   */
  private double findUsualIdleCount(BitSet alertSeconds) {
    double[] counts =
        IntStream.range(0, admittedRates.length)
            .filter(second -> !alertSeconds.get(second) && admittedRates[second] > 0)
            .mapToDouble(
                second -> {
                  FleetSample fleet = fleets.getSample(second);
                  return fleet.hot() + fleet.starting() - countBusyWorkers(second);
                })
            .sorted()
            .toArray();
    return counts.length == 0 ? Double.POSITIVE_INFINITY : counts[counts.length / 2];
  }
}
