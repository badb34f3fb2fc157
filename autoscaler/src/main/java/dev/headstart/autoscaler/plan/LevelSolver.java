package dev.headstart.autoscaler.plan;

import java.util.List;
import java.util.function.LongToDoubleFunction;

/**
 * Finds the least levels at which a FIFO queue serves every scenario within the allowed wait.
 *
 * <p>Level 0 is the hot capacity, and level k adds the first k warm tiers. Each level is minimized
 * in turn, most expensive first, with the slower tiers full. Matching a ramp's rate would need the
 * whole fleet hot; queueing within the deadline needs about three quarters of it.
 */
final class LevelSolver {
  static final long STEP_MS = 50;

  private static final double RESOLUTION_OF_RESERVE = 1e-4;
  // This long at the peak is under 1% of the messages of a burst.
  private static final long AT_RISK_MS = 250;
  // A plan must not rely on more capacity than its burst justifies.
  private static final double DRAIN_OF_PEAK = 1.05;
  // No source is slower, by the two-minute rule.
  private static final long MAX_WAIT_MS = 120_000;

  /**
   * One possible future. Times are relative to the burst's onset.
   *
   * @param reactionMs when every source is started; negative if a warning starts them
   * @param capacityLimit upper bound of the scoring capacity by time, which earlier decisions set
   */
  record Case(DesignBurst burst, long reactionMs, LongToDoubleFunction capacityLimit) {
    Case(DesignBurst burst, long reactionMs) {
      this(burst, reactionMs, unused -> Double.MAX_VALUE);
    }
  }

  private final Supply supply;

  LevelSolver(Supply supply) {
    this.supply = supply;
  }

  /** Returns levels of at least {@code floors}; the whole reserve if no levels serve a case. */
  double[] solveLevels(List<Case> cases, double[] floors) {
    double reserve = supply.reserveCapacity();
    double[] levels = new double[floors.length];
    for (int level = 0; level < levels.length; level++) {
      double capacity = level == 0 ? 0 : levels[level - 1];
      for (int later = level; later < levels.length; later++) {
        capacity = Math.max(capacity, floors[later] - supply.getWarmLimit(level, later));
      }
      double maxCapacity = level == 0 ? reserve : levels[level];
      capacity = Math.min(capacity, maxCapacity);
      for (Case scenario : cases) {
        if (!isServed(scenario, fillLevels(levels, level, capacity))) {
          double insufficient = capacity;
          capacity = maxCapacity;
          while (capacity - insufficient > RESOLUTION_OF_RESERVE * reserve) {
            double middle = (insufficient + capacity) / 2;
            if (isServed(scenario, fillLevels(levels, level, middle))) {
              capacity = middle;
            } else {
              insufficient = middle;
            }
          }
        }
      }
      fillLevels(levels, level, capacity);
    }
    return levels;
  }

  /** Returns the scoring capacity {@code elapsedMs} after every source was started. */
  double getCapacity(double[] levels, long elapsedMs) {
    double capacity = levels[0];
    for (int index = 1; index <= levels.length; index++) {
      if (supply.sources().get(index).delayMs() <= elapsedMs) {
        capacity +=
            (index < levels.length ? levels[index] : supply.reserveCapacity()) - levels[index - 1];
      }
    }
    return capacity;
  }

  /** Sets {@code level} to {@code capacity}, and fills the slower tiers. */
  private double[] fillLevels(double[] levels, int level, double capacity) {
    levels[level] = capacity;
    double maxTotal = Math.min(supply.reserveCapacity(), levels[0] + supply.maxWarmCapacity());
    for (int later = level + 1; later < levels.length; later++) {
      levels[later] = Math.min(maxTotal, capacity + supply.getWarmLimit(level, later));
    }
    return levels;
  }

  /** A backlog that drains at once puts few messages at risk, so it may exceed the safe wait. */
  private boolean isServed(Case scenario, double[] levels) {
    // Counts are in messages per second times steps.
    double backlog = 0;
    double allowedAtRisk = scenario.burst().getMaxRate() * AT_RISK_MS / STEP_MS;
    long maxWaitMs = Math.min(supply.maxWaitMs(), MAX_WAIT_MS);
    long safeWaitMs = Math.min(supply.safeWaitMs(), maxWaitMs);
    double scoredInMaxWait = sumCapacity(scenario, levels, maxWaitMs);
    double scoredInSafeWait = sumCapacity(scenario, levels, safeWaitMs);
    for (long timeMs = 0; timeMs < scenario.reactionMs() + MAX_WAIT_MS; timeMs += STEP_MS) {
      double capacity = getLimitedCapacity(scenario, levels, timeMs);
      if (capacity >= scenario.burst().getMaxRate() && backlog <= scoredInSafeWait) {
        break;
      }
      double rate = scenario.burst().getRate(timeMs + STEP_MS / 2);
      backlog = Math.max(0, backlog + rate - capacity);
      scoredInMaxWait += getLimitedCapacity(scenario, levels, timeMs + maxWaitMs) - capacity;
      scoredInSafeWait += getLimitedCapacity(scenario, levels, timeMs + safeWaitMs) - capacity;
      // While the limit applies, the risk was taken by an earlier decision.
      boolean limited =
          scenario.capacityLimit().applyAsDouble(timeMs)
              < getCapacity(levels, timeMs - scenario.reactionMs());
      allowedAtRisk -= backlog > scoredInSafeWait && !limited ? rate : 0;
      if (backlog > scoredInMaxWait || allowedAtRisk < 0) {
        return false;
      }
    }
    return true;
  }

  private double sumCapacity(Case scenario, double[] levels, long endMs) {
    double sum = 0;
    for (long timeMs = 0; timeMs < endMs; timeMs += STEP_MS) {
      sum += getLimitedCapacity(scenario, levels, timeMs);
    }
    return sum;
  }

  private double getLimitedCapacity(Case scenario, double[] levels, long timeMs) {
    return Math.min(
        Math.min(
            getCapacity(levels, timeMs - scenario.reactionMs()),
            DRAIN_OF_PEAK * scenario.burst().getMaxRate()),
        scenario.capacityLimit().applyAsDouble(timeMs));
  }
}
