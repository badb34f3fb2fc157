package dev.headstart.autoscaler.plan;

import java.util.List;
import java.util.function.LongToDoubleFunction;

/**
 * Finds the least levels at which a FIFO queue serves every scenario within the allowed wait.
 *
 * <p>Level 0 is the hot capacity, and level k adds the first k warm tiers. Each level is minimized
 * in turn, most expensive first, with the slower tiers full. Matching a ramp's rate would need the
 * whole fleet hot; queueing within the deadline needs about three fifths of it.
 */
final class LevelSolver {
  static final long STEP_MS = 50;

  private static final double RESOLUTION_OF_RESERVE = 1e-4;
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

  private boolean isServed(Case scenario, double[] levels) {
    long waitMs = Math.min(supply.maxWaitMs(), MAX_WAIT_MS);
    long endMs = scenario.reactionMs() + MAX_WAIT_MS;
    // Both sums are in messages per second times steps.
    double backlog = 0;
    double scoredWithinWait = 0;
    for (long timeMs = 0; timeMs < waitMs; timeMs += STEP_MS) {
      scoredWithinWait += getLimitedCapacity(scenario, levels, timeMs);
    }
    for (long timeMs = 0; timeMs < endMs; timeMs += STEP_MS) {
      double capacity = getLimitedCapacity(scenario, levels, timeMs);
      if (capacity >= scenario.burst().getMaxRate()) {
        break;
      }
      backlog = Math.max(0, backlog + scenario.burst().getRate(timeMs + STEP_MS / 2) - capacity);
      scoredWithinWait += getLimitedCapacity(scenario, levels, timeMs + waitMs) - capacity;
      if (backlog > scoredWithinWait) {
        return false;
      }
    }
    return true;
  }

  private double getLimitedCapacity(Case scenario, double[] levels, long timeMs) {
    return Math.min(
        getCapacity(levels, timeMs - scenario.reactionMs()),
        scenario.capacityLimit().applyAsDouble(timeMs));
  }
}
