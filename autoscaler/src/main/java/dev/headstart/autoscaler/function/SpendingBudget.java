package dev.headstart.autoscaler.function;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Compares the functions' cost of the last hour with its cap. Not thread-safe. */
final class SpendingBudget {
  private static final long MINUTE_MS = 60_000;
  private static final int WINDOW_MINUTES = 60;
  private static final double MAX_RESERVED_SHARE = 0.4;

  private final NavigableMap<Long, Double> costByMinute = new TreeMap<>();
  private double spentShare;
  private boolean low;

  /**
   * Adds {@code cost}. All amounts are in core-seconds.
   *
   * @param handoverCost what functions may cost until machines have replaced them
   */
  void addCost(double cost, double hourlyBudget, double handoverCost, long wallClockMs) {
    long minute = wallClockMs / MINUTE_MS;
    costByMinute.merge(minute, cost, Double::sum);
    costByMinute.keySet().removeIf(other -> Math.abs(minute - other) > WINDOW_MINUTES);
    double spent = 0;
    for (double minuteCost : costByMinute.values()) {
      spent += minuteCost;
    }
    spentShare = spent / hourlyBudget;
    double reservedShare = Math.min(MAX_RESERVED_SHARE, handoverCost / hourlyBudget);
    // The hysteresis keeps the machines from being released and launched every minute.
    low = spentShare > 1 - (low ? 2 : 1) * reservedShare;
  }

  /** Returns whether machines must replace the functions now, to be ready before the cap. */
  boolean isLow() {
    return low;
  }

  boolean isExhausted() {
    return spentShare >= 1;
  }

  double getSpentShare() {
    return spentShare;
  }

  Map<Long, Double> saveCosts() {
    return new TreeMap<>(costByMinute);
  }

  /** A standby has received the same reports, and may know of a later cost than {@code saved}. */
  void restoreCosts(Map<Long, Double> saved) {
    saved.forEach((minute, cost) -> costByMinute.merge(minute, cost, Math::max));
  }
}
