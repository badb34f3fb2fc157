package dev.headstart.simulator;

import dev.headstart.report.ContractWindow;
import dev.headstart.report.Report;
import java.util.Comparator;
import java.util.Optional;

/**
 * The figures of one run that tuning and comparison need, without its timeline.
 *
 * @param worstWindow a failed window if there is one, with the lowest on-time share; empty without
 *     traffic
 */
public record Outcome(
    Trial trial,
    boolean contractHeld,
    Report.Cost cost,
    Report.Totals totals,
    long resumeCount,
    Optional<ContractWindow> worstWindow) {
  /** Orders runs that hold the contract by cost, before the others by late messages. */
  static final Comparator<Outcome> BEST_FIRST =
      Comparator.<Outcome>comparingLong(
              outcome -> outcome.contractHeld ? -1 : outcome.totals.countLateOrRefused())
          .thenComparingDouble(Outcome::getCoreSeconds);

  public double getCoreSeconds() {
    return cost.coreSeconds();
  }
}
