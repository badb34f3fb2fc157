package dev.headstart.report;

import dev.headstart.core.config.PricesConfig;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.CostStatus;
import dev.headstart.core.control.LoadStatus;
import dev.headstart.core.control.TierStatus;
import dev.headstart.core.history.HistoryNote;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Prices a range from the controllers' samples. Between consecutive seconds it takes the difference
 * of their totals, unless it includes a controller's estimate for earlier seconds. Agents keep
 * their workers without a controller, so across missing samples it prices the last known pools,
 * unless no worker outlasted the interval. Not thread-safe.
 */
final class RangeCost {
  /** The time in which the agents report to a restarted controller. */
  private static final int ADOPTION_S = 30;

  /** An agent terminates a running worker that has had no broker for this long. */
  private static final int ASSIGNMENT_TIMEOUT_S = 120;

  /** A new cluster's first sample comes sooner after its first controller. */
  private static final int MAX_STARTUP_S = 30;

  /** The figures at the end of one second. */
  private record Reading(
      CostStatus total,
      ClusterStatus.Workers workers,
      List<TierStatus> tiers,
      long coldStarts,
      LoadStatus load) {
    int countWorkers() {
      return workers.hot() + workers.starting() + workers.warm();
    }

    double sumWarmPrices() {
      return tiers.stream().mapToDouble(tier -> tier.price() * tier.warm()).sum();
    }
  }

  private final PricesConfig prices;
  private final boolean isShadow;
  private final NavigableMap<Integer, Reading> readingsBySecond = new TreeMap<>();

  RangeCost(PricesConfig prices, boolean isShadow) {
    this.isShadow = isShadow;
    this.prices = prices;
  }

  void addSample(int second, HistoryNote.Sample sample) {
    readingsBySecond.put(
        second,
        new Reading(
            sample.cost(), sample.workers(), sample.tiers(), sample.coldStarts(), sample.load()));
  }

  /** Returns whether the cluster had run for longer than its startup. It needs a sample. */
  boolean hasCostBeforeFirstSample() {
    Reading first = readingsBySecond.firstEntry().getValue();
    return first.total.coreSeconds() > pricePools(first, MAX_STARTUP_S).coreSeconds();
  }

  /** Returns the second in which a new cluster had started all workers of its opening fleet. */
  int findOpeningEndS() {
    return readingsBySecond.entrySet().stream()
        .filter(
            entry ->
                entry.getValue().countWorkers() > 0 && entry.getValue().workers.starting() == 0)
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(Integer.MAX_VALUE);
  }

  /** Returns whether a sample shows the pools before the range. */
  boolean hasOpeningSample() {
    return readingsBySecond.lowerKey(0) != null;
  }

  /**
   * Returns whether the samples so far decide the cost of the first {@code durationS} seconds. If
   * those end without a controller, that depends on the workers that the next one finds.
   */
  boolean canComputeCost(int durationS) {
    Integer resumptionS = readingsBySecond.ceilingKey(durationS - 1);
    return resumptionS != null
        && (readingsBySecond.containsKey(resumptionS - 1)
            || readingsBySecond.lastKey() >= resumptionS + ADOPTION_S);
  }

  /**
   * Returns the cost of the first {@code durationS} seconds, and adds its tiers and the pools of
   * its gaps to the report. Until {@code openingEndS}, a new cluster starts its opening fleet.
   */
  Report.Cost computeCost(
      int durationS, int openingEndS, ReportBuilder report, TenantLedger ledger) {
    CostStatus sum = CostStatus.ZERO;
    double estimatedCost = 0;
    double openingCost = 0;
    for (Map.Entry<Integer, Reading> entry : readingsBySecond.headMap(durationS - 1).entrySet()) {
      Reading reading = entry.getValue();
      Map.Entry<Integer, Reading> next = readingsBySecond.higherEntry(entry.getKey());
      int endS = next == null ? durationS : Math.min(durationS, next.getKey() + 1);
      int billedS = endS - Math.max(0, entry.getKey() + 1);
      if (billedS <= 0) {
        continue;
      }
      CostStatus cost;
      if (next != null
          && next.getKey() == entry.getKey() + 1
          && next.getValue().total.coreSeconds() >= reading.total.coreSeconds()
          && next.getValue().total.estimated() == reading.total.estimated()) {
        cost = next.getValue().total.minus(reading.total);
        ledger.setCost(endS - billedS, endS, cost);
        reading = next.getValue();
      } else if (next == null
          || hasSurvivor(reading, next.getKey() - entry.getKey(), next.getKey())) {
        cost = pricePools(reading, billedS);
        ledger.setCost(endS - billedS, endS, cost);
        int lateS = endS - Math.max(0, entry.getKey() + 1 + ASSIGNMENT_TIMEOUT_S);
        if (next != null && lateS > 0) {
          CostStatus lostCost = priceLostWorkers(reading, next.getKey(), lateS);
          // Only the late seconds are cheaper, so a second's cost does not depend on the range.
          ledger.setCost(endS - lateS, endS, pricePools(reading, lateS).minus(lostCost));
          cost = cost.minus(lostCost);
        }
        estimatedCost += cost.coreSeconds();
        if (entry.getKey() < 0) {
          report.setFleet(entry.getKey(), FleetSample.of(reading.workers, reading.load, 0));
        }
      } else {
        report.setFleet(entry.getKey() + 1, FleetSample.EMPTY);
        continue;
      }
      sum = sum.plus(cost);
      if (entry.getKey() < openingEndS) {
        openingCost += cost.starting();
      }
      double priceSum = reading.sumWarmPrices();
      for (TierStatus tier : priceSum > 0 ? reading.tiers : List.<TierStatus>of()) {
        report.addTierCost(tier.name(), cost.warm() * tier.price() * tier.warm() / priceSum);
      }
    }
    report.setOpeningCost(openingCost);
    report.setParameter("estimated_core_seconds", Math.round(estimatedCost));
    return Report.Cost.fromStatus(sum);
  }

  private CostStatus pricePools(Reading reading, int durationS) {
    return CostStatus.of(
        durationS * prices.hot() * reading.workers.hot(),
        durationS * prices.starting() * reading.workers.starting(),
        durationS * reading.sumWarmPrices(),
        durationS * prices.brokerCores());
  }

  /** Returns false if the cluster was shut down: every later worker is a new or simulated one. */
  private boolean hasSurvivor(Reading before, int intervalS, int resumptionS) {
    return intervalS <= ADOPTION_S || (!isShadow && countSurvivors(before, resumptionS) > 0);
  }

  /** The workers that did not outlast a long interval are taken to be the running ones. */
  private CostStatus priceLostWorkers(Reading before, int resumptionS, int durationS) {
    long lostCount = Math.max(0, before.countWorkers() - countSurvivors(before, resumptionS));
    long hotCount = Math.min(lostCount, before.workers.hot());
    long startingCount = Math.min(lostCount - hotCount, before.workers.starting());
    return CostStatus.of(
        durationS * prices.hot() * hotCount, durationS * prices.starting() * startingCount, 0, 0);
  }

  private long countSurvivors(Reading before, int resumptionS) {
    return readingsBySecond.subMap(resumptionS, resumptionS + ADOPTION_S).values().stream()
        .mapToLong(
            after -> after.countWorkers() - Math.max(0, after.coldStarts - before.coldStarts))
        .max()
        .orElse(0);
  }
}
